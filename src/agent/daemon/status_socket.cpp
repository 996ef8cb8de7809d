#include "agent/daemon/status_socket.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <nlohmann/json.hpp>

namespace stackbond {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t max_status_size = 65536;
constexpr int listen_backlog = 16;
constexpr timeval query_timeout{.tv_sec = 2};

// Calls bind() or connect().
int call_with_address(int (*function)(int, const sockaddr*, socklen_t), int descriptor, const std::string& device) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = ("stackbond-agent/" + device).copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return function(descriptor, reinterpret_cast<const sockaddr*>(&address),
                  static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + size));
}

FileDescriptor open_unix_socket(int flags) {
  return FileDescriptor(
      check_system_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "cannot open a Unix socket"));
}

std::string format_text(const Json& status) {
  const auto get_text = [](const Json& object, const char* key) {
    // The running agent may be older than this program.
    const Json value = object.value(key, Json());
    return value.is_string() ? value.get<std::string>() : value.is_null() ? "-" : value.dump();
  };
  std::string text =
      fmt::format("{} (subscriber {}): {}\n  server: {}\n", get_text(status, "device"),
                  get_text(status, "subscriber_id"), get_text(status, "state"), get_text(status, "server"));
  if (!status.at("epoch").is_null())
    text += fmt::format("  owner: server {}, epoch {}\n", get_text(status, "owner_id"), get_text(status, "epoch"));
  for (const Json& address : status.at("addresses")) text += fmt::format("  address: {}\n", address.get<std::string>());
  if (!status.at("refusal").is_null()) {
    text += fmt::format("  last refusal: {}\n", get_text(status, "refusal"));
  } else if (status.at("state") == "dialing") {
    text += "  no server answers: check that UDP or TCP reaches the server, and that group_public_key is the group's\n";
  }
  const Json profile = status.value("profile", Json::object());
  if (get_text(profile, "name") != "-")
    text += fmt::format("  profile: {}, version {}\n", get_text(profile, "name"), get_text(profile, "version"));
  if (get_text(profile, "error") != "-")
    text += fmt::format("  latest profile: {}: {}\n", get_text(profile, "last_result"), get_text(profile, "error"));
  const std::string fallback_delay = get_text(status, "fallback_after_s");
  text += fmt::format("  LAN traffic: {}\n  fallback to the uplinks: {}\n", get_text(status, "lan_route"),
                      fallback_delay == "-" ? "never" : "after " + fallback_delay + " s without service");
  text += fmt::format("  packets down: {} delivered, {} lost\n", get_text(status, "delivered_packets"),
                      get_text(status, "lost_packets"));
  text += fmt::format("  {:<6} {:<16} {:<12} {:<9} {:>7} {:>8} {:>13}\n", "INDEX", "UPLINK", "STATE", "TRANSPORT",
                      "RTT_MS", "UP_MBPS", "LOSS_PERCENT");
  for (const Json& channel : status.at("channels")) {
    const Json& loss_percent = channel.at("loss_percent");
    text += fmt::format("  {:<6} {:<16} {:<12} {:<9} {:>7.1f} {:>8.1f} {:>13}", get_text(channel, "index"),
                        get_text(channel, "uplink"), get_text(channel, "state"), get_text(channel, "transport"),
                        channel.at("rtt_ms").get<double>(), channel.at("rate_mbps").get<double>(),
                        loss_percent.is_null() ? "-" : fmt::format("{:.1f}", loss_percent.get<double>()));
    text += channel.at("error").is_null() ? "\n" : fmt::format("  {}\n", get_text(channel, "error"));
  }
  for (const Json& channel : status.at("channels")) {
    const Json quota = channel.value("quota", Json());
    if (quota.is_null()) continue;
    text += fmt::format("  data cap of {}: {:.3f} of {:g} GB, {}\n", get_text(channel, "uplink"),
                        quota.at("used_bytes").get<double>() / 1e9, quota.at("quota_bytes").get<double>() / 1e9,
                        get_text(quota, "state"));
  }
  return text;
}

}  // namespace

StatusSocket::StatusSocket(EventLoop& loop, const std::string& device, std::function<std::string()> format_status)
    : descriptor_(open_unix_socket(SOCK_NONBLOCK)) {
  if (call_with_address(bind, descriptor_.get(), device) != 0 || listen(descriptor_.get(), listen_backlog) != 0) {
    spdlog::warn("another process has the status socket of {}", device);
    return;
  }
  loop.add_descriptor(descriptor_.get(), [this, format = std::move(format_status)] {
    const FileDescriptor client(accept4(descriptor_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!client.is_open()) return;
    const std::string status = format();
    send(client.get(), status.data(), status.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  });
}

std::string query_agent_status(const std::string& device, bool is_json) {
  const FileDescriptor descriptor = open_unix_socket(0);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(descriptor.get(), SOL_SOCKET, option, &query_timeout, sizeof query_timeout);
  check_system_call(call_with_address(connect, descriptor.get(), device), "no agent runs with the device " + device);
  std::string text(max_status_size, '\0');
  text.resize(check_system_call(recv(descriptor.get(), text.data(), text.size(), 0), "the agent does not answer"));
  const Json status = Json::parse(text);
  return is_json ? status.dump(2) + '\n' : format_text(status);
}

}  // namespace stackbond

#include "monitoring/bird_monitor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cmath>
#include <condition_variable>
#include <system_error>

#include "base/time.h"
#include "net/file_descriptor.h"

namespace stackbond {
namespace {

constexpr Duration bird_query_interval = 500ms;
// It also bounds the wait for the thread at the end of the process.
constexpr timeval bird_call_timeout{.tv_sec = 2};
constexpr size_t max_bird_reply_size = 1 << 20;
// A line begins with a code of four digits and a '-' or ' ', or with a ' ' if it has the previous line's code.
constexpr size_t bird_code_size = 4;

// Only the last line of a reply has a space after its code.
bool is_complete_reply(std::string_view reply) {
  if (!reply.ends_with('\n')) return false;
  reply.remove_suffix(1);
  const std::string_view line = reply.substr(reply.rfind('\n') + 1);
  return line.size() > bird_code_size && absl::ascii_isdigit(line.front()) && line[bird_code_size] == ' ';
}

std::string read_bird_reply(int descriptor) {
  std::string reply;
  while (!is_complete_reply(reply)) {
    std::array<char, 4096> buffer{};
    const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0 && errno == EAGAIN) errno = ETIMEDOUT;
    if (size == 0) errno = ECONNRESET;
    if (reply.size() > max_bird_reply_size) errno = EMSGSIZE;
    if (size <= 0 || reply.size() > max_bird_reply_size) throw_system_error("cannot read a reply");
    reply.append(buffer.data(), size);
  }
  return reply;
}

std::string run_bird_command(int descriptor, std::string_view command) {
  check_system_call(send(descriptor, command.data(), command.size(), MSG_NOSIGNAL), "cannot send a command");
  return read_bird_reply(descriptor);
}

management::RoutingStatus query_bird(const std::filesystem::path& socket_path) {
  const FileDescriptor connection(
      check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  const int descriptor = connection.get();
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    check_system_call(setsockopt(descriptor, SOL_SOCKET, option, &bird_call_timeout, sizeof(timeval)),
                      "cannot set a timeout");
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  check_system_call(connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address), "cannot connect");
  read_bird_reply(descriptor);
  const std::string protocols_reply = run_bird_command(descriptor, "show protocols all\n");
  return parse_bird_sessions(protocols_reply, run_bird_command(descriptor, "show bfd sessions\n"));
}

// Returns the words of each line, without its code.
std::vector<std::vector<std::string>> split_bird_reply(std::string_view reply) {
  std::vector<std::vector<std::string>> rows;
  for (absl::string_view line :
       absl::StrSplit(absl::string_view(reply.data(), reply.size()), '\n', absl::SkipEmpty())) {
    if (line.front() != ' ') line.remove_prefix(std::min(line.size(), bird_code_size + 1));
    rows.push_back(absl::StrSplit(line, ' ', absl::SkipEmpty()));
  }
  return rows;
}

}  // namespace

BirdOptions read_bird_options(const ConfigValue& root) {
  const std::optional<ConfigValue> table = root.find("bird");
  if (!table) return {};
  BirdOptions options{table->get("socket").to_path(), table->get("bfd_interval_ms").to_integer<uint32_t>()};
  if (constexpr size_t max_size = sizeof(sockaddr_un::sun_path) - 1; options.socket_path.native().size() > max_size)
    table->get("socket").throw_error(fmt::format("expected a path of at most {} bytes", max_size));
  return options;
}

management::RoutingStatus parse_bird_sessions(std::string_view protocols_reply, std::string_view bfd_reply) {
  management::RoutingStatus status;
  bool is_established = false;
  for (const std::vector<std::string>& words : split_bird_reply(protocols_reply)) {
    if (words.size() < 3) continue;
    if (words[0] == "BGP" && words[1] == "state:") is_established = words[2] == "Established";
    if (words[0] != "Neighbor" || words[1] != "address:") continue;
    management::BgpSession& session = *status.add_sessions();
    // The address may end with "%INTERFACE".
    session.set_router_address(words[2].substr(0, words[2].find('%')));
    session.set_is_established(is_established);
  }
  // The columns are the address, the interface, the state, a time that may have a space, the interval and the timeout.
  for (const std::vector<std::string>& words : split_bird_reply(bfd_reply)) {
    double interval_s = 0;
    if (words.size() < 6 || words[2] != "Up" || !absl::SimpleAtod(words[words.size() - 2], &interval_s)) continue;
    for (management::BgpSession& session : *status.mutable_sessions()) {
      if (session.router_address() == words[0])
        session.set_bfd_interval_ms(std::max(1L, std::lround(1000 * interval_s)));
    }
  }
  return status;
}

management::RoutingStatus read_routing_status(const std::filesystem::path& socket_path) {
  management::RoutingStatus status;
  try {
    // BIRD's service creates the directory and never removes it. A host without it has another routing daemon.
    if (exists(socket_path.parent_path())) status = query_bird(socket_path);
  } catch (const std::system_error& error) {
    status.set_error(fmt::format("{}: {}", socket_path.string(), error.code().message()));
  }
  return status;
}

BirdMonitor::BirdMonitor(BirdOptions options) : options_(std::move(options)) {
  if (!options_.socket_path.empty())
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

management::RoutingStatus BirdMonitor::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void BirdMonitor::run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "bird-monitor");
  std::condition_variable_any stopped;
  while (!stop_token.stop_requested()) {
    management::RoutingStatus status = read_routing_status(options_.socket_path);
    status.set_expected_bfd_interval_ms(options_.bfd_interval_ms);
    std::unique_lock lock(mutex_);
    status_ = std::move(status);
    stopped.wait_for(lock, stop_token, bird_query_interval, [] { return false; });
  }
}

}  // namespace stackbond

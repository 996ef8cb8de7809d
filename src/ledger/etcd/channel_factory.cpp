#include "ledger/etcd/channel_factory.h"

#include <fmt/core.h>
#include <grpc/support/log.h>
#include <spdlog/spdlog.h>

#include "base/address.h"
#include "base/bounded_file.h"

namespace stackbond::etcd {
namespace {

constexpr int max_reconnect_backoff_ms = 20'000;
constexpr int stream_window_bytes = 4 << 20;

std::string read_pem_file(const std::filesystem::path& path) {
  return path.empty() ? "" : read_bounded_file(path, max_config_file_size);
}

// The address schemes bypass the DNS resolver.
std::string make_target(const std::string& endpoint) {
  const std::optional<SocketAddress> address = SocketAddress::parse(endpoint);
  return (!address ? "dns:///" : address->address.is_ipv4() ? "ipv4:" : "ipv6:") + endpoint;
}

// gRPC would write a line to standard error for each failed connection, outside the log's format and rate limit.
void redirect_grpc_log() {
  // Never destroyed, because gRPC's threads can outlive main().
  static const auto* const logger = new std::shared_ptr(spdlog::default_logger());
  gpr_set_log_function([](gpr_log_func_args* entry) { (*logger)->warn("gRPC: {}", entry->message); });
}

}  // namespace

std::shared_ptr<grpc::ChannelCredentials> load_credentials(const EtcdOptions& options) {
  redirect_grpc_log();
  if (options.ca_file.empty()) return grpc::InsecureChannelCredentials();
  return grpc::SslCredentials({.pem_root_certs = read_pem_file(options.ca_file),
                               .pem_private_key = read_pem_file(options.key_file),
                               .pem_cert_chain = read_pem_file(options.certificate_file)});
}

Channel create_channel(const std::string& endpoint, const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                       Duration connect_timeout) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  // An attempt lasts for the longer of the current backoff and the argument that is named the minimum backoff.
  const int timeout_ms = static_cast<int>(connect_timeout / 1ms);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, timeout_ms);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, std::max(timeout_ms, max_reconnect_backoff_ms));
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, timeout_ms);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  // A fixed window replaces the pings with which gRPC sizes it, each of which wakes both ends.
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, stream_window_bytes);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetMaxReceiveMessageSize(-1);
  return grpc::CreateCustomChannel(make_target(endpoint), credentials, arguments);
}

}  // namespace stackbond::etcd

#include "ctl/management_client.h"

#include <fmt/core.h>

#include <functional>
#include <optional>
#include <stdexcept>

#include "net/event_loop.h"
#include "net/tcp_transport.h"
#include "wire/secure_stream.h"

namespace stackbond {
namespace {

constexpr size_t max_ids_per_request = 500;

class ManagementConnection {
 public:
  ManagementConnection(const SocketAddress& address, const Key& group_key, Duration timeout)
      : address_(address),
        timeout_(timeout),
        transport_(loop_,
                   {[this](StreamId, ByteView data) { handle_data(data); }, [this](StreamId) { handle_closed(); }}),
        stream_(group_key, StreamPurpose::management, transport_, transport_.connect_stream(address), random_) {}

  management::Response send_request(const management::Request& request) {
    const TimePoint deadline = read_monotonic_clock() + timeout_;
    wait_until([this] { return stream_.is_ready(); }, deadline);
    response_.reset();
    stream_.send_message(view_bytes(request.SerializeAsString()));
    wait_until([this] { return response_.has_value(); }, deadline);
    return std::move(*response_);
  }

 private:
  void handle_data(ByteView data) {
    const bool is_valid = stream_.handle_data(data, [this](ByteView message) {
      return response_.emplace().ParseFromArray(message.data(), static_cast<int>(message.size()));
    });
    if (is_valid) return;
    response_.reset();
    error_ = "invalid response: the version or the group key differs";
  }

  void handle_closed() {
    error_ =
        stream_.is_ready() ? "connection closed: the process has ended or has another group key" : "cannot connect";
  }

  void wait_until(const std::function<bool()>& is_done, TimePoint deadline) {
    transport_.flush();
    while (!is_done()) {
      if (error_.empty() && read_monotonic_clock() >= deadline) {
        error_ = fmt::format("no response within {} s", to_seconds(timeout_));
      }
      if (!error_.empty()) throw std::runtime_error(fmt::format("{}: {}", address_.to_string(), error_));
      loop_.run_once(deadline);
    }
  }

  SocketAddress address_;
  Duration timeout_;
  SystemRandom random_;
  EventLoop loop_;
  TcpTransport transport_;
  SecureStream stream_;
  std::optional<management::Response> response_;
  std::string error_;
};

}  // namespace

management::Response query_management(const SocketAddress& address, const Key& group_key,
                                      std::span<const BundleId> bundle_ids, Duration timeout) {
  ManagementConnection connection(address, group_key, timeout);
  management::Response merged;
  do {
    management::Request request;
    const auto page = bundle_ids.first(std::min(bundle_ids.size(), max_ids_per_request));
    for (const BundleId bundle_id : page) request.add_bundle_ids(to_underlying(bundle_id));
    bundle_ids = bundle_ids.subspan(page.size());
    const management::Response response = connection.send_request(request);
    // Keeps only the latest status. Merging two would concatenate their histograms.
    merged.clear_server();
    merged.clear_gateway();
    merged.MergeFrom(response);
  } while (!bundle_ids.empty());
  return merged;
}

}  // namespace stackbond

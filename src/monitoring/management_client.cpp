#include "monitoring/management_client.h"

#include <fmt/core.h>

#include <functional>
#include <optional>
#include <stdexcept>

#include "net/event_loop.h"
#include "net/tcp_transport.h"
#include "wire/management_response.h"

namespace stackbond {
namespace {

constexpr size_t max_ids_per_request = 500;

void add_direction_counters(const management::DirectionCounters& page, management::DirectionCounters& total) {
  total.set_delivered_packets(total.delivered_packets() + page.delivered_packets());
  total.set_delivered_bytes(total.delivered_bytes() + page.delivered_bytes());
  total.set_lost_packets(total.lost_packets() + page.lost_packets());
  total.set_queue_dropped_packets(total.queue_dropped_packets() + page.queue_dropped_packets());
  total.set_source_rejected_packets(total.source_rejected_packets() + page.source_rejected_packets());
  for (const auto& [reason, count] : page.lost_packets_by_reason()) {
    (*total.mutable_lost_packets_by_reason())[reason] += count;
  }
}

}  // namespace

class ManagementConnection::Impl {
 public:
  Impl(const SocketAddress& address, const GroupKeyring& group_key, Duration timeout)
      : address_(address),
        timeout_(timeout),
        transport_(loop_,
                   {[this](StreamId, ByteView data) { handle_data(data); }, [this](StreamId) { handle_closed(); }}),
        stream_(group_key, StreamPurpose::management, transport_, transport_.connect_stream(address), random_) {}

  management::Response send_request(const management::Request& request) {
    if (request.ByteSizeLong() > max_stream_message_size) {
      throw std::runtime_error(fmt::format("a request of {} bytes exceeds the limit of {}", request.ByteSizeLong(),
                                           max_stream_message_size));
    }
    const TimePoint deadline = read_monotonic_clock() + timeout_;
    wait_until([this] { return stream_.is_ready(); }, deadline);
    response_.reset();
    const std::string bytes = request.SerializeAsString();
    if (bytes.size() > max_stream_message_size) {
      throw std::runtime_error(fmt::format("{}: a request of {} bytes exceeds the limit of {}", address_.to_string(),
                                           bytes.size(), max_stream_message_size));
    }
    stream_.send_message(view_bytes(bytes));
    wait_until([this] { return response_.has_value(); }, deadline);
    return std::move(*response_);
  }

 private:
  void handle_data(ByteView data) {
    const bool is_valid =
        stream_.handle_data(data, [this](ByteView message) { return reader_.handle_message(message, response_); });
    if (is_valid) return;
    response_.reset();
    error_ = stream_.get_peer_version() == stream_version
                 ? "invalid response: the group key differs"
                 : fmt::format("the process has stream version {}, and this program has {}", stream_.get_peer_version(),
                               stream_version);
  }

  void handle_closed() {
    if (!error_.empty()) return;
    // Release 0.1.0 closes a connection of another version without an answer.
    error_ = stream_.is_ready()
                 ? "connection closed: the process has ended or has another group key"
                 : fmt::format("cannot connect: no process of stream version {} listens there", stream_version);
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
  ManagementResponseReader reader_;
  std::optional<management::Response> response_;
  std::string error_;
};

ManagementConnection::ManagementConnection(const SocketAddress& address, const GroupKeyring& group_key,
                                           Duration timeout)
    : impl_(std::make_unique<Impl>(address, group_key, timeout)) {}

ManagementConnection::~ManagementConnection() = default;

management::Response ManagementConnection::send_request(const management::Request& request) {
  return impl_->send_request(request);
}

management::Response query_management(const SocketAddress& address, const GroupKeyring& group_key,
                                      std::span<const BundleId> bundle_ids, Duration timeout, bool saves_usage) {
  ManagementConnection connection(address, group_key, timeout);
  management::Response merged;
  do {
    management::Request request;
    request.set_saves_usage(saves_usage);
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

void add_scan_totals(const management::BundleScan& page, management::BundleScan& total) {
  add_direction_counters(page.up(), *total.mutable_up());
  add_direction_counters(page.down(), *total.mutable_down());
}

management::Response scan_gateway(ManagementConnection& connection, bool includes_rows,
                                  const std::function<void(const management::BundleScan&)>& handle_page) {
  management::Request request;
  request.mutable_scan()->set_includes_rows(includes_rows);
  while (true) {
    management::Response response = connection.send_request(request);
    handle_page(response.scan());
    if (response.scan().next_index() == 0) return response;
    request.mutable_scan()->set_start_index(response.scan().next_index());
  }
}

}  // namespace stackbond

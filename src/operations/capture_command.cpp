#include "operations/capture_command.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include "base/standard_error.h"
#include "net/file_descriptor.h"
#include "operations/holder_watch.h"
#include "operations/pcapng.h"
#include "provisioning/history.h"

namespace stackbond::ctl {
namespace {

// The gateway's buffer lasts for this long at 600 Mbit/s.
constexpr int poll_interval_ms = 10;

// The file holds a subscriber's traffic, so only its owner may read it.
FileDescriptor open_output(const std::string& path) {
  const int descriptor =
      path == "-" ? dup(STDOUT_FILENO) : open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "cannot create " + path);
  return FileDescriptor(descriptor);
}

void write_output(const FileDescriptor& output, std::string_view data) {
  while (!data.empty()) {
    const ssize_t size = write(output.get(), data.data(), data.size());
    if (size < 0) throw std::system_error(errno, std::generic_category(), "cannot write the capture");
    data.remove_prefix(static_cast<size_t>(size));
  }
}

bool wait_for_termination(int termination_descriptor) {
  pollfd request{.fd = termination_descriptor, .events = POLLIN};
  return poll(&request, 1, poll_interval_ms) > 0;
}

QueryTarget read_holder(Context& context, const Subscriber& subscriber) {
  const GroupView group(context.ledger);
  std::optional<QueryTarget> gateway = group.find_gateway_target(subscriber.record);
  if (!gateway) throw std::runtime_error(fmt::format("no gateway serves {}", subscriber.record.name()));
  gateway->gateway_id = static_cast<GatewayId>(group.find_shard(subscriber.record)->holder_id());
  return *std::move(gateway);
}

// A capture at the gateway that holds the subscriber's shard at the time of construction.
class GatewayCapture {
 public:
  GatewayCapture(Context& context, const Subscriber& subscriber, uint32_t snap_length)
      : gateway_(read_holder(context, subscriber)),
        connection_(parse_target_address(gateway_), context.group_key, context.query_timeout) {
    request_.mutable_capture()->set_bundle_id(to_underlying(subscriber.id));
    request_.mutable_capture()->set_snap_length(snap_length);
    const Duration gateway_time(fetch_packets().time_us());
    clock_offset_ = std::chrono::round<Duration>(std::chrono::system_clock::now().time_since_epoch()) - gateway_time;
  }

  // The result's dropped_count is that since the previous call.
  management::Capture fetch_packets() {
    management::Response response = connection_.send_request(request_);
    if (!response.has_capture()) throw std::runtime_error("the gateway's version cannot capture packets");
    management::Capture& capture = *response.mutable_capture();
    if (!capture.error().empty()) throw std::runtime_error(capture.error());
    capture.set_dropped_count(capture.dropped_count() - std::exchange(dropped_count_, capture.dropped_count()));
    return std::move(capture);
  }

  [[nodiscard]] std::string encode_packet(const management::CapturedPacket& packet) const {
    return encode_pcapng_packet(packet, Duration(packet.time_us()) + clock_offset_);
  }

  [[nodiscard]] const QueryTarget& get_gateway() const { return gateway_; }

 private:
  QueryTarget gateway_;
  ManagementConnection connection_;
  management::Request request_;
  Duration clock_offset_{};
  uint64_t dropped_count_ = 0;
};

}  // namespace

Report capture_packets(Context& context, const CaptureOptions& options, int termination_descriptor,
                       const std::function<void(const std::string&)>& handle_start,
                       const std::function<void(std::string_view)>& write_data) {
  const Subscriber subscriber = get_subscriber(context.ledger, options.name);
  commit_audit_record(context.ledger, subscriber, "capture", {fmt::format("snap_length={}", options.snap_length)});
  std::optional<GatewayCapture> source(std::in_place, context, subscriber, options.snap_length);
  const TimePoint start_time = read_monotonic_clock();
  HolderWatch holder_watch(context.store, subscriber.id);
  handle_start(source->get_gateway().name);
  write_data(encode_pcapng_header(options.name, options.snap_length));

  Report report;
  uint64_t packet_count = 0;
  uint64_t dropped_count = 0;
  const auto has_enough_packets = [&] {
    return options.max_packet_count > 0 && packet_count == options.max_packet_count;
  };
  while (true) {
    const bool is_terminated = wait_for_termination(termination_descriptor);
    const management::Capture capture = source->fetch_packets();
    dropped_count += capture.dropped_count();
    std::string blocks;
    for (const management::CapturedPacket& packet : capture.packets()) {
      if (has_enough_packets()) break;
      blocks += source->encode_packet(packet);
      ++packet_count;
    }
    write_data(blocks);
    if (is_terminated || has_enough_packets() ||
        (options.duration_s > 0 && to_seconds(read_monotonic_clock() - start_time) >= options.duration_s))
      break;
    context.store.run_callbacks();
    if (!holder_watch.has_other_holder(source->get_gateway().gateway_id)) continue;
    source.emplace(context, Subscriber{subscriber.id, holder_watch.get_bundle_record()}, options.snap_length);
    report.warnings.push_back(fmt::format("the bundle has moved to {}, so packets after number {} may be missing",
                                          source->get_gateway().name, packet_count));
  }
  report.json = {{"packets", packet_count}, {"missed_packets", dropped_count}};
  if (dropped_count > 0)
    report.warnings.push_back(fmt::format("the capture missed {} packets; lower --snap-length", dropped_count));
  return report;
}

Report run_capture(Context& context, const CaptureOptions& options, int termination_descriptor) {
  FileDescriptor output;
  const auto open_file = [&](const std::string& gateway_name) {
    output = open_output(options.output_path);
    print_to_standard_error("capturing {} at {}\n", options.name, gateway_name);
  };
  Report report = capture_packets(context, options, termination_descriptor, open_file,
                                  [&](std::string_view data) { write_output(output, data); });
  if (options.output_path != "-")
    report.text = fmt::format("wrote {} packets to {}\n", report.json["packets"].dump(), options.output_path);
  return report;
}

}  // namespace stackbond::ctl

#include "ctl/cli/capture_command.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include "base/standard_error.h"
#include "ctl/cli/pcapng.h"
#include "ctl/cli/show_commands.h"
#include "net/file_descriptor.h"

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

management::Capture fetch_packets(ManagementConnection& connection, BundleId bundle_id, uint32_t snap_length) {
  management::Request request;
  request.mutable_capture()->set_bundle_id(to_underlying(bundle_id));
  request.mutable_capture()->set_snap_length(snap_length);
  management::Response response = connection.send_request(request);
  if (!response.has_capture()) throw std::runtime_error("the gateway's version cannot capture packets");
  if (!response.capture().error().empty()) throw std::runtime_error(response.capture().error());
  return std::move(*response.mutable_capture());
}

}  // namespace

Report run_capture(Context& context, const CaptureOptions& options, int termination_descriptor) {
  const Subscriber subscriber = get_subscriber(context.ledger, options.name);
  const std::optional<QueryTarget> gateway = GroupView(context.ledger).find_gateway_target(subscriber.record);
  if (!gateway) throw std::runtime_error(fmt::format("no gateway serves {}", options.name));
  ManagementConnection connection(parse_target_address(*gateway), context.group_key, context.query_timeout);
  management::Capture capture = fetch_packets(connection, subscriber.id, options.snap_length);
  const Duration start_time(capture.time_us());
  const Duration clock_offset =
      std::chrono::round<Duration>(std::chrono::system_clock::now().time_since_epoch()) - start_time;
  const FileDescriptor output = open_output(options.output_path);
  write_output(output, encode_pcapng_header(options.name, options.snap_length));
  print_to_standard_error("capturing {} at {}\n", options.name, gateway->name);

  uint64_t packet_count = 0;
  const auto has_enough_packets = [&] {
    return options.max_packet_count > 0 && packet_count == options.max_packet_count;
  };
  for (bool is_done = false; !is_done;) {
    is_done = wait_for_termination(termination_descriptor);
    capture = fetch_packets(connection, subscriber.id, options.snap_length);
    std::string blocks;
    for (const management::CapturedPacket& packet : capture.packets()) {
      if (has_enough_packets()) break;
      blocks += encode_pcapng_packet(packet, Duration(packet.time_us()) + clock_offset);
      ++packet_count;
    }
    write_output(output, blocks);
    is_done |= has_enough_packets() ||
               (options.duration_s > 0 && to_seconds(Duration(capture.time_us()) - start_time) >= options.duration_s);
  }
  Report report{{{"packets", packet_count}, {"missed_packets", capture.dropped_count()}}};
  if (options.output_path != "-")
    report.text = fmt::format("wrote {} packets to {}\n", packet_count, options.output_path);
  if (capture.dropped_count() > 0) {
    report.warnings.push_back(
        fmt::format("the capture missed {} packets; lower --snap-length", capture.dropped_count()));
  }
  return report;
}

}  // namespace stackbond::ctl

#pragma once

#include <optional>

#include "operations/group_view.h"

namespace stackbond::ctl {

struct CaptureOptions {
  std::string name;
  // "-" is standard output. Any other file must not exist.
  std::string output_path;
  uint32_t snap_length = max_packet_size;
  // 0: no limit.
  uint64_t max_packet_count = 0;
  double duration_s = 0;
};

// Passes the bundle's IP packets, as its gateway sees them, to `write_data` in the pcapng format, until a limit of
// `options`, or until `termination_descriptor` is readable. `handle_start` gets the gateway's name before any data. The
// audit log gets a record.
Report capture_packets(Context& context, const CaptureOptions& options, int termination_descriptor,
                       const std::function<void(const std::string&)>& handle_start,
                       const std::function<void(std::string_view)>& write_data);
// Writes them to options.output_path.
Report run_capture(Context& context, const CaptureOptions& options, int termination_descriptor);

}  // namespace stackbond::ctl

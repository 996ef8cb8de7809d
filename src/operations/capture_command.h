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

// Writes the bundle's IP packets as its gateway sees them, until a limit of `options`, SIGINT or SIGTERM.
// `termination_descriptor` is the result of open_termination_signals().
Report run_capture(Context& context, const CaptureOptions& options, int termination_descriptor);

}  // namespace stackbond::ctl

#pragma once

#include "operations/context.h"
#include "operations/report.h"

namespace stackbond::ctl {

struct SpeedTestOptions {
  static constexpr int min_megabytes = 1;
  static constexpr int max_megabytes = 2000;

  std::string name;
  // By default, one channel after another.
  std::optional<ChannelIndex> channel;
  // For each channel, in both directions together.
  int megabytes = 50;
};

// Measures the rate of each direction of the site's lines, and writes an audit record. It takes about 10 s per channel.
// Throws std::runtime_error if the site cannot be tested, or if its owner changes meanwhile.
Report run_speed_test(Context& context, const SpeedTestOptions& options);

}  // namespace stackbond::ctl

#pragma once

// The generator's part of a report, and the rules by which an overloaded generator makes a run invalid.

#include <optional>
#include <span>

#include "lab/checker/report.h"

namespace stackbond::lab {

struct ShardStatistics {
  // How far the thread was behind its schedule, weighted by microseconds.
  Histogram lag;
  uint64_t sent_datagram_count = 0;
  uint64_t received_datagram_count = 0;
  // Site datagrams that the kernel did not send, or dropped from a full receive buffer.
  uint64_t lost_datagram_count = 0;
  double cpu_seconds = 0;
};

// Of the core's socket for one gateway.
struct CoreStatistics {
  uint64_t sent_packet_count = 0;
  // Datagrams that the kernel dropped from the socket's receive buffer.
  uint64_t dropped_datagram_count = 0;
  // Datagrams that were not Geneve with the position of a provisioned bundle.
  uint64_t malformed_datagram_count = 0;
};

// Adds the key "generator", and the reasons for which the generator has made the run invalid. `cores` is indexed by
// gateway. `received_counts` has the number of packets that each gateway read from the core, where that is known.
void add_generator_figures(std::span<const ShardStatistics> shards, std::span<const CoreStatistics> cores,
                           std::span<const std::optional<uint64_t>> received_counts, Report& report);

}  // namespace stackbond::lab

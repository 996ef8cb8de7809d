#pragma once

#include "lab/run/cpu_sets.h"
#include "lab/scenario/plan.h"

namespace stackbond::lab {

// From this many threads on, each generator thread gets a CPU of its own.
inline constexpr size_t large_thread_count = 8;

// How much of the lab a scenario needs.
struct RunSizing {
  size_t thread_count = 1;
  size_t gateway_count = 1;
  // Per server.
  size_t worker_count = 1;
  // The shortest time between two iterations of a generator thread. It trades precision for larger batches.
  Duration batch_interval{};
  // The inner packets per second of both directions.
  double packet_rate = 0;
  CpuSets cpu_sets;
};

RunSizing choose_sizing(const RunPlan& plan, CorePortKind core_port, size_t cpu_count, int time_dilation);
// Returns the thread of each site, for WorkloadOptions::site_shards. The threads get equal packet rates.
std::vector<uint16_t> assign_sites(const RunPlan& plan, size_t thread_count);

}  // namespace stackbond::lab

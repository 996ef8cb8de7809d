#pragma once

#include <ctime>
#include <span>
#include <vector>

namespace stackbond::lab {

using CpuList = std::vector<int>;

// Returns the CPUs on which the calling thread may run, in ascending order.
CpuList list_usable_cpus();
// Confines the calling thread, and the threads and processes that it starts later. Throws std::system_error.
void set_thread_cpus(std::span<const int> cpus);
struct CpuSetSeconds {
  // Everything but idle and stolen time.
  double busy = 0;
  double interrupts = 0;
};

// Returns the times of `cpus` since the boot, which the kernel samples at each tick.
CpuSetSeconds read_cpu_set_seconds(const CpuList& cpus);

// The division of the machine between the generator and the deployment. Both are empty if they share all CPUs.
struct CpuSets {
  // One per generator thread.
  CpuList generator;
  CpuList deployment;
};

// Throws std::runtime_error if no CPU would be left for the deployment.
CpuSets split_cpus(const CpuList& cpus, size_t generator_thread_count);

// `clock` is that of the calling thread or of its process.
double read_cpu_seconds(clockid_t clock);

}  // namespace stackbond::lab

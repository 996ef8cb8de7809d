#include "lab/run/cpu_sets.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "net/file_descriptor.h"

namespace stackbond::lab {

CpuList list_usable_cpus() {
  cpu_set_t set{};
  check_system_call(sched_getaffinity(0, sizeof set, &set), "cannot read the CPU affinity");
  CpuList cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_thread_cpus(std::span<const int> cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  check_system_call(sched_setaffinity(0, sizeof set, &set), "cannot set the CPU affinity");
}

double read_busy_seconds(const CpuList& cpus) {
  std::ifstream file("/proc/stat");
  double ticks = 0;
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string name;
    fields >> name;
    if (std::ranges::none_of(cpus, [&](int cpu) { return name == fmt::format("cpu{}", cpu); })) continue;
    // user, nice, system, idle, iowait, irq and softirq.
    for (const bool is_busy : {true, true, true, false, false, true, true}) {
      double value = 0;
      fields >> value;
      ticks += is_busy ? value : 0;
    }
  }
  return ticks / static_cast<double>(sysconf(_SC_CLK_TCK));
}

CpuSets split_cpus(const CpuList& cpus, size_t generator_thread_count) {
  if (generator_thread_count >= cpus.size()) {
    throw std::runtime_error(fmt::format("--isolate-cpus needs more CPUs than the {} generator threads, and has {}",
                                         generator_thread_count, cpus.size()));
  }
  const auto boundary = cpus.begin() + static_cast<ptrdiff_t>(generator_thread_count);
  return {{cpus.begin(), boundary}, {boundary, cpus.end()}};
}

}  // namespace stackbond::lab

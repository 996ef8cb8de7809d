#include "lab/run/cpu_sets.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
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

CpuSetSeconds read_cpu_set_seconds(const CpuList& cpus) {
  std::ifstream file("/proc/stat");
  const auto tick_seconds = 1 / static_cast<double>(sysconf(_SC_CLK_TCK));
  CpuSetSeconds seconds;
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string name;
    fields >> name;
    if (std::ranges::none_of(cpus, [&](int cpu) { return name == fmt::format("cpu{}", cpu); })) continue;
    // user, nice, system, idle, iowait, irq and softirq.
    std::array<double, 7> ticks{};
    for (double& value : ticks) fields >> value;
    seconds.interrupts += (ticks[5] + ticks[6]) * tick_seconds;
    seconds.busy += (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) * tick_seconds;
  }
  return seconds;
}

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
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

#include "lab/simulator/process_pool.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <memory>

namespace stackbond::lab {
namespace {

struct SharedVerdictDeleter {
  void operator()(Verdict* verdict) const { munmap(verdict, sizeof(Verdict)); }
};
using SharedVerdict = std::unique_ptr<Verdict, SharedVerdictDeleter>;

SharedVerdict map_shared_verdict() {
  void* const memory = mmap(nullptr, sizeof(Verdict), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map shared memory");
  return SharedVerdict(new (memory) Verdict);
}

pid_t start_task_process(std::chrono::seconds cpu_time, const std::function<void()>& run_task) {
  std::fflush(stdout);
  const pid_t process_id = fork();
  if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
  if (process_id > 0) return process_id;
  const rlimit cpu_limit{static_cast<rlim_t>(cpu_time.count()), static_cast<rlim_t>(cpu_time.count()) + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  int exit_status = 0;
  try {
    run_task();
  } catch (const std::exception& error) {
    fmt::print("  exception: {}\n", error.what());
    exit_status = 1;
  }
  std::fflush(stdout);
  std::_Exit(exit_status);
}

}  // namespace

void run_in_processes(uint64_t task_count, const ProcessLimits& limits,
                      const std::function<Verdict(uint64_t)>& run_task,
                      const std::function<void(uint64_t, const Verdict&)>& handle_verdict) {
  std::map<pid_t, std::pair<uint64_t, SharedVerdict>> running_tasks;
  for (uint64_t next_index = 0; next_index < task_count || !running_tasks.empty();) {
    if (next_index < task_count && running_tasks.size() < limits.job_count) {
      SharedVerdict verdict = map_shared_verdict();
      const pid_t process_id = start_task_process(limits.cpu_time, [&] { *verdict = run_task(next_index); });
      running_tasks.try_emplace(process_id, next_index++, std::move(verdict));
      continue;
    }
    int status = 0;
    const pid_t process_id = wait(&status);
    if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot wait for a process");
    const auto node = running_tasks.extract(process_id);
    if (node.empty()) continue;
    const auto& [index, verdict] = node.mapped();
    const bool is_out_of_time = WIFSIGNALED(status) && WTERMSIG(status) == SIGXCPU;
    if (status != 0) ++verdict->failures[is_out_of_time ? SimulationFailure::no_progress : SimulationFailure::crash];
    handle_verdict(index, *verdict);
  }
}

}  // namespace stackbond::lab

#include "lab/run/thread_times.h"

#include <fmt/format.h>

#include <fstream>

namespace stackbond::lab {

ThreadTimes read_thread_times(const Deployment& deployment, FabricHost::Role role) {
  ThreadTimes times;
  for (const FabricHost host : deployment.get_options().get_layout().list_hosts()) {
    if (host.role != role) continue;
    // A fault can end the process at any time.
    std::error_code error;
    std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", deployment.get_process_id(host)), error);
    for (; !error && task != std::filesystem::directory_iterator(); task.increment(error)) {
      double nanoseconds = 0;
      std::ifstream(task->path() / "schedstat") >> nanoseconds;
      times[std::stoi(task->path().filename())] = nanoseconds * 1e-9;
    }
  }
  return times;
}

double find_busiest_thread_seconds(const ThreadTimes& before, const ThreadTimes& after) {
  double max_seconds = 0;
  for (const auto& [thread_id, seconds] : after)
    max_seconds = std::max(max_seconds, seconds - (before.contains(thread_id) ? before.at(thread_id) : 0));
  return max_seconds;
}

}  // namespace stackbond::lab

#include "lab/run/thread_times.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace stackbond::lab {
namespace {

std::optional<ThreadSeconds> read_packet_thread(const std::filesystem::path& directory) {
  constexpr size_t system_time_field = 14;
  std::string line;
  std::getline(std::ifstream(directory / "stat"), line);
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  if (fields.size() <= system_time_field || (!fields[1].starts_with("(worker-") && !fields[1].starts_with("(shards-")))
    return std::nullopt;
  double running_ns = 0;
  double run_queue_ns = 0;
  std::ifstream(directory / "schedstat") >> running_ns >> run_queue_ns;
  return ThreadSeconds{running_ns * 1e-9,
                       std::stod(fields[system_time_field]) / static_cast<double>(sysconf(_SC_CLK_TCK)),
                       run_queue_ns * 1e-9};
}

}  // namespace

ThreadTimes read_thread_times(const Deployment& deployment, FabricHost::Role role) {
  ThreadTimes times;
  for (const FabricHost host : deployment.get_options().get_layout().list_hosts()) {
    if (host.role != role) continue;
    // A fault can end the process at any time.
    std::error_code error;
    std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", deployment.get_process_id(host)), error);
    for (; !error && task != std::filesystem::directory_iterator(); task.increment(error)) {
      if (const auto seconds = read_packet_thread(*task)) times[std::stoi(task->path().filename())] = *seconds;
    }
  }
  return times;
}

Report summarize_thread_cpus(const ThreadTimes& before, const ThreadTimes& after, Duration interval) {
  if (after.empty()) return {};
  std::vector<double> cpus;
  ThreadSeconds total;
  for (const auto& [thread_id, end] : after) {
    const ThreadSeconds start = before.contains(thread_id) ? before.at(thread_id) : ThreadSeconds();
    cpus.push_back((end.running - start.running) / to_seconds(interval));
    total = {total.running + end.running - start.running, total.kernel + end.kernel - start.kernel,
             total.run_queue + end.run_queue - start.run_queue};
  }
  std::ranges::sort(cpus);
  const double thread_seconds = to_seconds(interval) * static_cast<double>(cpus.size());
  return {{"count", cpus.size()},
          {"p50", cpus[cpus.size() / 2]},
          {"p90", cpus[cpus.size() * 9 / 10]},
          {"max", cpus.back()},
          {"mean_user", (total.running - total.kernel) / thread_seconds},
          {"mean_kernel", total.kernel / thread_seconds},
          {"mean_run_queue", total.run_queue / thread_seconds}};
}

}  // namespace stackbond::lab

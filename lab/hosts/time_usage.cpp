#include "lab/hosts/time_usage.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <sstream>

namespace stackbond::lab {
namespace {

std::vector<std::string> split_fields(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

// Returns an empty line for a thread that has ended.
std::string read_first_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

double convert_ticks(const std::string& field) { return std::stod(field) / static_cast<double>(sysconf(_SC_CLK_TCK)); }

// proc(5) numbers the fields.
void add_thread_usage(const std::filesystem::path& directory, TimeUsage& usage) {
  const std::string status = read_first_line(directory / "stat");
  const std::vector<std::string> scheduling = split_fields(read_first_line(directory / "schedstat"));
  if (status.empty() || scheduling.empty()) return;
  const size_t name_start = status.find('(') + 1;
  const size_t name_end = status.rfind(')');
  const std::string name = status.substr(name_start, name_end - name_start);
  const std::vector<std::string> fields = split_fields(status.substr(name_end + 1));
  ThreadGroupUsage& group = usage.groups[name.substr(0, name.find_last_not_of("-0123456789") + 1)];
  ++group.thread_count;
  group.user_seconds += convert_ticks(fields.at(11));
  group.kernel_seconds += convert_ticks(fields.at(12));
  group.queued_seconds += std::stod(scheduling.at(1)) * 1e-9;
}

void add_host_usage(TimeUsage& usage) {
  const std::vector<std::string> fields = split_fields(read_first_line("/proc/stat"));
  const auto cpu_count = static_cast<double>(sysconf(_SC_NPROCESSORS_ONLN));
  // user, nice, system, irq and softirq
  for (const size_t index : {1, 2, 3, 6, 7}) usage.host_busy_seconds += convert_ticks(fields.at(index)) / cpu_count;
  usage.host_stolen_seconds = convert_ticks(fields.at(8)) / cpu_count;
  std::ifstream disks("/proc/diskstats");
  for (std::string line; std::getline(disks, line);) {
    usage.disk_busy_seconds = std::max(usage.disk_busy_seconds, std::stod(split_fields(line).at(12)) * 1e-3);
  }
}

}  // namespace

TimeUsage read_time_usage(pid_t process_id, Duration run_time) {
  TimeUsage usage{.run_seconds = to_seconds(run_time)};
  std::error_code ended_process_error;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id), ended_process_error)) {
    add_thread_usage(task.path(), usage);
  }
  add_host_usage(usage);
  return usage;
}

Report summarize_time_usage(std::span<const std::vector<TimeUsage>> hosts, Interval interval) {
  std::map<std::string, double> host_sums;
  std::map<std::string, ThreadGroupUsage> group_sums;
  double host_count = 0;
  for (const std::vector<TimeUsage>& samples : hosts) {
    const auto after_start = std::ranges::upper_bound(samples, to_seconds(interval.begin), {}, &TimeUsage::run_seconds);
    const auto last = std::ranges::lower_bound(samples, to_seconds(interval.end), {}, &TimeUsage::run_seconds);
    if (after_start == samples.begin() || last == samples.end() || last < after_start) continue;
    const TimeUsage& first = *std::prev(after_start);
    const double seconds = last->run_seconds - first.run_seconds;
    ++host_count;
    host_sums["host_busy"] += (last->host_busy_seconds - first.host_busy_seconds) / seconds;
    host_sums["host_stolen"] += (last->host_stolen_seconds - first.host_stolen_seconds) / seconds;
    host_sums["disk_busy"] += (last->disk_busy_seconds - first.disk_busy_seconds) / seconds;
    for (const auto& [name, group] : last->groups) {
      const ThreadGroupUsage earlier = first.groups.contains(name) ? first.groups.at(name) : ThreadGroupUsage{};
      ThreadGroupUsage& sum = group_sums[name];
      sum.thread_count += group.thread_count;
      sum.user_seconds += (group.user_seconds - earlier.user_seconds) / seconds;
      sum.kernel_seconds += (group.kernel_seconds - earlier.kernel_seconds) / seconds;
      sum.queued_seconds += (group.queued_seconds - earlier.queued_seconds) / seconds;
    }
  }
  Report result;
  for (const auto& [name, sum] : host_sums) result[name] = sum / host_count;
  for (const auto& [name, sum] : group_sums) {
    const auto count = static_cast<double>(sum.thread_count);
    result["threads"][name] = {{"per_host", count / host_count},
                               {"user", sum.user_seconds / count},
                               {"kernel", sum.kernel_seconds / count},
                               {"queued", sum.queued_seconds / count},
                               {"asleep", 1 - (sum.user_seconds + sum.kernel_seconds + sum.queued_seconds) / count}};
  }
  return result;
}

}  // namespace stackbond::lab

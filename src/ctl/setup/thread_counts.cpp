#include "ctl/setup/thread_counts.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace stackbond {
namespace {

// Without peak_gbps, a group of this many servers is sized like that of the published figures.
constexpr ptrdiff_t min_sized_server_count = 8;
constexpr double default_gbps_per_server = 2.5;
constexpr double max_packet_thread_count = 64;

struct ThreadRole {
  const char* settings_name;
  std::string GroupPlan::*settings;
  const char* key;
  bool HostPlan::*has_role;
  double gbps_per_thread;
};

std::string format_thread_count(const GroupPlan& plan, const ThreadRole& role) {
  const ptrdiff_t server_count = std::ranges::count_if(plan.hosts, &HostPlan::is_server);
  if (!plan.peak_gbps && server_count < min_sized_server_count) return "";
  if (ConfigFile(role.settings_name, plan.*role.settings).get_root().find(role.key)) return "";
  const double peak_gbps = plan.peak_gbps.value_or(default_gbps_per_server * static_cast<double>(server_count));
  // The others carry the peak while one host is missing.
  const ptrdiff_t host_count = std::max<ptrdiff_t>(std::ranges::count_if(plan.hosts, role.has_role) - 1, 1);
  const double count = std::ceil(peak_gbps / static_cast<double>(host_count) / role.gbps_per_thread);
  if (plan.peak_gbps && count > max_packet_thread_count) {
    throw ConfigError(fmt::format("peak_gbps = {} needs {} = {} on each host, and the limit is {}: add hosts",
                                  peak_gbps, role.key, count, max_packet_thread_count));
  }
  return fmt::format("{} = {}\n", role.key, std::min(count, max_packet_thread_count));
}

}  // namespace

std::string format_worker_count(const GroupPlan& plan) {
  return format_thread_count(plan,
                             {"server_settings", &GroupPlan::server_settings, "workers", &HostPlan::is_server, 1.5});
}

std::string format_gateway_thread_count(const GroupPlan& plan) {
  return format_thread_count(plan,
                             {"gateway_settings", &GroupPlan::gateway_settings, "threads", &HostPlan::is_gateway, 2.4});
}

}  // namespace stackbond

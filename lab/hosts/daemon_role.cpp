#include <fmt/format.h>

#include "lab/deployment/configuration.h"
#include "lab/deployment/files.h"
#include "lab/deployment/service.h"
#include "lab/hosts/roles.h"
#include "lab/hosts/run_follower.h"
#include "lab/hosts/time_usage.h"
#include "ledger/etcd/member_tuning.h"

namespace stackbond::lab {
namespace {

// A fault that kills every process of the host may reach the daemon first.
constexpr Duration failure_report_delay = 1s;
constexpr Duration usage_sample_interval = 100ms;

class DaemonFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

std::vector<std::string> prepare_daemon(const HostRun& run) {
  const HostId id = run.options.id;
  if (run.options.state_directory.empty()) {
    throw std::runtime_error(fmt::format("the role {} needs --state-directory", get_name(id.role)));
  }
  const std::filesystem::path directory = run.options.state_directory / id.get_name();
  std::filesystem::create_directories(directory);
  if (id.role == HostRole::ledger) {
    std::vector<std::string> arguments = make_etcd_arguments(run.deployment, id.index, directory / "data");
    if (run.options.is_replacement) arguments.emplace_back("--initial-cluster-state=existing");
    return arguments;
  }
  replace_key_file(directory / group_key_file_name, run.group_key);
  if (id.role == HostRole::server) replace_key_file(directory / identity_key_file_name, run.identity.private_key);
  write_text_file(directory / "config.toml", id.role == HostRole::server
                                                 ? format_server_config(run.deployment, id.index)
                                                 : format_gateway_config(run.deployment, id.index));
  return {get_sibling_program(fmt::format("stackbond-{}", get_name(id.role))), "--config", directory / "config.toml"};
}

void measure_daemon(const Scenario& scenario, const Service& service, RunFollower& follower, Json& content) {
  const TimePoint start_time = follower.wait_for_start();
  const bool is_present_throughout = read_monotonic_clock() <= start_time + scenario.warmup;
  std::vector<TimeUsage> samples;
  const auto sample_until = [&](Duration end) {
    for (Duration time{}; time < end;) {
      time = read_monotonic_clock() - start_time;
      samples.push_back(read_time_usage(service.get_process_id(), time));
      follower.wait_until(std::min(time + usage_sample_interval, end));
    }
  };
  sample_until(scenario.warmup);
  const double earlier_cpu_seconds = service.get_cpu_seconds();
  sample_until(scenario.duration);
  if (is_present_throughout) content["cpu_seconds"] = service.get_cpu_seconds() - earlier_cpu_seconds;
  content["time_usage"] = samples;
  follower.wait_for_phase(RunPhase::finished);
  content["peak_memory_bytes"] = service.get_peak_memory_bytes();
}

}  // namespace

HostRecord run_daemon(const HostRun& run) {
  HostRecord record{run.options.id};
  const std::string name = record.id.get_name();
  Service service(name, {.arguments = prepare_daemon(run),
                         .output_path = run.options.output_directory / (name + ".log"),
                         .timer_slack = record.id.role == HostRole::ledger ? etcd::member_timer_slack : 0s});
  RunFollower follower(run, [&](const Probe& /*probe*/) {
    if (const auto failure = service.find_failure()) throw DaemonFailure(*failure);
  });
  service.set_run_state(RunState::running);
  try {
    measure_daemon(run.plan.scenario, service, follower, record.content);
  } catch (const DaemonFailure& failure) {
    std::this_thread::sleep_for(failure_report_delay);
    record.failures.emplace_back(failure.what());
  }
  record.run_id = follower.get_run_id();
  return record;
}

}  // namespace stackbond::lab

#include "lab/run/run_scenario.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "lab/checker/checker.h"
#include "lab/checker/history_file.h"
#include "lab/run/datagram_flood.h"
#include "lab/run/generator.h"
#include "lab/run/observer.h"
#include "lab/run/thread_times.h"
#include "lab/time_dilation/time_dilation.h"
#include "lab/timeline/timeline.h"

namespace stackbond::lab {
namespace {

constexpr Duration progress_interval = 5s;
// Lets the generator read the packets that a gateway had counted when it answered.
constexpr Duration stop_delay = 100ms;
// A generator that is this late after the end of the traffic is still working off a backlog. The counters are then read
// until they have not changed for settling_interval.
constexpr Duration max_drain_lag = 100ms;
constexpr Duration settling_interval = 2s;
constexpr Duration settling_timeout = 60s;

// Waits for points of a run, and logs the progress meanwhile.
class ProgressLog {
 public:
  ProgressLog(const RunPlan& plan, const Deployment& deployment, Generator& generator, TimePoint start_time)
      : plan_(plan),
        deployment_(deployment),
        generator_(generator),
        start_time_(start_time),
        previous_cpu_seconds_(deployment.get_cpu_seconds().get_total()) {}

  void wait_until(Duration time) {
    for (; next_log_time_ < time; next_log_time_ += progress_interval) {
      std::this_thread::sleep_until(start_time_ + next_log_time_);
      const double cpu_seconds = deployment_.get_cpu_seconds().get_total();
      const Duration lag = generator_.take_recent_lag();
      if (next_log_time_ > plan_.scenario.duration) drain_lag_ = std::max(drain_lag_, lag);
      spdlog::info(
          "{:>4.0f} of {:.0f} s: {} of {} sites connected, {:.1f} CPUs in the deployment, generator lag {:.1f} ms{}",
          to_seconds(next_log_time_), to_seconds(plan_.scenario.duration + drain_duration),
          generator_.get_connected_count(), plan_.sites.size(),
          (cpu_seconds - previous_cpu_seconds_) / to_seconds(progress_interval), to_milliseconds(lag),
          format_active_faults(plan_.scenario, next_log_time_));
      previous_cpu_seconds_ = cpu_seconds;
    }
    std::this_thread::sleep_until(start_time_ + time);
  }

  // Returns whether the generator has exceeded max_drain_lag in the drain, or since the previous call.
  bool take_lateness() { return std::max(std::exchange(drain_lag_, {}), generator_.take_recent_lag()) > max_drain_lag; }

 private:
  const RunPlan& plan_;
  const Deployment& deployment_;
  Generator& generator_;
  TimePoint start_time_;
  double previous_cpu_seconds_;
  Duration next_log_time_ = progress_interval;
  Duration drain_lag_{};
};

// Totals since the start, which are read after the warm-up and at the end of the traffic.
struct UsageSample {
  CpuSeconds processes;
  // Of the deployment's CPU set, if it has one.
  double busy_seconds = 0;
  // The gateways' receive interrupts, which run on the generator's threads.
  double interrupt_seconds = 0;
  // Of this process, with those interrupts.
  double lab_seconds = 0;
  uint64_t cross_zone_bytes = 0;
  ThreadTimes server_threads;
  ThreadTimes gateway_threads;
};

UsageSample read_usage(const Deployment& deployment, const CpuList& deployment_cpus, const Generator& generator) {
  return {deployment.get_cpu_seconds(),
          read_cpu_set_seconds(deployment_cpus).busy,
          generator.get_interrupt_seconds(),
          read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID),
          deployment.get_zone_traffic().byte_count,
          read_thread_times(deployment, FabricHost::Role::server),
          read_thread_times(deployment, FabricHost::Role::gateway)};
}

double compute_deployment_seconds(const UsageSample& before, const UsageSample& after, bool isolates_cpus) {
  const double busy_seconds = isolates_cpus ? after.busy_seconds - before.busy_seconds : 0;
  return std::max(after.processes.get_total() - before.processes.get_total(), busy_seconds) + after.interrupt_seconds -
         before.interrupt_seconds;
}

void add_cpu_figures(const Scenario& scenario, const UsageSample& before, const UsageSample& after, bool isolates_cpus,
                     Report& report) {
  Report& seconds = report["cpu_seconds"] = {{"servers", after.processes.servers - before.processes.servers},
                                             {"gateways", after.processes.gateways - before.processes.gateways},
                                             {"ledger", after.processes.ledger - before.processes.ledger}};
  const double interrupt_seconds = after.interrupt_seconds - before.interrupt_seconds;
  if (scenario.servers.core_port != CorePortKind::geneve) seconds["gateway_interrupts"] = interrupt_seconds;
  if (isolates_cpus) seconds["cpu_set"] = after.busy_seconds - before.busy_seconds;
  const Duration interval = scenario.duration - scenario.warmup;
  const Report threads{{"server", summarize_thread_cpus(before.server_threads, after.server_threads, interval)},
                       {"gateway", summarize_thread_cpus(before.gateway_threads, after.gateway_threads, interval)}};
  report["packet_thread_cpus"] = threads;
  for (const auto& [role, summary] : threads.items())
    report["busiest_thread_cpus"][role] = summary.is_null() ? Report() : summary.at("max");
  const double gigabits = report["delivered_gbps"].get<double>() * to_seconds(interval);
  const double generator_seconds = after.lab_seconds - before.lab_seconds - interrupt_seconds;
  report["generator"]["cpu_seconds_per_gbit"] = gigabits > 0 ? Report(generator_seconds / gigabits) : Report();
}

// A late generator still has packets in flight at the end of the drain, which the counters would seem to omit.
void read_final_counters(ProgressLog& progress, Observer& observer) {
  observer.read_gateways();
  if (!progress.take_lateness()) return;
  for (const TimePoint deadline = read_monotonic_clock() + settling_timeout; read_monotonic_clock() < deadline;) {
    std::this_thread::sleep_for(settling_interval);
    const bool has_changed = observer.reread_gateways();
    if (!progress.take_lateness() && !has_changed) return;
  }
}

// A run measures what users get by default. Geneve needs room for its headers.
void choose_network(std::optional<CorePortKind> core_port, ServerSettings& settings) {
  settings.core_port = core_port.value_or(settings.core_port.value_or(CorePortKind::ip));
  if (settings.core_port == CorePortKind::tun) {
    throw std::invalid_argument(
        "run needs servers.core_port = \"ip\" or \"geneve\": a TUN gateway's host changes the packets' TTL");
  }
  if (settings.core_port == CorePortKind::ip && !settings.has_fabric_mtu) settings.fabric_mtu = max_packet_size;
}

Report run_plan(const RunPlan& plan, const RunOptions& options, HistoryWriter* history) {
  const CorePortKind core_port = plan.scenario.servers.core_port.value_or(CorePortKind::ip);
  const CpuList cpus = list_usable_cpus();
  RunSizing sizing = choose_sizing(plan, core_port, cpus.size(), get_time_dilation());
  sizing.thread_count = std::min(options.thread_count.value_or(sizing.thread_count), plan.sites.size());
  if (options.isolates_cpus || (sizing.thread_count >= large_thread_count && sizing.thread_count < cpus.size())) {
    sizing.cpu_sets = split_cpus(cpus, sizing.thread_count);
    set_thread_cpus(sizing.cpu_sets.deployment);
  }
  ServerSettings servers = plan.scenario.servers;
  servers.worker_count = sizing.worker_count;
  Checker checker(plan);
  Timeline timeline(plan);
  const auto add_sink = [&]() -> EventSink& {
    EventSink& checked = checker.add_sink();
    EventSink& sink = history != nullptr ? history->add_sink(checked) : checked;
    return options.records_timeline ? timeline.add_sink(&sink) : sink;
  };

  spdlog::info("starting {} servers for {} sites", plan.scenario.servers.count, plan.sites.size());
  Deployment deployment({.servers = servers,
                         .default_gateway_count = std::max(sizing.gateway_count, min_default_gateway_count),
                         .core_port = core_port,
                         .directory = options.state_directory});
  Generator generator(plan, deployment, sizing, add_sink);
  spdlog::info("running with workers={}, gateways={} and generator threads={}", sizing.worker_count,
               deployment.get_gateway_count(), sizing.thread_count);
  const TimePoint start_time = generator.start();
  deployment.schedule_faults(plan.scenario.faults, start_time);
  DatagramFlood flood(plan.scenario, deployment, start_time);
  Observer observer(plan, deployment, start_time, add_sink());

  ProgressLog progress(plan, deployment, generator, start_time);
  progress.wait_until(plan.scenario.warmup);
  const UsageSample before = read_usage(deployment, sizing.cpu_sets.deployment, generator);
  progress.wait_until(plan.scenario.duration);
  const UsageSample after = read_usage(deployment, sizing.cpu_sets.deployment, generator);
  progress.wait_until(plan.scenario.duration + drain_duration);
  read_final_counters(progress, observer);
  std::this_thread::sleep_for(stop_delay);
  generator.stop();
  observer.read_servers();
  observer.record_observations();

  DeploymentMeasurements measurements = observer.get_measurements();
  measurements.cpu_seconds = compute_deployment_seconds(before, after, options.isolates_cpus);
  if (servers.zones.count > 1) measurements.cross_zone_bytes = after.cross_zone_bytes - before.cross_zone_bytes;
  Report report = make_report(plan, checker.finish(), measurements);
  report["time_dilation"] = get_time_dilation();
  report["core_port"] = get_name(core_port);
  report["fabric_mtu"] = servers.fabric_mtu;
  observer.add_to_report(report);
  flood.add_to_report(report);
  generator.add_to_report(observer.get_core_packet_counts(), report);
  add_cpu_figures(plan.scenario, before, after, options.isolates_cpus, report);
  if (options.records_timeline) report["timeline"] = timeline.finish();
  return report;
}

}  // namespace

Report run_scenario(const RunOptions& options) {
  Scenario scenario = load_scenario(options.scenario_path, options.overrides);
  choose_network(options.core_port, scenario.servers);
  const RunPlan plan = make_run_plan(std::move(scenario));
  if (options.history_path.empty()) return run_plan(plan, options, nullptr);
  HistoryWriter history(options.history_path, options.scenario_path, options.overrides);
  Report report = run_plan(plan, options, &history);
  history.finish(report);
  return report;
}

}  // namespace stackbond::lab

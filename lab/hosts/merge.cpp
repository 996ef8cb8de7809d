#include "lab/hosts/merge.h"

#include <fmt/format.h>

#include <set>

#include "base/config_file.h"
#include "lab/checker/checker.h"
#include "lab/checker/history_file.h"
#include "lab/deployment/fault_effects.h"
#include "lab/hosts/phase_report.h"
#include "lab/hosts/site_recorder.h"
#include "lab/run/observer.h"

namespace stackbond::lab {
namespace {

// The error of a site host's time 0 shifts its events against the faults.
constexpr Duration max_clock_error = 50ms;

using Records = std::multimap<HostId, HostRecord>;

Records read_records(std::span<const std::filesystem::path> paths) {
  std::set<std::filesystem::path> files;
  for (const std::filesystem::path& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      files.insert(path);
      continue;
    }
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
      if (entry.path().extension() == record_extension) files.insert(entry.path());
    }
  }
  Records records;
  for (const std::filesystem::path& file : files) {
    HostRecord record = read_host_record(file);
    records.emplace(record.id, std::move(record));
  }
  return records;
}

template <typename Message>
Message parse_message(const Json& value) {
  Message message;
  if (!message.ParseFromString(decode_binary(value))) throw std::runtime_error("the observer's record is damaged");
  return message;
}

class Merge {
 public:
  Merge(Records records, const std::filesystem::path& fault_path)
      : records_(std::move(records)),
        observer_(get_only_record({HostRole::observer})),
        plan_(decode_plan_header(Report::parse(observer_.content.at("plan").get<std::string>()))) {
    plan_.scenario.servers.gateway_count = count_hosts(HostRole::gateway);
    for (const auto& [id, record] : records_) {
      if (record.run_id != observer_.run_id && record.run_id != 0) {
        throw std::runtime_error(fmt::format("a record of {} is from another run than the observer's", id.get_name()));
      }
      std::ranges::copy(record.failures, std::back_inserter(failures_));
      std::ranges::copy(record.invalid_reasons, std::back_inserter(invalid_reasons_));
    }
    if (!fault_path.empty()) {
      add_faults(fault_path);
    } else if (!std::ranges::all_of(plan_.scenario.faults, &Fault::is_site_fault)) {
      invalid_reasons_.emplace_back(
          "the scenario has faults of the deployment, but no --faults says when they occurred");
    }
  }

  Report make_merged_report() {
    Checker checker(plan_);
    EventSink& sink = checker.add_sink();
    Findings findings = replay_sites(sink);
    replay_encoded_events(observer_.content.at("events"), plan_.sites.size(), sink);
    read_gateways(sink);
    read_servers();
    read_daemons();
    record_deployment_faults(plan_.scenario, selections_, {}, sink);
    findings += checker.finish();

    Report report = make_report(plan_, findings, measurements_);
    add_gateway_figures(gateway_responses_, report);
    add_host_figures(report);
    add_time_figures(report);
    for (const std::string& failure : failures_) report["failures"].push_back(failure);
    for (const std::string& reason : invalid_reasons_) report["invalid_reasons"].push_back(reason);
    return report;
  }

 private:
  [[nodiscard]] size_t count_hosts(HostRole role) const {
    return observer_.content.at("host_counts").at(to_underlying(role));
  }

  [[nodiscard]] size_t count_zones() const { return plan_.scenario.servers.zones.count; }

  [[nodiscard]] const HostRecord& get_only_record(HostId id) const {
    if (const size_t count = records_.count(id); count != 1) {
      throw std::runtime_error(fmt::format("expected one record of {}, found {}", id.get_name(), count));
    }
    return records_.find(id)->second;
  }

  // The faults follow those of the scenario, whose indexes the sites' plans use.
  void add_faults(const std::filesystem::path& path) {
    const ConfigValue root = ConfigFile(path).get_root();
    const auto origin = root.find("origin_unix_s");
    const double shift_seconds =
        origin ? origin->to_number(0, 1e11) - observer_.content.at("start_unix_s").get<double>() : 0;
    for (const auto& [key, value] : root.get_entries()) {
      if (key != "faults" && key != "origin_unix_s") value.throw_error("unknown key");
    }
    for (Fault fault : load_faults(path, plan_.scenario)) {
      if (fault.is_site_fault() || fault.server_selector != ServerSelector::listed) {
        throw std::runtime_error(fmt::format("{}: {} is not a fault of listed servers, a gateway, a zone or the ledger",
                                             path.string(), get_name(fault.kind)));
      }
      fault.start += std::chrono::round<Duration>(std::chrono::duration<double>(shift_seconds));
      if (fault.start < 0s || fault.start >= get_run_end(plan_.scenario)) {
        throw std::runtime_error(fmt::format("{}: {} starts at {:.3f} s, outside the run", path.string(),
                                             get_name(fault.kind), to_seconds(fault.start)));
      }
      const std::vector<ServerCandidate> servers(count_hosts(HostRole::server));
      selections_.push_back({plan_.scenario.faults.size(), select_fault_servers(fault, servers, count_zones())});
      plan_.scenario.faults.push_back(std::move(fault));
    }
  }

  // True if a fault of `id` lasts at `time` or later.
  [[nodiscard]] bool is_faulted(HostId id, Duration time) const {
    return std::ranges::any_of(selections_, [&](const FaultSelection& selection) {
      const Fault& fault = plan_.scenario.faults[selection.fault_index];
      if (get_fault_interval(plan_.scenario, fault).end <= time) return false;
      if (id.role == HostRole::server) return std::ranges::count(selection.server_indexes, id.index) > 0;
      if (id.role == HostRole::gateway)
        return is_gateway_affected(fault, id.index,
                                   {count_hosts(HostRole::server), count_hosts(id.role), count_zones()});
      // A member in a zone of its own is the last one, and gets an index past the other zones.
      const size_t member_count = std::max<size_t>(count_hosts(id.role) - (has_ledger_zone(count_zones()) ? 1 : 0), 1);
      return fault.kind == FaultKind::ledger_stop ||
             (fault.is_zone_fault() && get_zone_index(id.index, member_count, count_zones()) == fault.zone_index);
    });
  }

  [[nodiscard]] bool is_faulted_at_end(HostId id) const { return is_faulted(id, get_run_end(plan_.scenario)); }

  Findings replay_sites(EventSink& sink) {
    Findings findings;
    for (HostId id{HostRole::sites}; id.index < count_hosts(id.role); ++id.index) {
      const Json& content = get_only_record(id).content;
      findings += replay_site_record(content, plan_, sink);
      shards_.push_back(content.at("statistics"));
      clock_error_ = std::max(clock_error_, Duration(content.at("clock_error_us").get<int64_t>()));
    }
    if (clock_error_ > max_clock_error) {
      invalid_reasons_.push_back(fmt::format("a site host's clock may be {:.0f} ms off the observer's (limit {})",
                                             to_milliseconds(clock_error_), to_milliseconds(max_clock_error)));
    }
    return findings;
  }

  void read_gateways(EventSink& sink) {
    for (HostId id{HostRole::gateway}; id.index < count_hosts(id.role); ++id.index) {
      const Json& entry = observer_.content.at("gateways").at(id.index);
      std::optional<uint64_t>& core_packet_count = core_packet_counts_.emplace_back();
      if (!entry.contains("response")) {
        report_missing_answer(id, entry.at("error"));
        continue;
      }
      const auto& response = gateway_responses_.emplace_back(parse_message<management::Response>(entry.at("response")));
      record_gateway_response(response, Duration(entry.at("time_us").get<int64_t>()), sink);
      if (!is_faulted(id, 0s)) core_packet_count = find_core_packet_count(response.gateway());
    }
  }

  void read_servers() {
    for (HostId id{HostRole::server}; id.index < count_hosts(id.role); ++id.index) {
      const Json& entry = observer_.content.at("servers").at(id.index);
      for (const Json& status : entry.at("statuses")) {
        measurements_.server_statuses.push_back(parse_message<management::ServerStatus>(status));
      }
      if (const std::string error = entry.at("error"); !error.empty()) {
        report_missing_answer(id, error);
      } else if (!is_faulted_at_end(id)) {
        measurements_.bundle_counts.push_back(measurements_.server_statuses.back().bundle_count());
      }
    }
    if (observer_.content.contains("ledger_error")) {
      report_missing_answer({HostRole::ledger}, observer_.content.at("ledger_error"));
    }
  }

  void report_missing_answer(HostId id, const std::string& error) {
    if (is_faulted_at_end(id)) return;
    failures_.push_back(fmt::format("{} has no fault but does not answer a query: {}", id.get_name(), error));
  }

  // The CPU time counts only if every daemon ran throughout the measured interval.
  void read_daemons() {
    bool is_complete = true;
    double total_cpu_seconds = 0;
    for (const auto& [role, key] :
         {std::pair{HostRole::server, "servers"}, {HostRole::gateway, "gateways"}, {HostRole::ledger, "ledger"}}) {
      double cpu_seconds = 0;
      for (HostId id{role}; id.index < count_hosts(role); ++id.index) {
        const auto record = records_.find(id);
        if (record == records_.end() && !is_faulted_at_end(id)) {
          failures_.push_back(fmt::format("{} has no fault but left no record", id.get_name()));
        }
        const Json content = record == records_.end() ? Json::object() : record->second.content;
        is_complete = is_complete && content.contains("cpu_seconds");
        cpu_seconds += content.value("cpu_seconds", 0.0);
        if (role != HostRole::server) continue;
        measurements_.peak_server_memory_bytes =
            std::max(measurements_.peak_server_memory_bytes.value_or(0), content.value("peak_memory_bytes", size_t{0}));
      }
      cpu_seconds_[key] = cpu_seconds;
      total_cpu_seconds += cpu_seconds;
    }
    if (is_complete) measurements_.cpu_seconds = total_cpu_seconds;
  }

  void add_host_figures(Report& report) const {
    report["cpu_seconds"] = measurements_.cpu_seconds ? cpu_seconds_ : Report();
    report["gateway_count"] = count_hosts(HostRole::gateway);
    for (const HostRole role : all_host_roles) report["hosts"][std::string(get_name(role))] = count_hosts(role);
    report["mtu"] = observer_.content.at("mtu");
    report["clock_error_ms"] = to_milliseconds(clock_error_);
    report["heartbeats_per_server_second"] = observer_.content.value("heartbeat_rate", Json());
    report["faults"] = Report::array();
    for (const auto& [fault_index, server_indexes] : selections_) {
      const Fault& fault = plan_.scenario.faults[fault_index];
      report["faults"].push_back(
          {{"kind", get_name(fault.kind)}, {"servers", server_indexes}, {"at_s", to_seconds(fault.start)}});
    }
    std::vector<CoreStatistics> cores;
    for (size_t index = 0; index < count_hosts(HostRole::gateway); ++index) {
      cores.push_back(get_only_record({HostRole::core, index % count_hosts(HostRole::core)}).content.at(index));
    }
    add_generator_figures(shards_, cores, core_packet_counts_, report);
  }

  void add_time_figures(Report& report) const {
    PhaseReport phases(plan_, observer_.content.at("ownership").get<OwnershipChanges>());
    RoleUsage usage;
    for (const auto& [id, record] : records_) {
      if (id.role == HostRole::sites) replay_site_record(record.content, plan_, phases);
      if (!record.content.contains("time_usage")) continue;
      record.content.at("time_usage").get_to(usage[std::string(get_name(id.role))].emplace_back());
    }
    report["time_shares"] = summarize_role_usage(usage, {plan_.scenario.warmup, plan_.scenario.duration});
    report["phases"] = phases.summarize_phases(selections_, usage);
  }

  Records records_;
  const HostRecord& observer_;
  RunPlan plan_;
  std::vector<FaultSelection> selections_;
  std::vector<ShardStatistics> shards_;
  std::vector<management::Response> gateway_responses_;
  // Indexed by gateway.
  std::vector<std::optional<uint64_t>> core_packet_counts_;
  DeploymentMeasurements measurements_;
  Report cpu_seconds_;
  Duration clock_error_{};
  std::vector<std::string> failures_;
  std::vector<std::string> invalid_reasons_;
};

}  // namespace

Report merge_records(std::span<const std::filesystem::path> paths, const std::filesystem::path& fault_path) {
  return Merge(read_records(paths), fault_path).make_merged_report();
}

}  // namespace stackbond::lab

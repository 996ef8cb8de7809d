#include "lab/deployment/stack_group.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "ctl/maintenance.h"
#include "lab/deployment/configuration.h"
#include "lab/deployment/files.h"
#include "lab/deployment/lab_provisioning.h"
#include "lab/deployment/ledger_rules.h"
#include "lab/time_dilation/time_dilation.h"
#include "ledger/etcd/etcd_store.h"
#include "ledger/etcd/member_tuning.h"
#include "monitoring/management_client.h"
#include "wire/readiness.h"

namespace stackbond::lab {
namespace {

constexpr Duration startup_timeout = 60s;
constexpr Duration readiness_query_timeout = 250ms;

Key generate_key() { return SystemRandom().generate_array<sizeof(Key)>(); }

// Returns the last `cpu_count` CPUs that this thread may use, before the last `skipped_count` if it has enough.
cpu_set_t select_cpus(size_t cpu_count, size_t skipped_count) {
  cpu_set_t cpus;
  check_system_call(sched_getaffinity(0, sizeof cpus, &cpus), "sched_getaffinity");
  const auto count_cpus = [&] { return static_cast<size_t>(CPU_COUNT(&cpus)); };
  for (size_t cpu = 0; count_cpus() > cpu_count + skipped_count; ++cpu) CPU_CLR(cpu, &cpus);
  for (size_t cpu = CPU_SETSIZE - 1; count_cpus() > cpu_count; --cpu) CPU_CLR(cpu, &cpus);
  return cpus;
}

// etcdctl has the real clock.
std::string format_command_timeout(Duration timeout) {
  return fmt::format("--command-timeout={}ms", timeout * get_time_dilation() / 1ms);
}

}  // namespace

StackGroup::StackGroup(DeploymentOptions options)
    : options_(std::move(options)),
      memory_file_system_(create_memory_file_system()),
      identity_(KeyPair::from_private_key(generate_key())),
      fabric_(options_) {
  if (options_.directory.empty()) options_.directory = get_descriptor_path(memory_file_system_);
  write_shared_files();
  start_ledger();
  wait_until_ready("etcd-0", [&] { return is_ledger_ready(); });
  access_ledger([&](LedgerClient& client) { add_lab_pools(client, options_); });
  for (size_t index = 0; index < options_.get_gateway_count(); ++index) {
    start_daemon(get_gateway_host(index), format_gateway_config(options_, index));
  }
  for (size_t index = 0; index < options_.servers.count; ++index) {
    start_daemon(get_server_host(index), format_server_config(options_, index));
  }
  for (const auto& daemon : daemons_) {
    wait_until_ready(daemon.first.get_name(), [&] { return is_host_ready(daemon.first); });
  }
  // A gateway that has not yet received its shards looks settled, so all must be at the same time.
  wait_until_ready(get_gateway_host(0).get_name(), [&] {
    size_t settled_count = 0;
    for (size_t index = 0; index < options_.get_gateway_count(); ++index) {
      if (is_placement_settled(probe_host(get_gateway_host(index)).gateway())) ++settled_count;
    }
    return settled_count == options_.get_gateway_count();
  });
}

void StackGroup::write_shared_files() {
  const std::filesystem::path& directory = options_.directory;
  std::filesystem::create_directories(directory);
  replace_key_file(directory / group_key_file_name, generate_key());
  replace_key_file(directory / identity_key_file_name, identity_.private_key);
  replace_key_file(directory / monitoring_token_file_name, SystemRandom().generate_array<sizeof(Key)>());
  const NetworkNamespace& management = fabric_.get_namespace(management_host);
  write_text_file(directory / "ctl.toml",
                  format_ctl_config(options_, management.get_name().empty() ? management.get_path().string()
                                                                            : management.get_name()));
}

void StackGroup::start_ledger() {
  const std::vector<FabricHost> hosts = options_.get_layout().list_ledger_members();
  for (size_t index = 0; index < hosts.size(); ++index) {
    const std::string name = fmt::format("etcd-{}", index);
    ProcessOptions process{
        .arguments = make_etcd_arguments(options_, index, get_descriptor_path(memory_file_system_) / name),
        .network_namespace = &fabric_.get_namespace(hosts[index]),
        .output_path = options_.directory / (name + ".log"),
        .timer_slack = etcd::member_timer_slack};
    run_checked_command({"nft", "-f", "-"}, process.network_namespace, ledger_nftables_rules);
    ledger_members_.emplace_back(name, std::move(process)).set_run_state(RunState::running);
  }
}

bool StackGroup::is_ledger_ready() const {
  const std::string endpoints = fmt::format("--endpoints={}", fmt::join(list_ledger_endpoints(options_), ","));
  return run_command({"etcdctl", "endpoint", "health", format_command_timeout(500ms), endpoints},
                     &fabric_.get_namespace(management_host))
             .exit_status == 0;
}

void StackGroup::start_daemon(FabricHost host, const std::string& config) {
  const bool is_server = host.role == FabricHost::Role::server;
  const std::filesystem::path config_path = options_.directory / (host.get_name() + ".toml");
  write_text_file(config_path, config);
  ProcessOptions process{
      .arguments = {get_sibling_program(is_server ? "stackbond-server" : "stackbond-gateway"), "--config", config_path},
      .network_namespace = &fabric_.get_namespace(host),
      .output_path = options_.directory / (host.get_name() + ".log")};
  const ServerSettings& settings = options_.servers;
  if (const auto cpu_count = is_server ? settings.cpu_count : settings.gateway_cpu_count)
    process.cpu_set = select_cpus(*cpu_count, is_server ? 0 : settings.cpu_count.value_or(0));
  daemons_.try_emplace(host, host.get_name(), std::move(process)).first->second.set_run_state(RunState::running);
}

void StackGroup::wait_until_ready(const std::string& name, const std::function<bool()>& is_ready) const {
  const TimePoint deadline = read_monotonic_clock() + startup_timeout;
  while (!is_ready()) {
    if (const auto failures = list_process_failures(); !failures.empty()) throw std::runtime_error(failures.front());
    if (read_monotonic_clock() > deadline) {
      throw std::runtime_error(fmt::format("{} is not ready after {} s. Its log ends:\n{}", name,
                                           to_seconds(startup_timeout),
                                           read_log_tail(options_.directory / (name + ".log"))));
    }
    std::this_thread::sleep_for(20ms);
  }
}

void StackGroup::apply_fault_effects(const FaultEffects& effects) {
  fabric_.set_blocked_pairs(effects.blocked_pairs);
  fabric_.set_zone_round_trip(effects.zone_round_trip.value_or(options_.servers.zones.round_trip));
  core_router_.apply_fault_effects(effects);
  for (auto& [host, service] : daemons_) service.set_run_state(effects.get_state(host));
  const std::vector<FabricHost> hosts = options_.get_layout().list_ledger_members();
  size_t running_member_count = 0;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const RunState state = effects.is_ledger_stopped ? RunState::killed : effects.get_state(hosts[index]);
    ledger_members_[index].set_run_state(state);
    running_member_count += state == RunState::running ? 1 : 0;
  }
  // A drain needs a quorum, which only a later call can bring back. That call applies it.
  if (2 * running_member_count <= hosts.size()) return;
  for (size_t index = 0; index < options_.servers.count; ++index) {
    const bool is_drained = effects.drained_server_indexes.contains(index);
    if (is_drained == drained_server_indexes_.contains(index)) continue;
    access_ledger(
        [&](LedgerClient& client) { set_server_drained(client, static_cast<ServerId>(index + 1), is_drained); });
  }
  drained_server_indexes_ = effects.drained_server_indexes;
}

management::Response StackGroup::query_host(FabricHost host, std::span<const BundleId> bundle_ids,
                                            Duration timeout) const {
  const SocketAddress address = get_management_address(options_, host);
  // The user may change the group key while the lab runs.
  const GroupKeyring group_key(read_group_key_file(options_.directory / group_key_file_name));
  management::Response response;
  fabric_.get_namespace(management_host).run_inside([&] {
    response = query_management(address, group_key, bundle_ids, timeout);
  });
  return response;
}

management::Response StackGroup::probe_host(FabricHost host) const {
  try {
    return query_host(host, {}, readiness_query_timeout);
  } catch (const std::runtime_error&) {
    return {};
  }
}

bool StackGroup::is_host_ready(FabricHost host) const {
  const management::Response response = probe_host(host);
  return is_fully_connected(response.server()) || response.gateway().is_ready();
}

const Service& StackGroup::get_service(FabricHost host) const { return daemons_.at(host); }

void StackGroup::access_ledger(const std::function<void(LedgerClient&)>& function) const {
  fabric_.get_namespace(management_host).run_inside([&] {
    EtcdStore store({.endpoints = list_ledger_endpoints(options_)});
    LedgerClient client(store, 30s);
    function(client);
  });
}

std::optional<FabricHost> StackGroup::find_ledger_leader() const {
  const std::vector<std::string> endpoints = list_ledger_endpoints(options_);
  std::vector<std::string> arguments{"etcdctl", "endpoint", "status", "--write-out=json", format_command_timeout(1s)};
  for (size_t index = 0; index < endpoints.size(); ++index) {
    if (ledger_members_[index].is_running()) arguments.push_back("--endpoints=" + endpoints[index]);
  }
  const std::string output = run_checked_command(arguments, &fabric_.get_namespace(management_host));

  // A member that was just cut off may still report itself as the leader of an earlier term.
  std::optional<FabricHost> leader_host;
  uint64_t leader_term = 0;
  for (const nlohmann::json& member : nlohmann::json::parse(output)) {
    const nlohmann::json& status = member.at("Status");
    const auto term = status.value("raftTerm", uint64_t{0});
    if (status.value("leader", uint64_t{0}) != status.at("header").at("member_id") || term <= leader_term) continue;
    const auto index = std::ranges::find(endpoints, member.at("Endpoint").get<std::string>()) - endpoints.begin();
    leader_host = options_.get_layout().list_ledger_members().at(static_cast<size_t>(index));
    leader_term = term;
  }
  return leader_host;
}

std::vector<std::string> StackGroup::list_process_failures() const {
  std::vector<std::string> failures;
  const auto add_failure = [&](const Service& service) {
    if (auto failure = service.find_failure()) failures.push_back(std::move(*failure));
  };
  for (const Service& member : ledger_members_) add_failure(member);
  for (const auto& [host, service] : daemons_) add_failure(service);
  if (auto failure = core_router_.find_failure()) failures.push_back(std::move(*failure));
  return failures;
}

}  // namespace stackbond::lab

#include "lab/deployment/deployment.h"

#include <fmt/format.h>

#include "lab/deployment/lab_provisioning.h"
#include "lab/deployment/maintenance_runner.h"
#include "lab/deployment/rotation_monitor.h"
#include "net/daemon_main.h"

namespace stackbond::lab {
namespace {

void validate_options(const DeploymentOptions& options) {
  if (options.servers.count < 1 || options.servers.count > max_server_count) {
    throw std::runtime_error(
        fmt::format("a lab has 1 to {} servers, but servers.count is {}", max_server_count, options.servers.count));
  }
  if (options.get_gateway_count() < 1 || options.get_gateway_count() > max_gateway_count) {
    throw std::runtime_error(fmt::format("a lab has 1 to {} gateways, but the gateway count is {}", max_gateway_count,
                                         options.get_gateway_count()));
  }
}

}  // namespace

struct Deployment::State {
  explicit State(DeploymentOptions options) : group(std::move(options)) {}

  StackGroup group;
  ShardWatcher shards{group.get_options(), &group.get_fabric()};
  FaultInjector injector{group};
  MaintenanceRunner maintenance{group};
  RotationMonitor rotation{group, injector};
};

Deployment::Deployment(DeploymentOptions options) {
  validate_options(options);
  require_lab_privileges();
  // Each host takes two descriptors here, and a connection in each etcd member and gateway.
  raise_descriptor_limit();
  state_ = std::make_unique<State>(std::move(options));
}

Deployment::~Deployment() = default;

std::vector<Subscriber> Deployment::provision_sites(std::span<const Key> public_keys) {
  std::vector<Subscriber> subscribers;
  access_ledger([&](LedgerClient& client) { subscribers = add_lab_sites(client, public_keys); });
  return subscribers;
}

void Deployment::schedule_faults(std::span<const Fault> faults, TimePoint origin) {
  state_->injector.schedule_faults(faults, origin);
  state_->maintenance.schedule_faults(faults, origin);
}

std::vector<AppliedFault> Deployment::get_applied_faults() const { return state_->injector.get_applied_faults(); }

bool Deployment::has_pending_faults(TimePoint until) const {
  return state_->injector.has_pending_faults(until) || state_->maintenance.has_pending_faults(until);
}

const CoreRouter& Deployment::get_core_router() const { return state_->group.get_core_router(); }

std::vector<ShardChange> Deployment::get_shard_changes() const { return state_->shards.get_changes(); }

bool Deployment::is_server_unreachable(size_t server_index) const {
  return state_->rotation.is_server_unreachable(server_index);
}

management::Response Deployment::query_server(size_t index, std::span<const BundleId> bundle_ids,
                                              Duration timeout) const {
  return state_->group.query_host(get_server_host(index), bundle_ids, timeout);
}

management::Response Deployment::query_gateway(size_t index, std::span<const BundleId> bundle_ids,
                                               Duration timeout) const {
  return state_->group.query_host(get_gateway_host(index), bundle_ids, timeout);
}

void Deployment::access_ledger(const std::function<void(LedgerClient&)>& function) const {
  state_->group.access_ledger(function);
}

ZoneTraffic Deployment::get_zone_traffic() const { return state_->group.get_fabric().get_zone_traffic(); }

CpuSeconds Deployment::get_cpu_seconds() const {
  const StackGroup& group = state_->group;
  CpuSeconds seconds;
  for (size_t index = 0; index < group.get_options().servers.count; ++index) {
    seconds.servers += group.get_service(get_server_host(index)).get_cpu_seconds();
  }
  for (size_t index = 0; index < get_gateway_count(); ++index) {
    seconds.gateways += group.get_service(get_gateway_host(index)).get_cpu_seconds();
  }
  for (const Service& member : group.get_ledger_members()) seconds.ledger += member.get_cpu_seconds();
  return seconds;
}

std::vector<size_t> Deployment::get_peak_server_memory_bytes() const {
  std::vector<size_t> sizes(state_->group.get_options().servers.count);
  for (size_t index = 0; index < sizes.size(); ++index) {
    sizes[index] = state_->group.get_service(get_server_host(index)).get_peak_memory_bytes();
  }
  return sizes;
}

std::vector<std::string> Deployment::get_failures() const {
  std::vector<std::string> failures = state_->group.list_process_failures();
  std::ranges::copy(get_fault_failures(), std::back_inserter(failures));
  return failures;
}

std::vector<std::string> Deployment::get_fault_failures() const {
  std::vector<std::string> failures = state_->injector.get_failures();
  std::ranges::copy(state_->maintenance.get_failures(), std::back_inserter(failures));
  std::ranges::copy(state_->rotation.get_failures(), std::back_inserter(failures));
  return failures;
}

const Key& Deployment::get_group_public_key() const { return state_->group.get_public_key(); }

std::vector<SocketAddress> Deployment::get_published_addresses() const {
  const ServerSettings& settings = state_->group.get_options().servers;
  std::vector<SocketAddress> addresses(settings.publication == Publication::dns ? settings.count : 1);
  for (size_t index = 0; index < addresses.size(); ++index) addresses[index] = get_published_address(index);
  return addresses;
}

const DeploymentOptions& Deployment::get_options() const { return state_->group.get_options(); }

size_t Deployment::get_gateway_count() const { return state_->group.get_options().get_gateway_count(); }

const std::filesystem::path& Deployment::get_directory() const { return state_->group.get_options().directory; }

const NetworkNamespace& Deployment::get_namespace(FabricHost host) const {
  return state_->group.get_fabric().get_namespace(host);
}

pid_t Deployment::get_process_id(FabricHost host) const { return state_->group.get_service(host).get_process_id(); }

}  // namespace stackbond::lab

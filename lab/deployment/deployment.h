#pragma once

// A stack group of real processes in network namespaces: servers, gateways and etcd on one fabric, with a namespace for
// the sites' side and one for the core. address_plan.h has the addresses.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "crypto/keys.h"
#include "lab/deployment/address_plan.h"
#include "lab/deployment/core_router.h"
#include "lab/deployment/deployment_options.h"
#include "lab/deployment/fault_effects.h"
#include "lab/deployment/network_namespace.h"
#include "lab/deployment/shard_watcher.h"
#include "provisioning/provisioning.h"
#include "wire/management.pb.h"

namespace stackbond::lab {

// User and system time since the start, including processes that have ended.
struct CpuSeconds {
  double servers = 0;
  double gateways = 0;
  double ledger = 0;

  [[nodiscard]] double get_total() const { return servers + gateways + ledger; }
};

// Every function is thread-safe and throws std::runtime_error on failure. A process has one deployment at a time,
// because gRPC's threads stay in the namespace in which they started.
class Deployment {
 public:
  // Returns when every server and gateway is ready. The programs are taken from the directory of this executable.
  explicit Deployment(DeploymentOptions options);
  Deployment(const Deployment&) = delete;
  Deployment& operator=(const Deployment&) = delete;
  // Kills every process and removes every namespace.
  ~Deployment();

  // Adds the subscribers "site-0", "site-1", ... with bundles 1, 2, ..., spread evenly over the gateways. Call it once.
  // The gateway with index I has the identifier I + 1, and the same holds for servers.
  std::vector<Subscriber> provision_sites(std::span<const Key> public_keys);

  // Applies each fault that is not a site fault at `origin` + fault.start, on the deployment's own thread.
  void schedule_faults(std::span<const Fault> faults, TimePoint origin);
  [[nodiscard]] std::vector<AppliedFault> get_applied_faults() const;
  // True while a start or an end of a fault that is due by `until` has not been applied.
  [[nodiscard]] bool has_pending_faults(TimePoint until = no_deadline) const;

  [[nodiscard]] const CoreRouter& get_core_router() const;
  [[nodiscard]] std::vector<ShardChange> get_shard_changes() const;
  // True while a fault drops or holds datagrams between the sites and that server in either direction. Lock-free.
  [[nodiscard]] bool is_server_unreachable(size_t server_index) const;

  // Management queries, from a namespace that no partition affects. They block for up to `timeout` per request.
  [[nodiscard]] management::Response query_server(size_t index, std::span<const BundleId> bundle_ids = {},
                                                  Duration timeout = 2s) const;
  [[nodiscard]] management::Response query_gateway(size_t index, std::span<const BundleId> bundle_ids = {},
                                                   Duration timeout = 2s) const;
  // Calls `function` with a client of the ledger.
  void access_ledger(const std::function<void(LedgerClient&)>& function) const;

  [[nodiscard]] ZoneTraffic get_zone_traffic() const;
  [[nodiscard]] CpuSeconds get_cpu_seconds() const;
  // Returns the highest resident size of each server's stackbond-server processes.
  [[nodiscard]] std::vector<size_t> get_peak_server_memory_bytes() const;
  // Returns a description of each process that ended without a fault, with the end of its log, and of each fault that
  // could not be applied. Any entry must fail a run.
  [[nodiscard]] std::vector<std::string> get_failures() const;
  // The part of get_failures() that is not about processes.
  [[nodiscard]] std::vector<std::string> get_fault_failures() const;

  [[nodiscard]] const Key& get_group_public_key() const;
  // One address with ECMP; one per server with DNS.
  [[nodiscard]] std::vector<SocketAddress> get_published_addresses() const;
  [[nodiscard]] const DeploymentOptions& get_options() const;
  [[nodiscard]] size_t get_gateway_count() const;
  [[nodiscard]] const std::filesystem::path& get_directory() const;
  [[nodiscard]] const NetworkNamespace& get_namespace(FabricHost host) const;
  // `host` is a server or a gateway. Returns the identifier of its most recent process.
  [[nodiscard]] pid_t get_process_id(FabricHost host) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stackbond::lab

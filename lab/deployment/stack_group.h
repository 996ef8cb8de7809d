#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "crypto/keys.h"
#include "lab/deployment/core_router.h"
#include "lab/deployment/service.h"
#include "provisioning/ledger_client.h"
#include "wire/management.pb.h"

namespace stackbond::lab {

// The processes of a deployment on their fabric. Thread-safe.
class StackGroup {
 public:
  // Returns when every server and gateway is ready.
  explicit StackGroup(DeploymentOptions options);

  void apply_fault_effects(const FaultEffects& effects);

  // `host` is a server or a gateway.
  [[nodiscard]] management::Response query_host(FabricHost host, std::span<const BundleId> bundle_ids,
                                                Duration timeout) const;
  // Returns an empty response if the host does not answer at once.
  [[nodiscard]] management::Response probe_host(FabricHost host) const;
  [[nodiscard]] bool is_host_ready(FabricHost host) const;
  [[nodiscard]] const Service& get_service(FabricHost host) const;
  [[nodiscard]] Service& get_service(FabricHost host) { return daemons_.at(host); }

  void access_ledger(const std::function<void(LedgerClient&)>& function) const;
  // Asks the running members. Returns the leader's host.
  [[nodiscard]] std::optional<FabricHost> find_ledger_leader() const;
  [[nodiscard]] const std::deque<Service>& get_ledger_members() const { return ledger_members_; }

  [[nodiscard]] std::vector<std::string> list_process_failures() const;
  [[nodiscard]] const DeploymentOptions& get_options() const { return options_; }
  [[nodiscard]] const Key& get_public_key() const { return identity_.public_key; }
  [[nodiscard]] Fabric& get_fabric() { return fabric_; }
  [[nodiscard]] const CoreRouter& get_core_router() const { return core_router_; }

 private:
  void write_shared_files();
  void start_ledger();
  [[nodiscard]] bool is_ledger_ready() const;
  void start_daemon(FabricHost host, const std::string& config);
  void wait_until_ready(const std::string& name, const std::function<bool()>& is_ready) const;

  DeploymentOptions options_;
  // Holds etcd's data, so that the fsync latency of the host's disk does not cause elections.
  FileDescriptor memory_file_system_;
  KeyPair identity_;
  Fabric fabric_;
  CoreRouter core_router_{options_, fabric_};
  std::deque<Service> ledger_members_;
  std::map<FabricHost, Service> daemons_;
  // Only apply_fault_effects() uses it.
  std::set<size_t> drained_server_indexes_;
};

}  // namespace stackbond::lab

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
#include "ctl/provisioning.h"
#include "lab/deployment/address_plan.h"
#include "lab/deployment/network_namespace.h"
#include "lab/scenario/scenario.h"
#include "wire/management.pb.h"

namespace stackbond::lab {

enum class CorePortKind { geneve, tun };

struct DeploymentOptions {
  ServerSettings servers;
  // Applies where `servers` has no gateway count.
  size_t default_gateway_count = 1;
  CorePortKind core_port = CorePortKind::geneve;
  // True: channel_prefix is local in the sites' namespace, so a socket there can send from any of its addresses with
  // IP_PKTINFO. False: that namespace forwards, and the caller routes channel_prefix to a device.
  bool has_local_channel_addresses = true;
  // Receives keys, configuration files and logs. Empty: a file system in memory that ends with this process.
  std::filesystem::path directory;
  // Namespaces are named PREFIX-server-0 and so on. Empty: they have no names, and nothing outlives this process even
  // if it is killed.
  std::string namespace_prefix;
  // Called on the deployment's thread after a server or gateway has restarted. It may call the deployment.
  std::function<void()> handle_restart;
};

// A deployment fault that has started.
struct AppliedFault {
  Fault fault;
  // The selected servers. Empty for ledger_stop and gateway_crash.
  std::vector<size_t> server_indexes;
  // The fault took effect between these two times, which are a few milliseconds apart.
  TimePoint start_time;
  TimePoint effective_time;
  // Empty while the fault lasts.
  std::optional<TimePoint> end_time;
};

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
  // True until every scheduled fault has started and every one with a duration has ended.
  [[nodiscard]] bool has_pending_faults() const;

  // Returns the index of the server that datagrams from `source` to `published_address` reach now, or nothing if no
  // server is in rotation. One netlink request, about 10 us.
  [[nodiscard]] std::optional<size_t> find_entry_server(const SocketAddress& source,
                                                        const SocketAddress& published_address) const;
  // True while a fault drops or holds datagrams between the sites and that server in either direction. Lock-free.
  [[nodiscard]] bool is_server_unreachable(size_t server_index) const;
  // True while is_server_unreachable() holds for any server. Lock-free.
  [[nodiscard]] bool has_unreachable_server() const;

  // Management queries, from a namespace that no partition affects. They block for up to `timeout` per request.
  [[nodiscard]] management::Response query_server(size_t index, std::span<const BundleId> bundle_ids = {},
                                                  Duration timeout = 2s) const;
  [[nodiscard]] management::Response query_gateway(size_t index, std::span<const BundleId> bundle_ids = {},
                                                   Duration timeout = 2s) const;
  // Calls `function` with a client of the ledger.
  void access_ledger(const std::function<void(LedgerClient&)>& function) const;

  [[nodiscard]] CpuSeconds get_cpu_seconds() const;
  // Returns the highest resident size of each server's stackbond-server processes.
  [[nodiscard]] std::vector<size_t> get_peak_server_memory_bytes() const;
  // Returns a description of each process that ended without a fault, with the end of its log, and of each fault that
  // could not be applied. Any entry must fail a run.
  [[nodiscard]] std::vector<std::string> get_failures() const;

  [[nodiscard]] const Key& get_group_public_key() const;
  // One address with ECMP; one per server with DNS.
  [[nodiscard]] std::vector<SocketAddress> get_published_addresses() const;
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

#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "ledger/etcd/member_ports.h"
#include "ledger/etcd/supervisor.pb.h"
#include "supervisor/daemon/supervisor_config.h"

namespace stackbond::supervisor {

// Returns 100 times the major version of `etcd_program` plus its minor version, or 0 if it prints none. Throws
// std::runtime_error if the program cannot be executed.
uint32_t query_etcd_release(const SupervisorConfig& config);

// Returns whether etcd keeps running with this configuration in the empty `scratch_directory`. It cannot get a quorum
// there, so it answers no client and no peer. Blocks for a few seconds, and removes the directory.
bool can_etcd_run(const SupervisorConfig& config, const std::filesystem::path& scratch_directory,
                  const Cluster& cluster);

struct EtcdMembership {
  // The value of --initial-cluster. Without it, an empty directory starts a new cluster of all configured members.
  std::optional<std::string> members;
  bool is_cluster_running = false;
  // etcd removes all other members from its data, and none of them can reach it. Only for a copy of the data.
  bool is_isolated = false;
};

// A child process that runs etcd with the ledger's settings. The kernel kills it when the constructing thread ends.
class EtcdProcess {
 public:
  // etcd serves clients on `client_port`. Throws std::runtime_error.
  EtcdProcess(const SupervisorConfig& config, const std::filesystem::path& etcd_directory, const Cluster& cluster,
              const EtcdMembership& membership, Port client_port);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  // Lets etcd hand over its leadership, and waits for its end.
  ~EtcdProcess();

  // Returns the exit status, or signal_status_base plus the number of the fatal signal, once etcd has ended.
  std::optional<int> poll_exit_status();
  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] Port get_client_port() const { return client_port_; }
  // See query_etcd_release().
  [[nodiscard]] uint32_t get_release() const { return release_; }

 private:
  Phase phase_;
  Port client_port_;
  uint32_t release_;
  pid_t process_id_;
  std::optional<int> exit_status_;
};

inline constexpr int signal_status_base = 128;

}  // namespace stackbond::supervisor

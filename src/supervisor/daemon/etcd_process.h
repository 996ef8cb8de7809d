#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/time.h"
#include "supervisor/daemon/supervisor_config.h"
#include "supervisor/supervisor.pb.h"

namespace stackbond::supervisor {

// A child process that runs etcd with the ledger's settings. The kernel kills it when the constructing thread ends.
class EtcdProcess {
 public:
  // `existing_members` is the --initial-cluster of a new learner. Otherwise an empty `etcd_directory` starts a new
  // cluster of all configured members. Throws std::system_error.
  EtcdProcess(const SupervisorConfig& config, const std::filesystem::path& etcd_directory, const Cluster& cluster,
              const std::optional<std::string>& existing_members);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  // Lets etcd hand over its leadership, and waits for its end.
  ~EtcdProcess();

  // Returns the exit status, or 128 plus the number of the fatal signal, once etcd has ended.
  std::optional<int> poll_exit_status();
  [[nodiscard]] Phase get_phase() const { return phase_; }

 private:
  Phase phase_;
  pid_t process_id_;
  std::optional<int> exit_status_;
};

// The exit status of a child that could not execute `etcd_program`.
inline constexpr int exec_failure_status = 127;

}  // namespace stackbond::supervisor

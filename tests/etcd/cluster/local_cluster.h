#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "ledger/etcd/etcd_options.h"

namespace stackbond {

struct CommandResult {
  int exit_status = 0;
  std::string output;
};

// Runs `command` in a shell and captures its standard output.
CommandResult run_shell_command(const std::string& command);

// etcd processes on loopback addresses that derive from the process identifier. They end with this object.
class LocalCluster {
 public:
  // Returns when there is a leader. With `uses_tls`, clients need the certificate of get_options().
  explicit LocalCluster(size_t member_count, bool uses_tls = false);
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;
  ~LocalCluster();

  [[nodiscard]] const EtcdOptions& get_options() const { return options_; }
  // Returns options with the endpoint of one member only.
  [[nodiscard]] EtcdOptions get_member_options(size_t index) const;
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] pid_t get_process_id(size_t index) const { return process_ids_[index]; }
  [[nodiscard]] size_t find_leader() const;

  void start_member(size_t index);
  void kill_member(size_t index);
  void pause_member(size_t index);
  void resume_member(size_t index);
  // From its return, each fsync of the member takes a minute. It lasts until this object ends.
  void block_disk(size_t index);
  [[nodiscard]] CommandResult run_etcdctl(size_t index, const std::string& arguments) const;

 private:
  void create_certificate();
  [[nodiscard]] std::string get_client_url(size_t index) const;
  void stop_cluster();

  std::filesystem::path directory_;
  EtcdOptions options_;
  // 0 for a member that is not running.
  std::vector<pid_t> process_ids_;
  std::vector<pid_t> tracer_ids_;
};

}  // namespace stackbond

#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <mutex>
#include <set>

#include "base/time.h"
#include "supervisor/daemon/supervisor_config.h"

namespace stackbond::supervisor {

// This member's copy of the UsageArchive. Another thread keeps it equal to the files that the ledger names.
class UsageStore {
 public:
  UsageStore(const SupervisorConfig& config, std::filesystem::path directory);
  ~UsageStore() { is_cancelled_ = true; }

  // Any thread may call these three. They throw std::runtime_error.
  [[nodiscard]] std::set<std::string> list_files() const;
  [[nodiscard]] std::filesystem::path get_file_path(const std::string& name) const;
  void store_file(const std::string& name, const std::string& content);

  // Call this while etcd runs with an open cluster.
  void poll(TimePoint now);
  // Makes is_synchronized() false until a further synchronization has ended.
  void request_synchronization();
  // Whether every file that the ledger names and a peer has was copied.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }
  // Empty unless a file is missing here.
  [[nodiscard]] const std::string& get_warning() const { return warning_; }

 private:
  // Returns the warning. Throws std::runtime_error if the ledger does not answer.
  std::string synchronize_files();
  [[nodiscard]] std::set<std::string> read_file_names() const;
  bool has_valid_file(const std::string& name);

  const SupervisorConfig& config_;
  const std::filesystem::path directory_;
  std::mutex write_mutex_;
  TimePoint next_start_time_ = distant_past;
  bool is_synchronized_ = false;
  bool is_task_outdated_ = false;
  std::string warning_;
  // When each file's checksum was last verified. Only the task uses it.
  std::map<std::string, TimePoint> verification_times_;
  std::atomic<bool> is_cancelled_ = false;
  // The last member, because its destructor waits for the thread.
  std::future<std::string> task_;
};

}  // namespace stackbond::supervisor

#pragma once

#include <sched.h>
#include <sys/types.h>

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace stackbond::lab {

class NetworkNamespace;

struct ProcessOptions {
  // The first element is a path, or a name to find in PATH or /usr/sbin.
  std::vector<std::string> arguments;
  // Null: the namespace of the calling thread.
  const NetworkNamespace* network_namespace = nullptr;
  std::filesystem::path input_path = "/dev/null";
  // Standard output and standard error are appended to this file.
  std::filesystem::path output_path = "/dev/null";
  std::optional<cpu_set_t> cpu_set;
  // Pairs of source and target, mounted in a private mount namespace.
  std::vector<std::pair<std::filesystem::path, std::filesystem::path>> bind_mounts;
  // Zero: the kernel's default.
  std::chrono::nanoseconds timer_slack{};
};

// A child process in its own process group. The kernel kills it when this process ends. Thread-safe.
class Process {
 public:
  // Throws std::runtime_error if the program cannot be executed.
  explicit Process(const ProcessOptions& options);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  // Kills the process and waits for it.
  ~Process();

  // Does nothing after the process has ended.
  void send_signal(int signal_number);
  // Returns the exit status, or 128 plus the number of the fatal signal.
  int wait_for_exit();

  [[nodiscard]] pid_t get_id() const { return id_; }
  // Like wait_for_exit(), but returns nothing while the process exists.
  [[nodiscard]] std::optional<int> get_exit_status() const;
  // False while the process is stopped by a signal, and after it has ended.
  [[nodiscard]] bool is_running() const;
  [[nodiscard]] double get_cpu_seconds() const;
  // Returns 0 after the process has ended.
  [[nodiscard]] size_t get_peak_memory_bytes() const;

 private:
  void follow_state_changes();

  pid_t id_ = 0;
  mutable std::mutex mutex_;
  std::condition_variable exit_condition_;
  std::optional<int> exit_status_;
  bool is_stopped_ = false;
  double final_cpu_seconds_ = 0;
  // Starts and reaps the child. The parent-death signal is tied to this thread, not to the constructing one.
  std::jthread parent_thread_;
};

struct CommandResult {
  int exit_status = 0;
  // Standard output and standard error.
  std::string output;
};

// Runs a program to its end, with `input` as its standard input.
CommandResult run_command(std::vector<std::string> arguments, const NetworkNamespace* network_namespace = nullptr,
                          const std::string& input = {});
// Like run_command(), but returns only the output and throws std::runtime_error unless the exit status is 0.
std::string run_checked_command(const std::vector<std::string>& arguments,
                                const NetworkNamespace* network_namespace = nullptr, const std::string& input = {});

// Returns the path of the program `name` in the directory of this executable.
std::filesystem::path get_sibling_program(const std::string& name);

}  // namespace stackbond::lab

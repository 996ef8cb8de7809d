#include "lab/live/commands.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "lab/live/supervisor.h"
#include "net/signals.h"

namespace stackbond::lab {
namespace {

// Throws the error of a reply.
void check_reply(const std::optional<nlohmann::json>& reply) {
  if (!reply) throw std::runtime_error("the lab's supervisor ended without an answer; see supervisor.log");
  if (const std::string error = reply->at("error"); !error.empty()) throw std::runtime_error(error);
}

// Gives up the terminal and every inherited descriptor except `kept`, so that no caller waits for a pipe or a lock.
FileDescriptor detach_process(const FileDescriptor& kept, const std::filesystem::path& log_path) {
  constexpr int kept_number = STDERR_FILENO + 1;
  setsid();
  dup2(open_file("/dev/null", O_RDONLY).get(), STDIN_FILENO);
  dup2(open_file(log_path, O_WRONLY | O_CREAT | O_APPEND).get(), STDOUT_FILENO);
  dup2(STDOUT_FILENO, STDERR_FILENO);
  dup2(kept.get(), kept_number);
  close_range(kept_number + 1, ~0U, 0);
  return FileDescriptor(kept_number);
}

void supervise_lab(const Scenario& scenario, const std::filesystem::path& path, bool should_wait_for_sites,
                   const FileDescriptor& caller) {
  const FileDescriptor signals = open_termination_signals();
  StateDirectory directory(path);
  if (!directory.try_lock()) throw std::runtime_error("a lab is already running in " + path.string());
  directory.remove_lab_state();
  try {
    Supervisor supervisor(scenario, directory, signals);
    if (should_wait_for_sites) supervisor.wait_for_sites();
    // If the caller has been killed, nobody knows of this lab.
    if (send_control_message(caller, {{"error", ""}})) supervisor.serve_requests();
  } catch (...) {
    directory.remove_lab_state();
    throw;
  }
  directory.remove_lab_state();
}

// The body of the forked process.
[[noreturn]] void run_supervisor(const Scenario& scenario, const std::filesystem::path& path,
                                 bool should_wait_for_sites, const FileDescriptor& inherited_socket) {
  const FileDescriptor caller = detach_process(inherited_socket, path / "supervisor.log");
  try {
    supervise_lab(scenario, path, should_wait_for_sites, caller);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    send_control_message(caller, {{"error", error.what()}});
    _exit(1);
  }
  _exit(0);
}

// Returns false if a termination signal arrives before `socket` is readable.
bool wait_for_message(const FileDescriptor& socket, const FileDescriptor& signals) {
  bool has_signal = false;
  EventLoop loop;
  loop.add_descriptor(socket.get(), [] {});
  loop.add_descriptor(signals.get(), [&] { has_signal = true; });
  while (loop.run_once(no_deadline) == 0) {
  }
  return !has_signal;
}

}  // namespace

void start_lab(const Scenario& scenario, const std::filesystem::path& state_directory, bool should_wait_for_sites) {
  require_lab_privileges();
  std::filesystem::create_directories(state_directory);

  const FileDescriptor signals = open_termination_signals();
  std::array<int, 2> ends{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  const FileDescriptor socket(ends[0]);
  FileDescriptor supervisor_socket(ends[1]);
  const pid_t supervisor_id = check_system_call(fork(), "fork");
  if (supervisor_id == 0) run_supervisor(scenario, state_directory, should_wait_for_sites, supervisor_socket);
  supervisor_socket = {};

  if (!wait_for_message(socket, signals)) {
    kill(supervisor_id, SIGTERM);
    waitpid(supervisor_id, nullptr, 0);
    throw std::runtime_error("interrupted by a signal");
  }
  check_reply(receive_control_message(socket));
}

void apply_fault_file(const std::filesystem::path& fault_path, const std::filesystem::path& state_directory) {
  const FileDescriptor socket = StateDirectory(state_directory).connect_to_control_socket();
  send_control_message(socket, {{"path", std::filesystem::absolute(fault_path)},
                                {"origin_us", read_monotonic_clock().time_since_epoch().count()}});
  check_reply(receive_control_message(socket));
}

void stop_lab(const std::filesystem::path& state_directory) {
  StateDirectory directory(state_directory);
  if (!directory.try_lock()) {
    if (const std::optional<pid_t> supervisor_id = directory.read_supervisor_id()) kill(*supervisor_id, SIGTERM);
    directory.wait_for_lock();
  }
  directory.remove_lab_state();
}

}  // namespace stackbond::lab

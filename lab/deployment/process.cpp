#include "lab/deployment/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>

#include "lab/deployment/files.h"
#include "lab/deployment/network_namespace.h"
#include "net/files.h"

namespace stackbond::lab {
namespace {

std::string find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  const char* variable = getenv("PATH");
  const std::string search_path = fmt::format("{}:/usr/bin:/usr/sbin", variable != nullptr ? variable : "");
  const std::vector<std::string> directories = absl::StrSplit(search_path, ':', absl::SkipEmpty());
  for (const std::string& directory : directories) {
    std::string path = fmt::format("{}/{}", directory, name);
    if (access(path.c_str(), X_OK) == 0) return path;
  }
  throw std::runtime_error(fmt::format("the program {} is not installed", name));
}

// Changes the attributes of the calling thread that its child inherits.
void prepare_parent_thread(const ProcessOptions& options) {
  if (options.network_namespace != nullptr) {
    check_system_call(setns(options.network_namespace->get_descriptor(), CLONE_NEWNET), "setns");
  }
  if (options.cpu_set) {
    check_system_call(sched_setaffinity(0, sizeof(cpu_set_t), &*options.cpu_set), "sched_setaffinity");
  }
  if (options.timer_slack.count() > 0) prctl(PR_SET_TIMERSLACK, options.timer_slack.count());
  if (options.bind_mounts.empty()) return;
  check_system_call(unshare(CLONE_NEWNS), "unshare(CLONE_NEWNS)");
  check_system_call(mount("", "/", "", MS_REC | MS_SLAVE, nullptr), "mount(MS_SLAVE)");
  for (const auto& [source, target] : options.bind_mounts) {
    check_system_call(mount(source.c_str(), target.c_str(), "", MS_BIND, nullptr), "mount " + target.string());
  }
}

// Runs in the child of vfork(), so it makes only system calls.
[[noreturn]] void execute_program(const char* path, char* const* arguments, int input, int output, pid_t parent_id,
                                  volatile int& error_number) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_id) _exit(127);
  setpgid(0, 0);
  dup2(input, STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  execv(path, arguments);
  error_number = errno;
  _exit(127);
}

// fork() would copy the page tables of a load generator that has gigabytes resident, and stall its threads.
// posix_spawn() cannot set the parent-death signal.
pid_t spawn_child(const ProcessOptions& options) {
  const std::string path = find_program(options.arguments.at(0));
  std::vector<std::string> strings = options.arguments;
  std::vector<char*> arguments(strings.size() + 1);
  std::ranges::transform(strings, arguments.begin(), [](std::string& text) { return text.data(); });
  const FileDescriptor input = open_file(options.input_path, O_RDONLY);
  const FileDescriptor output = open_file(options.output_path, O_WRONLY | O_APPEND | O_CREAT);
  prepare_parent_thread(options);

  volatile int error_number = 0;
  const pid_t parent_id = getpid();
  const pid_t id = vfork();
  if (id == 0) execute_program(path.c_str(), arguments.data(), input.get(), output.get(), parent_id, error_number);
  check_system_call(id, "vfork");
  if (error_number == 0) return id;
  waitpid(id, nullptr, 0);
  throw std::system_error(error_number, std::generic_category(), "cannot execute " + path);
}

double convert_timeval(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) * 1e-6;
}

}  // namespace

Process::Process(const ProcessOptions& options) {
  std::packaged_task<void()> spawn([&] { id_ = spawn_child(options); });
  std::future<void> spawn_result = spawn.get_future();
  parent_thread_ = std::jthread([this, task = std::move(spawn)]() mutable {
    task();
    if (id_ != 0) follow_state_changes();
  });
  spawn_result.get();
}

Process::~Process() {
  send_signal(SIGKILL);
  parent_thread_.join();
}

// Reaps only under the lock, so that no other thread can use an identifier that the kernel has released.
void Process::follow_state_changes() {
  while (true) {
    siginfo_t information{};
    waitid(P_PID, static_cast<id_t>(id_), &information, WEXITED | WSTOPPED | WCONTINUED | WNOWAIT);
    const std::scoped_lock lock(mutex_);
    int status = 0;
    rusage usage{};
    const pid_t result = wait4(id_, &status, WNOHANG | WUNTRACED | WCONTINUED, &usage);
    if (result == 0) continue;
    is_stopped_ = WIFSTOPPED(status);
    if (is_stopped_ || WIFCONTINUED(status)) continue;
    exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    final_cpu_seconds_ = convert_timeval(usage.ru_utime) + convert_timeval(usage.ru_stime);
    exit_condition_.notify_all();
    return;
  }
}

void Process::send_signal(int signal_number) {
  const std::scoped_lock lock(mutex_);
  if (!exit_status_) kill(id_, signal_number);
}

int Process::wait_for_exit() {
  std::unique_lock lock(mutex_);
  while (!exit_status_) exit_condition_.wait(lock);
  return *exit_status_;
}

std::optional<int> Process::get_exit_status() const {
  const std::scoped_lock lock(mutex_);
  return exit_status_;
}

bool Process::is_running() const {
  const std::scoped_lock lock(mutex_);
  return !exit_status_ && !is_stopped_;
}

double Process::get_cpu_seconds() const {
  const std::scoped_lock lock(mutex_);
  clockid_t clock{};
  timespec time{};
  if (exit_status_ || clock_getcpuclockid(id_, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return final_cpu_seconds_;
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// The ru_maxrss of wait4() is not used, because it includes the resident size of the parent at the time of the spawn.
size_t Process::get_peak_memory_bytes() const {
  const std::scoped_lock lock(mutex_);
  if (exit_status_) return 0;
  std::ifstream status(fmt::format("/proc/{}/status", id_));
  size_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes * 1024;
}

CommandResult run_command(std::vector<std::string> arguments, const NetworkNamespace* network_namespace,
                          const std::string& input) {
  const FileDescriptor input_file(check_system_call(memfd_create("input", MFD_CLOEXEC), "memfd_create"));
  const FileDescriptor output_file(check_system_call(memfd_create("output", MFD_CLOEXEC), "memfd_create"));
  write_text_file(get_descriptor_path(input_file), input);
  Process process({.arguments = std::move(arguments),
                   .network_namespace = network_namespace,
                   .input_path = get_descriptor_path(input_file),
                   .output_path = get_descriptor_path(output_file)});
  const int exit_status = process.wait_for_exit();
  return {exit_status, read_whole_file(get_descriptor_path(output_file))};
}

std::string run_checked_command(const std::vector<std::string>& arguments, const NetworkNamespace* network_namespace,
                                const std::string& input) {
  CommandResult result = run_command(arguments, network_namespace, input);
  if (result.exit_status != 0) {
    throw std::runtime_error(fmt::format("`{}` ended with status {}: {}{}", fmt::join(arguments, " "),
                                         result.exit_status, result.output, input));
  }
  return std::move(result.output);
}

std::filesystem::path get_sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace stackbond::lab

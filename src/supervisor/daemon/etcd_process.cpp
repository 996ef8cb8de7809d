#include "supervisor/daemon/etcd_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>
#include <vector>

#include "ledger/etcd/member_ports.h"
#include "ledger/etcd/member_tuning.h"
#include "net/file_descriptor.h"

namespace stackbond::supervisor {
namespace {

constexpr Duration stop_timeout = 2s;
// A trial run must create its log within the first time, and keep running for the second.
constexpr Duration trial_start_timeout = 10s;
constexpr Duration trial_run_time = 1s;
constexpr Duration exit_poll_interval = 5ms;
// The exit status of a child that could not execute `etcd_program`.
constexpr int exec_failure_status = 127;
// It dropped the prefix "experimental-" from its flags, and the next release refuses that prefix.
constexpr uint32_t release_with_renamed_flags = 306;

std::string format_all_members(const std::vector<std::string>& endpoints) {
  std::vector<std::string> entries;
  for (const std::string& endpoint : endpoints)
    entries.push_back(endpoint + "=" + get_member_url(endpoint, Port::peer));
  return fmt::format("{}", fmt::join(entries, ","));
}

std::vector<std::string> make_arguments(const SupervisorConfig& config, const std::filesystem::path& etcd_directory,
                                        const Cluster& cluster, const EtcdMembership& membership, Port client_port,
                                        uint32_t release) {
  const std::string client_url = get_member_url(config.endpoint, client_port);
  const std::string peer_url = get_member_url(config.endpoint, Port::peer);
  // Port 0 selects an unused one.
  const std::string peer_listen_url =
      membership.is_isolated ? peer_url.substr(0, peer_url.rfind(':')) + ":0" : peer_url;
  std::vector<std::string> arguments{
      config.etcd_program, "--name=" + config.endpoint, "--data-dir=" + etcd_directory.string(),
      "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_listen_url, "--initial-advertise-peer-urls=" + peer_url,
      "--initial-cluster=" + membership.members.value_or(format_all_members(config.ledger.endpoints)),
      fmt::format("--initial-cluster-state={}", membership.is_cluster_running ? "existing" : "new"),
      // The cluster identifier derives from the token.
      fmt::format("--initial-cluster-token=stackbond-{}", cluster.generation()),
      // A host's connections may come from another address than the one in its certificate.
      fmt::format("--{}peer-skip-client-san-verification", release < release_with_renamed_flags ? "experimental-" : ""),
      // The check refuses a learner while any voter is down, although a learner does not change the quorum.
      "--strict-reconfig-check=false", "--log-level=warn"};
  arguments.insert(arguments.end(), etcd::member_flags.begin(), etcd::member_flags.end());
  if (membership.is_isolated) arguments.emplace_back("--force-new-cluster");
  for (const char* prefix : {"", "peer-"}) {
    arguments.insert(arguments.end(), {fmt::format("--{}client-cert-auth", prefix),
                                       fmt::format("--{}trusted-ca-file={}", prefix, config.ledger.ca_file.string()),
                                       fmt::format("--{}cert-file={}", prefix, config.ledger.certificate_file.string()),
                                       fmt::format("--{}key-file={}", prefix, config.ledger.key_file.string())});
  }
  return arguments;
}

// etcd would report to the supervisor's service manager, and would take further settings from ETCD_* variables.
std::vector<char*> make_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("NOTIFY_SOCKET=") && !text.starts_with("ETCD_")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

// The child calls only async-signal-safe functions, because gRPC has threads.
pid_t spawn_process(std::vector<std::string> arguments, int output_descriptor = STDOUT_FILENO) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  const std::vector<char*> environment = make_environment();
  const pid_t parent_id = getpid();
  const pid_t process_id = check_system_call(fork(), "cannot start etcd");
  if (process_id > 0) return process_id;
  // No member may vote without a supervisor that advances its disk version.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, etcd::member_timer_slack.count());
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  dup2(output_descriptor, STDOUT_FILENO);
  if (getppid() == parent_id) execvpe(pointers[0], pointers.data(), environment.data());
  _exit(exec_failure_status);
}

}  // namespace

uint32_t query_etcd_release(const SupervisorConfig& config) {
  const FileDescriptor output(check_system_call(memfd_create("etcd version", MFD_CLOEXEC), "cannot create a memfd"));
  int status = 0;
  waitpid(spawn_process({config.etcd_program, "--version"}, output.get()), &status, 0);
  if (WIFEXITED(status) && WEXITSTATUS(status) == exec_failure_status)
    throw std::runtime_error("cannot execute " + config.etcd_program);
  // The output begins with "etcd Version: 3.4.23".
  std::string text(64, '\0');
  check_system_call(pread(output.get(), text.data(), text.size(), 0), "cannot read etcd's version");
  const std::vector<std::string> fields = absl::StrSplit(text, absl::ByAnyChar(":."));
  uint32_t major = 0;
  uint32_t minor = 0;
  const bool is_valid = fields.size() > 2 && absl::SimpleAtoi(fields[1], &major) && absl::SimpleAtoi(fields[2], &minor);
  return is_valid ? 100 * major + minor : 0;
}

bool can_etcd_run(const SupervisorConfig& config, const std::filesystem::path& scratch_directory,
                  const Cluster& cluster) {
  std::filesystem::remove_all(scratch_directory);
  const absl::Cleanup removal = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(scratch_directory, ignored);
  };
  // The second member never exists, and it gives the trial a cluster identifier of its own.
  const std::string members =
      format_all_members({config.endpoint}) + ",absent=" + get_member_url(config.endpoint, Port::staging);
  EtcdProcess etcd(config, scratch_directory, cluster, {members},
                   cluster.phase() == OPEN ? Port::client : Port::staging);
  const TimePoint start_deadline = read_monotonic_clock() + trial_start_timeout;
  while (!exists(scratch_directory / "member" / "wal")) {
    if (etcd.poll_exit_status() || read_monotonic_clock() >= start_deadline) return false;
    std::this_thread::sleep_for(exit_poll_interval);
  }
  std::this_thread::sleep_for(trial_run_time);
  return !etcd.poll_exit_status();
}

EtcdProcess::EtcdProcess(const SupervisorConfig& config, const std::filesystem::path& etcd_directory,
                         const Cluster& cluster, const EtcdMembership& membership, Port client_port)
    : phase_(cluster.phase()),
      client_port_(client_port),
      release_(query_etcd_release(config)),
      process_id_(spawn_process(make_arguments(config, etcd_directory, cluster, membership, client_port, release_))) {}

EtcdProcess::~EtcdProcess() {
  if (exit_status_) return;
  // A cluster that is not open has no clients that a handover would help.
  kill(process_id_, phase_ == OPEN ? SIGTERM : SIGKILL);
  const TimePoint deadline = read_monotonic_clock() + stop_timeout;
  while (!poll_exit_status()) {
    if (read_monotonic_clock() >= deadline) kill(process_id_, SIGKILL);
    std::this_thread::sleep_for(exit_poll_interval);
  }
}

std::optional<int> EtcdProcess::poll_exit_status() {
  int status = 0;
  if (!exit_status_ && waitpid(process_id_, &status, WNOHANG) != 0) {
    exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : signal_status_base + WTERMSIG(status);
  }
  return exit_status_;
}

}  // namespace stackbond::supervisor

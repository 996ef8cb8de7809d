#include "tests/etcd/cluster/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "base/check.h"
#include "base/time.h"
#include "ledger/etcd/member_tuning.h"

namespace stackbond {
namespace {

std::string get_socket_address(size_t index) {
  const auto process_id = static_cast<uint32_t>(getpid());
  return fmt::format("127.{}.{}.{}:{}", 128 + (process_id >> 16), process_id >> 8 & 0xff, process_id & 0xff,
                     23790 + index);
}

std::string get_peer_url(size_t index) { return "http://" + get_socket_address(100 + index); }

pid_t spawn_process(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  const pid_t process_id = fork();
  STACKBOND_CHECK(process_id >= 0);
  if (process_id > 0) return process_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const int log_descriptor = open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  execvp(pointers[0], pointers.data());
  _exit(127);
}

}  // namespace

CommandResult run_shell_command(const std::string& command) {
  FILE* pipe = popen(command.c_str(), "re");
  STACKBOND_CHECK(pipe != nullptr);
  CommandResult result;
  for (int character = 0; (character = fgetc(pipe)) != EOF;) result.output.push_back(static_cast<char>(character));
  const int status = pclose(pipe);
  result.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  return result;
}

LocalCluster::LocalCluster(size_t member_count, bool uses_tls) : process_ids_(member_count) {
  std::string directory = std::filesystem::temp_directory_path() / "stackbond-etcd-XXXXXX";
  STACKBOND_CHECK(mkdtemp(directory.data()) != nullptr);
  directory_ = directory;
  for (size_t index = 0; index < member_count; ++index) options_.endpoints.push_back(get_socket_address(index));
  try {
    if (uses_tls) create_certificate();
    for (size_t index = 0; index < member_count; ++index) start_member(index);
    std::ignore = find_leader();
  } catch (...) {
    stop_cluster();
    throw;
  }
}

LocalCluster::~LocalCluster() { stop_cluster(); }

EtcdOptions LocalCluster::get_member_options(size_t index) const {
  EtcdOptions options = options_;
  options.endpoints = {options_.endpoints[index]};
  return options;
}

size_t LocalCluster::find_leader() const {
  for (const TimePoint deadline = read_monotonic_clock() + 30s; read_monotonic_clock() < deadline;) {
    for (size_t index = 0; index < process_ids_.size(); ++index) {
      if (process_ids_[index] == 0) continue;
      const CommandResult result = run_etcdctl(index, "--command-timeout=500ms --write-out=json endpoint status");
      if (result.exit_status != 0) continue;
      const nlohmann::json status = nlohmann::json::parse(result.output)[0]["Status"];
      if (status.value("leader", uint64_t{0}) == status["header"]["member_id"].get<uint64_t>()) return index;
    }
    std::this_thread::sleep_for(20ms);
  }
  throw std::runtime_error("etcd elected no leader; the packages etcd-server and etcd-client must be installed");
}

void LocalCluster::start_member(size_t index) {
  std::vector<std::string> members;
  for (size_t other = 0; other < process_ids_.size(); ++other)
    members.push_back(fmt::format("{}={}", other, get_peer_url(other)));
  std::vector<std::string> arguments{"etcd",
                                     fmt::format("--name={}", index),
                                     fmt::format("--data-dir={}/{}", directory_.string(), index),
                                     "--listen-client-urls=" + get_client_url(index),
                                     "--advertise-client-urls=" + get_client_url(index),
                                     "--listen-peer-urls=" + get_peer_url(index),
                                     "--initial-advertise-peer-urls=" + get_peer_url(index),
                                     fmt::format("--initial-cluster={}", fmt::join(members, ","))};
  arguments.insert(arguments.end(), etcd::member_flags.begin(), etcd::member_flags.end());
  if (!options_.ca_file.empty()) {
    arguments.insert(arguments.end(),
                     {"--client-cert-auth", "--trusted-ca-file=" + options_.ca_file.string(),
                      "--cert-file=" + options_.certificate_file.string(), "--key-file=" + options_.key_file.string()});
  }
  process_ids_[index] = spawn_process(std::move(arguments), directory_ / fmt::format("{}.log", index));
}

void LocalCluster::kill_member(size_t index) {
  if (process_ids_[index] == 0) return;
  kill(process_ids_[index], SIGKILL);
  waitpid(std::exchange(process_ids_[index], 0), nullptr, 0);
}

void LocalCluster::pause_member(size_t index) {
  STACKBOND_CHECK(process_ids_[index] != 0);
  kill(process_ids_[index], SIGSTOP);
  waitpid(process_ids_[index], nullptr, WUNTRACED);
}

void LocalCluster::resume_member(size_t index) {
  STACKBOND_CHECK(process_ids_[index] != 0);
  kill(process_ids_[index], SIGCONT);
}

void LocalCluster::block_disk(size_t index) {
  tracer_ids_.push_back(
      spawn_process({"strace", "--follow-forks", "--trace=fsync,fdatasync", "--signal=none",
                     "--inject=fsync,fdatasync:delay_enter=60s", fmt::format("--attach={}", process_ids_[index])},
                    directory_ / "strace.log"));
  const CommandResult result = run_shell_command(
      fmt::format("timeout 30 sh -c 'while grep -q TracerPid:.0 /proc/{}/task/*/status; do sleep 0.01; done'",
                  process_ids_[index]));
  if (result.exit_status != 0) throw std::runtime_error("strace did not attach to etcd; it must be installed");
}

CommandResult LocalCluster::run_etcdctl(size_t index, const std::string& arguments) const {
  const std::string tls_flags = options_.ca_file.empty()
                                    ? ""
                                    : fmt::format("--cacert='{0}' --cert='{0}' --key='{1}'", options_.ca_file.string(),
                                                  options_.key_file.string());
  return run_shell_command(
      fmt::format("etcdctl --endpoints={} {} {} 2>/dev/null", get_client_url(index), tls_flags, arguments));
}

// One self-signed certificate is the authority, the server's identity and the client's.
void LocalCluster::create_certificate() {
  options_.ca_file = options_.certificate_file = directory_ / "certificate.pem";
  options_.key_file = directory_ / "key.pem";
  const std::string host = get_socket_address(0);
  const CommandResult result = run_shell_command(
      fmt::format("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=test "
                  "-addext subjectAltName=IP:{} -out '{}' -keyout '{}' 2>&1",
                  host.substr(0, host.find(':')), options_.ca_file.string(), options_.key_file.string()));
  if (result.exit_status != 0) throw std::runtime_error("openssl failed: " + result.output);
}

std::string LocalCluster::get_client_url(size_t index) const {
  return (options_.ca_file.empty() ? "http://" : "https://") + options_.endpoints[index];
}

void LocalCluster::stop_cluster() {
  for (const pid_t tracer_id : tracer_ids_) {
    kill(tracer_id, SIGKILL);
    waitpid(tracer_id, nullptr, 0);
  }
  for (size_t index = 0; index < process_ids_.size(); ++index) kill_member(index);
  std::filesystem::remove_all(directory_);
}

}  // namespace stackbond

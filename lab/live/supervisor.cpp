#include "lab/live/supervisor.h"

#include <fmt/ranges.h>
#include <sys/socket.h>

namespace stackbond::lab {
namespace {

constexpr Duration poll_interval = 5ms;
constexpr Duration join_timeout = 20s;
// A site has joined with its first channel. `up` waits this much longer for the slower ones.
constexpr Duration channel_timeout = 3s;

}  // namespace

bool send_control_message(const FileDescriptor& socket, const nlohmann::json& message) {
  const std::string text = message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL) >= 0;
}

std::optional<nlohmann::json> receive_control_message(const FileDescriptor& socket) {
  std::string text(1 << 16, '\0');
  const ssize_t size = recv(socket.get(), text.data(), text.size(), 0);
  if (size <= 0) return std::nullopt;
  return nlohmann::json::parse(text.begin(), text.begin() + size);
}

Supervisor::Supervisor(const Scenario& scenario, StateDirectory& directory, const FileDescriptor& signals)
    : lab_(scenario, directory.get_path(), directory.register_supervisor()),
      listener_(directory.listen_on_control_socket()) {
  loop_.add_descriptor(signals.get(), [this] { is_stopping_ = true; });
  loop_.add_descriptor(listener_.get(), [this] { accept_fault_call(); });
}

void Supervisor::wait_for_sites() {
  TimePoint deadline = read_monotonic_clock() + join_timeout;
  for (auto names = lab_.list_unjoined_sites(); !names.empty(); names = lab_.list_unjoined_sites()) {
    if (is_stopping_) throw std::runtime_error("interrupted by a signal");
    if (read_monotonic_clock() > deadline) {
      const std::filesystem::path log_path = lab_.get_deployment().get_directory() / (names.front() + ".log");
      throw std::runtime_error(fmt::format("{} did not join within {} s. {} ends:\n{}", fmt::join(names, ", "),
                                           to_seconds(join_timeout), log_path.string(), read_log_tail(log_path)));
    }
    run_iteration();
  }
  deadline = read_monotonic_clock() + channel_timeout;
  while (!is_stopping_ && read_monotonic_clock() < deadline && !lab_.are_all_channels_up()) {
    std::this_thread::sleep_for(50ms);
    run_iteration();
  }
}

void Supervisor::serve_requests() {
  while (!is_stopping_) run_iteration();
}

void Supervisor::run_iteration() {
  loop_.run_once(read_monotonic_clock() + poll_interval);
  const TimePoint now = read_monotonic_clock();
  lab_.poll(now);
  calls_.remove_if([&](const FaultCall& call) { return answer_if_complete(call, now); });
}

void Supervisor::accept_fault_call() {
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  try {
    const std::optional<nlohmann::json> request = receive_control_message(socket);
    if (!request) return;
    const size_t failure_count = lab_.get_deployment().get_fault_failures().size();
    const TimePoint origin{Duration(request->at("origin_us").get<int64_t>())};
    const TimePoint end_time = lab_.schedule_faults(request->at("path").get<std::string>(), origin);
    calls_.push_back({std::exchange(socket, {}), end_time, failure_count});
  } catch (const std::exception& error) {
    send_control_message(socket, {{"error", error.what()}});
  }
}

bool Supervisor::answer_if_complete(const FaultCall& call, TimePoint now) {
  const Deployment& deployment = lab_.get_deployment();
  if (now < call.end_time || deployment.has_pending_faults(call.end_time)) return false;
  // The caller expects the identifiers of restarted processes in topology.json.
  lab_.poll(now);
  const std::vector<std::string> failures = deployment.get_fault_failures();
  const auto new_failures = std::span(failures).subspan(call.earlier_failure_count);
  send_control_message(call.socket, {{"error", fmt::to_string(fmt::join(new_failures, "\n"))}});
  return true;
}

}  // namespace stackbond::lab

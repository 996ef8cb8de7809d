#include "lab/deployment/service.h"

#include <fmt/format.h>

#include <csignal>

#include "lab/deployment/files.h"

namespace stackbond::lab {

Service::Service(std::string name, ProcessOptions options) : name_(std::move(name)), options_(std::move(options)) {}

void Service::set_run_state(RunState state) {
  const std::scoped_lock lock(mutex_);
  if (state == state_) return;
  if (state_ == RunState::killed) start_process_locked();
  if (state == RunState::killed) {
    earlier_failure_ = find_failure_locked();
    earlier_peak_memory_bytes_ = std::max(earlier_peak_memory_bytes_, process_->get_peak_memory_bytes());
    process_->send_signal(SIGKILL);
    is_shutting_down_ = false;
  } else {
    process_->send_signal(state == RunState::paused ? SIGSTOP : SIGCONT);
  }
  state_ = state;
}

void Service::start_process_locked() {
  if (process_) process_->wait_for_exit();
  auto successor = std::make_unique<Process>(options_);
  if (process_) earlier_cpu_seconds_ += process_->get_cpu_seconds();
  process_ = std::move(successor);
}

void Service::start_shutdown() {
  const std::scoped_lock lock(mutex_);
  if (state_ == RunState::killed) return;
  earlier_failure_ = find_failure_locked();
  earlier_peak_memory_bytes_ = std::max(earlier_peak_memory_bytes_, process_->get_peak_memory_bytes());
  is_shutting_down_ = true;
  process_->send_signal(SIGTERM);
}

bool Service::restart_after_shutdown() {
  const std::scoped_lock lock(mutex_);
  if (!is_shutting_down_) return true;
  if (state_ != RunState::running || !process_->get_exit_status()) return false;
  earlier_failure_ = find_failure_locked();
  is_shutting_down_ = false;
  start_process_locked();
  return true;
}

bool Service::is_shutting_down() const {
  const std::scoped_lock lock(mutex_);
  return is_shutting_down_;
}

bool Service::is_running() const {
  const std::scoped_lock lock(mutex_);
  return state_ == RunState::running && process_->is_running();
}

pid_t Service::get_process_id() const {
  const std::scoped_lock lock(mutex_);
  return process_ ? process_->get_id() : 0;
}

double Service::get_cpu_seconds() const {
  const std::scoped_lock lock(mutex_);
  return earlier_cpu_seconds_ + (process_ ? process_->get_cpu_seconds() : 0);
}

size_t Service::get_peak_memory_bytes() const {
  const std::scoped_lock lock(mutex_);
  return std::max(earlier_peak_memory_bytes_, process_ ? process_->get_peak_memory_bytes() : 0);
}

std::optional<std::string> Service::find_failure() const {
  const std::scoped_lock lock(mutex_);
  return find_failure_locked();
}

std::optional<std::string> Service::find_failure_locked() const {
  if (earlier_failure_ || state_ == RunState::killed) return earlier_failure_;
  const std::optional<int> exit_status = process_->get_exit_status();
  if (!exit_status || (is_shutting_down_ && *exit_status == 0)) return std::nullopt;
  return fmt::format("{} ended unexpectedly with status {}. Its log ends:\n{}", name_, *exit_status,
                     read_log_tail(options_.output_path));
}

}  // namespace stackbond::lab

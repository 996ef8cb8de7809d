#include "server/drain_controller.h"

#include <spdlog/spdlog.h>

#include "base/timing.h"

namespace stackbond {
namespace {

constexpr Duration poll_interval = 20ms;
// Longer than one move can take. Without a quorum, a longer wait would only delay the shutdown.
constexpr Duration move_progress_timeout = 5s;
// The router is assumed to have withdrawn this server after the first time. Channels that still arrive after the second
// one are not steered by a route, and leave only when this server is gone.
constexpr Duration min_withdrawal_time = 1500ms;
constexpr Duration max_withdrawal_time = 5s;
constexpr Duration ingress_silence_time = 300ms;
// A takeover ends within this time.
constexpr Duration max_holder_absence = timing::stall_timeout;
constexpr Duration leave_timeout = 1s;
// Until its peers have seen that it has left, this server passes on the requests that they send to it as a coordinator.
constexpr Duration linger_time = 100ms;

}  // namespace

void DrainController::start_shutdown(Duration timeout) {
  if (state_ > State::draining) return;
  if (state_ == State::running) last_move_time_ = context_.now;
  state_ = State::draining;
  deadline_ = std::min(deadline_, context_.now + timeout);
}

void DrainController::observe_thread_load(const ThreadLoad& load, bool has_available_peers) {
  const auto list_available_ids = [&] {
    if (!has_available_peers) return std::set<uint32_t>{to_underlying(context_.self_id)};
    std::set<uint32_t> ids;
    for (const ServerId id : directory_.get_active_ids()) {
      if (!directory_.is_drained(id) && (directory_.find_member(id)->seed || id == context_.self_id))
        ids.insert(to_underlying(id));
    }
    return ids;
  };
  slow_host_guard_.update(load, list_available_ids, context_.now);
}

TimePoint DrainController::poll(const Load& load, const DrainOutlook& outlook) {
  const TimePoint now = context_.now;
  observe_load(load);
  if (state_ == State::draining && (now >= deadline_ || is_ready_to_leave(outlook))) {
    spdlog::log(load.bundle_count > 0 ? spdlog::level::warn : spdlog::level::info,
                "leaving the group: remaining_bundles={}", load.bundle_count);
    membership_.leave_group();
    state_ = State::leaving;
    deadline_ = now + leave_timeout;
  }
  if (state_ == State::leaving && !membership_.is_member()) deadline_ = std::min(deadline_, now + linger_time);
  if (state_ == State::leaving && now >= deadline_) state_ = State::finished;
  return is_shutting_down() ? now + poll_interval : no_deadline;
}

void DrainController::observe_load(const Load& load) {
  if (is_draining() != (drain_start_time_ != no_deadline)) {
    spdlog::info("{}: bundles={}", is_draining() ? "draining" : "no longer draining", load.bundle_count);
    drain_start_time_ = is_draining() ? context_.now : no_deadline;
  }
  if (load.bundle_count < load_.bundle_count) last_move_time_ = context_.now;
  if (load.ingress_datagram_count != load_.ingress_datagram_count) last_ingress_time_ = context_.now;
  if (load.reachable_shard_count > 0) last_holder_time_ = context_.now;
  load_ = load;
}

bool DrainController::is_ready_to_leave(const DrainOutlook& outlook) const {
  const TimePoint now = context_.now;
  const auto is_peer = [&](ServerId server_id) { return server_id != context_.self_id; };
  if (!membership_.is_member() || std::ranges::none_of(directory_.get_active_ids(), is_peer)) return true;
  if (!outlook.has_running_peer || (!outlook.has_holder && now - last_holder_time_ >= max_holder_absence)) return true;
  const Duration drain_time = now - drain_start_time_;
  const bool are_channels_gone =
      drain_time >= max_withdrawal_time || (now - last_ingress_time_ >= ingress_silence_time &&
                                            (load_.channel_count == 0 || drain_time >= min_withdrawal_time));
  return are_channels_gone &&
         (load_.bundle_count == 0 || !outlook.has_free_slot || now - last_move_time_ >= move_progress_timeout);
}

}  // namespace stackbond

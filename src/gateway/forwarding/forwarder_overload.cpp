// The part of Forwarder that bounds the upstream work of each poll, and applies the fair shares of this thread and of
// the owners. Credits, heartbeats and load reports pass the records that wait.

#include "gateway/forwarding/forwarder.h"

namespace stackbond {
namespace {

constexpr size_t messages_per_replay_turn = 32;
// A takeover or a handover is followed by a backlog, which ends by itself.
constexpr Duration catch_up_duration = timing::resume_limit / 2;
// Every bundle has unused share when a limit starts. Together, their bursts would lengthen the queue by this much.
constexpr Duration initial_burst_duration = 8ms;

}  // namespace

void Forwarder::defer_message(Shard& shard, GatewayTrunk& trunk, Bytes message) {
  deferred_bytes_ += message.size();
  shard.deferred_messages.push_back({&trunk, std::move(message), now_});
}

bool Forwarder::can_replay_message(const Shard& shard) const {
  if (shard.deferred_messages.empty()) return false;
  const uint8_t type = shard.deferred_messages.front().message[0];
  return is_within_budget(shard, type == trunk::OwnerRecords::get_type<trunk::UpstreamPacket>());
}

void Forwarder::replay_deferred_messages() {
  upstream_delay_ = {};
  // The packets that have overtaken the deferred ones must not starve them.
  if (has_backlog_) write_budget_ = budget_.get_upstream_count();
  while (deferred_bytes_ > 0) {
    Shard* oldest = nullptr;
    const auto get_time = [](const Shard& shard) { return shard.deferred_messages.front().arrival_time; };
    for (Shard& shard : shards_) {
      if (can_replay_message(shard) && (oldest == nullptr || get_time(shard) < get_time(*oldest))) oldest = &shard;
    }
    if (oldest == nullptr) break;
    upstream_delay_ = std::max(upstream_delay_, now_ - get_time(*oldest));
    replayed_shard_ = oldest;
    for (size_t count = 0; count < messages_per_replay_turn && can_replay_message(*oldest); ++count) {
      const DeferredMessage deferred = std::move(oldest->deferred_messages.front());
      oldest->deferred_messages.pop_front();
      deferred_bytes_ -= deferred.message.size();
      if (const auto signal = trunk::parse_signal(deferred.message)) {
        dispatch_signal(*deferred.trunk, *signal);
      } else {
        dispatch_records(*deferred.trunk, deferred.message);
      }
    }
    replayed_shard_ = nullptr;
  }
  has_backlog_ = std::exchange(write_budget_, budget_.get_upstream_count()) == 0 && deferred_bytes_ > 0;
}

void Forwarder::apply_load_report(GatewayTrunk& trunk, const trunk::LoadReport& report) {
  if (std::exchange(trunk.down_packet_rate, report.packet_rate) == report.packet_rate) return;
  for (const auto& [bundle_id, bundle] : trunk.bundles) core_port_.set_owner_share(bundle_id, report.packet_rate);
}

void Forwarder::update_fair_share(Duration busy_time, size_t core_backlog_size, TimePoint now) {
  const bool is_catching_up = !overload_.is_limiting() && std::ranges::any_of(shards_, [&](const Shard& shard) {
    return now < shard.open_time + catch_up_duration;
  });
  // The upstream packets have waited in their sockets for the previous iteration.
  const OverloadController::QueueDelays delays{now - std::min(std::exchange(core_arrival_time_, no_deadline), now),
                                               upstream_delay_ + busy_time, core_backlog_size + deferred_bytes_};
  budget_.finish_iteration(busy_time);
  overload_.add_busy_time(busy_time);
  overload_.update_share(is_catching_up ? OverloadController::QueueDelays() : delays, now);
  const bool is_starting = now < overload_.get_limit_start_time() + CorePort::share_burst_duration;
  const std::pair share(overload_.get_share().down_packet_rate,
                        is_starting ? initial_burst_duration : CorePort::share_burst_duration);
  if (std::exchange(thread_share_, share) != share) core_port_.set_thread_share(share.first, share.second);
}

}  // namespace stackbond

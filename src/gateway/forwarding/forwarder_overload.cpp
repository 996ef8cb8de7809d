// The part of Forwarder that bounds the replayed messages of each poll, and applies the fair shares of this thread and
// of the owners. Credits, heartbeats and load reports pass the records that wait.

#include "gateway/forwarding/forwarder.h"

namespace stackbond {
namespace {

constexpr size_t messages_per_replay_turn = 32;
// Most of them only move to a RecordBacklog, which takes about a millisecond in all.
constexpr size_t max_replay_turn_count = 128;
// Linux's default queue has 1,000 packets. Written at once, a larger backlog would overflow it.
constexpr size_t min_paced_message_count = 256;
// A bundle may exceed its share by this many late packets.
constexpr int late_burst_packet_count = 4;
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
  return can_handle_message(shard, type == trunk::OwnerRecords::get_type<trunk::UpstreamPacket>());
}

void Forwarder::replay_deferred_messages() {
  size_t turn_count = 0;
  for (; deferred_bytes_ > 0 && turn_count < max_replay_turn_count; ++turn_count) {
    Shard* oldest = nullptr;
    const auto get_time = [](const Shard& shard) { return shard.deferred_messages.front().arrival_time; };
    for (Shard& shard : shards_) {
      if (can_replay_message(shard) && (oldest == nullptr || get_time(shard) < get_time(*oldest))) oldest = &shard;
    }
    if (oldest == nullptr) break;
    if (oldest->deferred_messages.size() >= min_paced_message_count &&
        now_ < path_.get_local_return_time() + timing::resume_limit) {
      pacing_end_time_ = now_ + timing::resume_limit;
      direct_write_budget_ = 0;
    }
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
  has_replay_backlog_ = turn_count == max_replay_turn_count;
}

// The calls behind a late packet must not wait for the excess, so the share applies again, and falls with the delay.
bool Forwarder::try_admit_late_packet(FencedBundle& bundle, ByteView packet, TimePoint arrival_time) {
  const Duration interval =
      Duration(1s) * (now_ - arrival_time).count() / (max_core_delay.count() * thread_share_.first);
  if (bundle.share_time <= arrival_time) {
    bundle.share_time = std::max(bundle.share_time, arrival_time - late_burst_packet_count * interval) + interval;
    return true;
  }
  return packet.size() <= max_voice_packet_size && is_voice_packet(identify_flow(packet), packet.size()) &&
         DownstreamSender::try_charge_priority(bundle, packet.size(), now_);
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
                                               busy_time, core_backlog_size,
                                               has_write_backlog_ ? backlogs_.get_record_count() : 0};
  budget_.finish_iteration(busy_time);
  overload_.add_busy_time(busy_time);
  overload_.update_share(is_catching_up ? OverloadController::QueueDelays() : delays, now);
  const bool is_starting = now < overload_.get_limit_start_time() + CorePort::share_burst_duration;
  const std::pair share(overload_.get_share().down_packet_rate,
                        is_starting ? initial_burst_duration : CorePort::share_burst_duration);
  if (std::exchange(thread_share_, share) != share) core_port_.set_thread_share(share.first, share.second);
}

}  // namespace stackbond

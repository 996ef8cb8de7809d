// The part of OwnedBundle that ends a term without loss, and starts the next one without a round trip to the site.

#include "server/owned_bundle.h"

namespace stackbond {
namespace {

// Covers one repair over a geostationary channel.
constexpr Duration flush_timeout = 2s;
// The second attempt ends before a stopping server gives up its drain.
constexpr Duration repeated_flush_timeout = 1s;
// The link's queue keeps a silent site's packets for this long.
constexpr Duration max_lossless_outage = 4s;
// A new term discards what is in flight on slow channels, so it must last for several of their round trips. No bundle
// can use up the margin of max_term_datagram_count in this time.
constexpr Duration min_term_duration = 3s;

}  // namespace

void OwnedBundle::handle_command(const MoveBundle& command, TimePoint now) {
  if (!link_) return;
  is_moving_ = !command.is_cancelled;
  if (is_moving_ && handover_state_ == HandoverState::none) start_handover(now);
  // In an earlier state, poll_handover() ends the hold with a new term.
  if (!is_moving_ && handover_state_ == HandoverState::flushed) release_hold();
}

void OwnedBundle::release_hold() {
  trunk_.send_record(trunk::Hold{get_id(), get_epoch(), /*is_held=*/false});
  handover_state_ = HandoverState::none;
}

// Only this term can repair the packets in flight. The control thread gets no report, and repeats the move.
bool OwnedBundle::should_postpone_move(TimePoint now) const {
  return is_moving_ && !link_->is_flushed() && !has_postponed_move_ &&
         now < link_->get_last_receive_time() + max_lossless_outage;
}

void OwnedBundle::start_handover(TimePoint now) {
  handover_state_ = HandoverState::holding;
  flush_deadline_ = now + (has_postponed_move_ ? repeated_flush_timeout : flush_timeout);
  trunk_.send_record(trunk::Hold{get_id(), get_epoch(), /*is_held=*/true});
}

void OwnedBundle::handle_record(const trunk::Hold& record, TimePoint /*now*/) {
  if (handover_state_ == HandoverState::returning) handover_state_ = HandoverState::flushing;
  if (handover_state_ != HandoverState::holding) return;
  // The next term bills the returned packets if it sends them. A site that has caused this one's end could avoid that.
  if (link_->has_expired_data()) abandoned_bytes_ += link_->get_preloaded_bytes();
  returned_enqueue_times_.clear();
  link_->start_flush([this](ByteView packet, TimePoint enqueue_time) {
    returned_enqueue_times_.push_back(enqueue_time);
    ++term_row_.owner.returned_count;
    awaits_returned_packets_ = true;
    trunk_.send_record(trunk::DownstreamPacket{get_id(), get_epoch(), packet});
  });
  std::ranges::reverse(returned_enqueue_times_);
  send_checkpoint();
  // The next owner's claim takes another trunk, so it must wait until the gateway has answered this record.
  trunk_.send_record(record);
  handover_state_ = HandoverState::returning;
}

TimePoint OwnedBundle::poll_handover(TimePoint now) {
  if (handover_state_ == HandoverState::none) {
    if (now < term_start_time_ + min_term_duration) return term_start_time_ + min_term_duration;
    start_handover(now);
  }
  if (handover_state_ != HandoverState::flushing) return no_deadline;
  if (!link_->is_flushed() && now < flush_deadline_) return flush_deadline_;
  if (should_postpone_move(now)) {
    is_moving_ = false;
    has_postponed_move_ = true;
    release_hold();
  } else if (is_moving_) {
    handover_state_ = HandoverState::flushed;
    environment_.post_event(BundleFlushed{get_id(), get_epoch(), export_handover()});
  } else {
    std::vector<TimePoint> enqueue_times = std::move(returned_enqueue_times_);
    handle_trunk_disconnected();
    returned_enqueue_times_ = std::move(enqueue_times);
    send_claim();
  }
  return no_deadline;
}

TimePoint OwnedBundle::regain_packet(TimePoint now) {
  OwnerCounts& counts = term_row_.owner;
  if (counts.regained_count < counts.returned_count) ++counts.regained_count;
  awaits_returned_packets_ = counts.regained_count < counts.returned_count || returned_enqueue_times_.size() > 1;
  if (returned_enqueue_times_.empty()) return now;
  const TimePoint enqueue_time = returned_enqueue_times_.back();
  returned_enqueue_times_.pop_back();
  return enqueue_time;
}

Bytes OwnedBundle::export_handover() const {
  const Bytes link_settings = link_->export_settings();
  return encode_to_bytes(Handover{channels_, link_settings});
}

void OwnedBundle::import_handover(ByteView encoded_handover, ByteView announcement, TimePoint now) {
  const std::optional<Handover> handover = decode_from_bytes<Handover>(encoded_handover);
  if (!handover) return;
  link_->import_settings(handover->link_settings, now);
  for (ChannelIndex index = 0; index < max_channel_count; ++index) {
    const std::optional<ChannelPath>& channel = handover->channels[index];
    if (!channel) continue;
    set_channel_path(index, environment_.transport.select_path(channel->ingress_id, channel->path, channel->is_relayed),
                     now);
    // On every channel, so that no datagram of the term precedes it.
    copy_bytes(announcement, append_datagram(index, announcement.size()));
    link_->open_channel(index, now);
  }
}

}  // namespace stackbond

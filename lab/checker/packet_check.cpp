#include "lab/checker/packet_check.h"

#include <algorithm>

namespace stackbond::lab {
namespace {

// No packet may be skipped sooner than this after it received its sequence number. It is the documented value and not
// the service's constant, so that lowering that constant is a violation.
constexpr Duration min_skip_delay = 800ms;
// How long a loss may take to appear in the gateway's counters.
constexpr Duration counter_delay = 2s;
// In an owner's queue, and until the next checkpoint.
constexpr Duration max_queue_age = 3500ms;
// The samples cover the age of a replica. A delivery before the first sample of an interval excuses nothing.
constexpr Duration delivery_sample_interval = 50ms;
constexpr size_t max_delivery_sample_count = 16;

uint64_t compute_excess(uint64_t value, uint64_t limit) { return value > limit ? value - limit : 0; }

}  // namespace

void PacketMatcher::add_offer(const PacketOffered& event, const CheckContext& context) {
  missing_.add_packet(event.packet.id, {.offer_time = context.time, .digest = event.packet.digest, .flow = event.flow});
  next_id_ = event.packet.id + 1;
  byte_totals_.sent += event.packet.size;
  Counters<TrafficCounter>& traffic = context.findings.traffic[event.direction];
  ++traffic[TrafficCounter::offered_packets];
  if (context.time < context.plan.scenario.warmup) return;
  offered_bytes_ += event.packet.size;
  traffic[TrafficCounter::offered_bytes] += event.packet.size;
  if (event.flow == interactive_flow) ++traffic[TrafficCounter::offered_interactive_packets];
}

std::optional<MissingPacket> PacketMatcher::match_delivery(const PacketDelivered& event, const CheckContext& context) {
  const uint32_t id = event.packet.id;
  const std::string_view direction = get_name(event.direction);
  const MissingPacket* const match = missing_.find_packet(id);
  if (match == nullptr && id < next_id_) {
    context.report_violation(ViolationKind::duplicate, 1, "{} packet {} (sequence {}) was delivered or dropped before",
                             direction, id, event.sequence);
    return std::nullopt;
  }
  if (match == nullptr || match->digest != event.packet.digest) {
    context.report_violation(ViolationKind::corrupt_payload, 1, "{} packet {} ({} bytes) matches no offered packet",
                             direction, id, event.packet.size);
    return std::nullopt;
  }
  const MissingPacket packet = *match;
  missing_.remove_packet(id);
  ++delivered_count_;
  byte_totals_.received += event.packet.size;

  uint32_t& position = flow_positions_[packet.flow % flow_count];
  if (id < position) {
    context.report_violation(ViolationKind::sequence_order, 1, "{} packet {} of flow {} arrived after packet {}",
                             direction, id, packet.flow, position - 1);
  }
  position = std::max(position, id + 1);

  Counters<TrafficCounter>& traffic = context.findings.traffic[event.direction];
  ++traffic[TrafficCounter::delivered_packets];
  if (packet.offer_time >= context.plan.scenario.warmup) {
    delivered_bytes_ += event.packet.size;
    traffic[TrafficCounter::delivered_bytes] += event.packet.size;
    if (packet.flow == interactive_flow) ++traffic[TrafficCounter::delivered_interactive_packets];
  }
  if (context.is_measured()) {
    traffic[TrafficCounter::measured_bytes] += event.packet.size;
    ++traffic[TrafficCounter::measured_packets];
  }
  return packet;
}

std::optional<MissingPacket> UpstreamCheck::handle_delivery(const PacketDelivered& event, const CheckContext& context) {
  if (event.epoch == unknown_epoch) {
    ++context.findings.traffic.up[TrafficCounter::packets_without_epoch];
  } else if (event.epoch < highest_epoch_) {
    context.report_violation(ViolationKind::epoch_order, 1, "the core received epoch {} after epoch {}",
                             to_underlying(event.epoch), to_underlying(highest_epoch_));
  } else {
    highest_epoch_ = event.epoch;
  }
  const std::optional<MissingPacket> packet = matcher_.match_delivery(event, context);
  if (packet) check_position(event, *packet, context);
  return packet;
}

void UpstreamCheck::check_position(const PacketDelivered& event, const MissingPacket& packet,
                                   const CheckContext& context) {
  if (packet.session_index == MissingPacket::no_session ||
      (event.epoch != unknown_epoch && packet.sequence != event.sequence)) {
    context.report_violation(ViolationKind::sequence_order, 1,
                             "up packet {} reached the core as sequence {}, which the agent did not give it",
                             event.packet.id, event.sequence);
    return;
  }
  const std::pair position{packet.session_index, packet.sequence};
  if (position_ && position < *position_) {
    context.report_violation(ViolationKind::sequence_order, 1,
                             "the core received sequence {} of session {} after sequence {} of session {}",
                             position.second, position.first, position_->second, position_->first);
    return;
  }
  position_ = position;
  std::deque<NumberedPacket>& numbered = sessions_[packet.session_index].numbered;
  for (; !numbered.empty() && numbered.front().sequence <= packet.sequence; numbered.pop_front()) {
    if (numbered.front().sequence < packet.sequence) mark_skipped(numbered.front(), context.time);
  }
}

void UpstreamCheck::mark_skipped(const NumberedPacket& packet, Duration time) {
  MissingPacket* const match = matcher_.get_missing().find_packet(packet.id);
  if (match == nullptr || match->skip_time != Duration::max()) return;
  match->skip_time = time;
  if (time - packet.time < min_skip_delay) early_skips_.push_back({time, packet});
}

void UpstreamCheck::handle_event(const PacketNumbered& event, const CheckContext& context) {
  MissingPacket* const match = matcher_.get_missing().find_packet(event.packet_id);
  if (match == nullptr || sessions_.empty()) return;
  match->session_index = static_cast<uint32_t>(sessions_.size() - 1);
  match->sequence = event.sequence;
  sessions_.back().numbered.push_back({event.sequence, event.packet_id, context.time});
}

void UpstreamCheck::handle_event(const PacketDropped& event, const CheckContext& /*context*/) {
  if (matcher_.get_missing().find_packet(event.packet_id) == nullptr) return;
  matcher_.get_missing().remove_packet(event.packet_id);
  ++dropped_count_;
  if (!sessions_.empty()) ++sessions_.back().dropped_count;
}

void UpstreamCheck::handle_event(const PacketsAcknowledged& event, const CheckContext& context) {
  if (sessions_.empty()) return;
  Session& session = sessions_.back();
  if (event.is_delivered == 0) {
    auto packet = std::ranges::lower_bound(session.numbered, event.range.begin, {}, &NumberedPacket::sequence);
    for (; packet != session.numbered.end() && packet->sequence < event.range.end; ++packet) {
      mark_skipped(*packet, context.time);
    }
    return;
  }
  std::vector<SequenceRange>& ranges = session.acknowledged_as_delivered;
  if (!ranges.empty() && ranges.back().end == event.range.begin) {
    ranges.back().end = event.range.end;
  } else {
    ranges.push_back(event.range);
  }
}

void UpstreamCheck::handle_event(const SessionStarted& /*event*/, const CheckContext& context) {
  sessions_.push_back({.start_time = context.time});
}

void UpstreamCheck::handle_event(const PacketMissing& event, const CheckContext& context) {
  if (event.direction != Direction::up) return;
  matcher_.import_packet({.offer_time = context.time,
                          .session_index = event.is_numbered != 0 && !sessions_.empty() ? 0 : MissingPacket::no_session,
                          .skip_time = event.skip_time});
}

void UpstreamCheck::handle_event(const PacketsCounted& event, const CheckContext& /*context*/) {
  if (event.direction != Direction::up) return;
  matcher_.import_totals(event);
  dropped_count_ = event.discarded_count;
  if (!sessions_.empty()) sessions_.back().dropped_count = event.session_dropped_count;
}

void UpstreamCheck::handle_event(const PacketSkippedEarly& event, const CheckContext& context) {
  early_skips_.push_back({context.time, {.sequence = event.sequence, .time = event.number_time}});
}

void UpstreamCheck::export_state(uint32_t site_index, EventSink& sink) {
  for (const auto& [id, packet] : matcher_.get_missing().list_packets()) {
    const uint8_t is_numbered = packet.session_index != MissingPacket::no_session ? 1 : 0;
    sink.record_event({packet.offer_time, site_index, PacketMissing{Direction::up, is_numbered, packet.skip_time}});
  }
  for (const auto& [time, packet] : early_skips_) {
    sink.record_event({time, site_index, PacketSkippedEarly{packet.sequence, packet.time}});
  }
  const PacketsCounted counted{Direction::up, matcher_.get_delivered_count(), dropped_count_,
                               sessions_.empty() ? 0 : sessions_.back().dropped_count, matcher_.get_byte_totals()};
  sink.record_event({{}, site_index, counted});
}

void UpstreamCheck::discard_early_skips(uint64_t count, std::span<const Interval> intervals) {
  std::erase_if(early_skips_, [&](const EarlySkip& skip) {
    const bool is_discarded = count > 0 && contains_time(intervals, skip.time);
    count -= is_discarded ? 1 : 0;
    return is_discarded;
  });
}

void UpstreamCheck::finish(uint64_t unconfirmed_count, std::span<const Interval> gateway_failures,
                           const CheckContext& context) {
  uint64_t lost_count = 0;
  std::pair<uint32_t, SequenceNumber> first_lost{UINT32_MAX, 0};
  for (const auto& [id, packet] : matcher_.get_missing().list_packets()) {
    if (packet.session_index == MissingPacket::no_session) continue;
    const std::vector<SequenceRange>& ranges = sessions_[packet.session_index].acknowledged_as_delivered;
    const auto range = std::ranges::upper_bound(ranges, packet.sequence, {}, &SequenceRange::end);
    if (range == ranges.end() || range->begin > packet.sequence) continue;
    ++lost_count;
    first_lost = std::min(first_lost, {packet.session_index, packet.sequence});
  }
  context.report_violation(ViolationKind::acknowledged_lost, lost_count,
                           "{} acknowledged packets never reached the core, first sequence {} of session {}",
                           lost_count, first_lost.second, first_lost.first);
  for (const auto& [time, packet] : early_skips_) {
    const auto is_in_flight = [flight = Interval{packet.time, time}](const Interval& failure) {
      return failure.overlaps(flight);
    };
    if (early_skips_.size() <= unconfirmed_count && std::ranges::any_of(gateway_failures, is_in_flight)) continue;
    CheckContext{context.plan, context.findings, context.site_index, time}.report_violation(
        ViolationKind::early_skip, 1, "up sequence {} was skipped {:.0f} ms after it was numbered", packet.sequence,
        to_milliseconds(time - packet.time));
  }
}

LossBounds UpstreamCheck::compute_loss_bounds(Duration read_time, bool is_settled,
                                              std::span<const Interval> uncounted_intervals) {
  LossBounds bounds{.delivered_count = matcher_.get_delivered_count(),
                    .min_missing_count = is_settled ? sessions_.back().dropped_count : 0,
                    .max_missing_count = dropped_count_ + matcher_.get_missing().list_packets().size()};
  for (const auto& [id, packet] : matcher_.get_missing().list_packets()) {
    // Of an earlier session, a server can know only what it skipped. The rest ended with the agent.
    const auto is_lost_with_gateway = [&, offer_time = packet.offer_time,
                                       skip_time = packet.skip_time](const Interval& interval) {
      return interval.overlaps({offer_time, skip_time});
    };
    const bool is_known = (packet.skip_time <= read_time - counter_delay &&
                           std::ranges::none_of(uncounted_intervals, is_lost_with_gateway)) ||
                          (is_settled && packet.offer_time >= sessions_.back().start_time);
    const bool is_numbered = packet.session_index != MissingPacket::no_session;
    bounds.min_lost_count += is_known && is_numbered ? 1 : 0;
    bounds.max_lost_count += is_numbered ? 1 : 0;
    bounds.min_missing_count += is_known ? 1 : 0;
  }
  return bounds;
}

std::optional<MissingPacket> DownstreamCheck::handle_delivery(const PacketDelivered& event,
                                                              const CheckContext& context) {
  const std::optional<MissingPacket> packet = matcher_.match_delivery(event, context);
  advance_sequence({event.sequence, event.sequence + 1}, context);
  if (!packet || event.packet.id < latest_delivery_.id) return packet;
  latest_delivery_ = {event.packet.id, packet->offer_time};
  if (packet->offer_time >= next_sample_time_) {
    next_sample_time_ = packet->offer_time + delivery_sample_interval;
    if (sampled_deliveries_.size() == max_delivery_sample_count) sampled_deliveries_.erase(sampled_deliveries_.begin());
    sampled_deliveries_.push_back(latest_delivery_);
  }
  return packet;
}

void DownstreamCheck::handle_event(const PacketRouted& event, const CheckContext& /*context*/) {
  MissingPacket* const packet = matcher_.get_missing().find_packet(event.packet_id);
  if (packet == nullptr) return;
  packet->gateway = event.gateway;
  packet->has_arrived = event.has_arrived != 0;
}

void DownstreamCheck::handle_event(const PacketsSkipped& event, const CheckContext& context) {
  advance_sequence(event.range, context);
  skipped_count_ += event.range.size();
  if (event.reason == LossReason::owner_failure) return;
  // Only the owner knows which packet had the number, and since when. The skip is early if every candidate is recent.
  const Duration latest_legal_time = context.time - min_skip_delay;
  const auto is_old = [&](const auto& entry) { return entry.second.offer_time <= latest_legal_time; };
  if (latest_delivery_.offer_time <= latest_legal_time &&
      std::ranges::any_of(matcher_.get_missing().list_packets(), is_old))
    return;
  context.report_violation(ViolationKind::early_skip, event.range.size(),
                           "down sequences [{}, {}) were skipped ({}) less than {} ms after they were numbered",
                           event.range.begin, event.range.end, get_name(event.reason), to_milliseconds(min_skip_delay));
}

void DownstreamCheck::handle_event(const TermStarted& event, const CheckContext& context) {
  if (event.term <= term_) {
    context.report_violation(ViolationKind::epoch_order, 1, "the site started term {}.{} after term {}.{}",
                             to_underlying(event.term.epoch), event.term.claim_index, to_underlying(term_.epoch),
                             term_.claim_index);
  }
  if (event.term.epoch != term_.epoch && !sampled_deliveries_.empty()) {
    sampled_deliveries_.push_back(latest_delivery_);
    epoch_ends_.push_back({context.time, owner_, std::exchange(sampled_deliveries_, {})});
    next_sample_time_ = {};
  }
  term_ = event.term;
  owner_ = event.owner;
  next_sequence_ = 0;
}

void DownstreamCheck::handle_event(const PacketMissing& event, const CheckContext& context) {
  if (event.direction == Direction::down) matcher_.import_packet({.offer_time = context.time});
}

void DownstreamCheck::handle_event(const PacketsCounted& event, const CheckContext& /*context*/) {
  if (event.direction != Direction::down) return;
  matcher_.import_totals(event);
  skipped_count_ = event.discarded_count;
}

void DownstreamCheck::export_state(uint32_t site_index, EventSink& sink) {
  for (const auto& [id, packet] : matcher_.get_missing().list_packets()) {
    sink.record_event({packet.offer_time, site_index, PacketMissing{Direction::down}});
  }
  sink.record_event(
      {{},
       site_index,
       PacketsCounted{Direction::down, matcher_.get_delivered_count(), skipped_count_, 0, matcher_.get_byte_totals()}});
}

void DownstreamCheck::advance_sequence(SequenceRange range, const CheckContext& context) {
  if (range.begin != next_sequence_) {
    context.report_violation(ViolationKind::sequence_order, 1, "the site passed down sequence {} but expected {}",
                             range.begin, next_sequence_);
  }
  next_sequence_ = std::max(next_sequence_, range.end);
}

// A failed holder's uncopied packets are in no count. If the owner has failed too, each of them that has overtaken a
// queued packet and reached the site takes that packet's place in the counts. The outage then starts before the queue.
uint64_t DownstreamCheck::count_hidden_packets(const LossExcuses& excuses) {
  uint64_t hidden_count = 0;
  for (const Interval& interval : excuses.get_failover_intervals()) {
    const auto end = std::ranges::find_if(epoch_ends_, [&](const EpochEnd& other) {
      const Duration time = other.deliveries.back().offer_time;
      return interval.contains(time) && excuses.has_server_fault(other.owner, {time, other.time});
    });
    if (end == epoch_ends_.end()) continue;
    const uint32_t first_id =
        std::ranges::lower_bound(end->deliveries, interval.begin, {}, &LatestDelivery::offer_time)->id;
    const uint32_t last_id = end->deliveries.back().id;
    uint64_t delivered_count = last_id - first_id + 1;
    uint64_t queued_count = 0;
    for (const auto& [id, packet] : matcher_.get_missing().list_packets()) {
      delivered_count -= id > first_id && id < last_id ? 1 : 0;
      const Interval wait{packet.offer_time, interval.begin};
      if (wait.get_length() > 0s && wait.get_length() <= max_queue_age && excuses.is_listed(wait) &&
          !excuses.covers_packet(packet))
        ++queued_count;
    }
    hidden_count = std::max(hidden_count, std::min(queued_count, delivered_count));
  }
  return hidden_count;
}

LossBounds DownstreamCheck::compute_loss_bounds(const LossExcuses& excuses) {
  const uint64_t missing_count = matcher_.get_missing().list_packets().size();
  std::vector<double> offer_seconds;
  for (const auto& [id, packet] : matcher_.get_missing().list_packets()) {
    if (!excuses.covers_packet(packet)) offer_seconds.push_back(to_seconds(packet.offer_time));
  }
  const uint64_t excused_count = count_hidden_packets(excuses) + missing_count - offer_seconds.size();
  LossBounds bounds{matcher_.get_delivered_count(), compute_excess(skipped_count_, excused_count), missing_count,
                    missing_count - excused_count, missing_count};
  if (offer_seconds.empty()) return bounds;
  bounds.details = fmt::format(", offered from {:.3f} to {:.3f} s", std::ranges::min(offer_seconds),
                               std::ranges::max(offer_seconds));
  // Each version of the shard's record repeats its outages.
  std::map<Duration, Duration> outage_starts;
  for (const Interval& outage : excuses.get_listed_outages()) outage_starts[outage.end] = outage.begin;
  for (const auto& [end, start] : outage_starts)
    bounds.details += fmt::format("; an outage covers {:.3f} to {:.3f} s", to_seconds(start), to_seconds(end));
  return bounds;
}

void check_counters(const CountersRead& counters, const LossBounds& bounds, CounterAllowance allowance,
                    const CheckContext& context) {
  const bool is_settled = allowance.is_settled;
  const uint64_t allowed_pending = is_settled ? 0 : counters.pending_count;
  const uint64_t dropped_count = counters.queue_dropped_count + counters.source_rejected_count;
  const uint64_t exact_lost_count = compute_excess(counters.lost_count, counters.unconfirmed_count);
  const uint64_t uncounted = std::max({
      compute_excess(bounds.min_lost_count, counters.lost_count + allowed_pending),
      compute_excess(bounds.min_missing_count, counters.lost_count + dropped_count + allowed_pending),
      compute_excess(counters.delivered_count, bounds.delivered_count),
      counters.pending_count - allowed_pending,
  });
  const uint64_t overcounted = std::max({
      compute_excess(exact_lost_count, bounds.max_lost_count),
      compute_excess(exact_lost_count + dropped_count, bounds.max_missing_count),
      compute_excess(counters.delivered_count + counters.lost_count + dropped_count + counters.pending_count,
                     bounds.delivered_count + bounds.max_missing_count),
      allowance.allows_unconfirmed ? 0 : counters.unconfirmed_count,
      is_settled && uncounted == 0 && !allowance.allows_uncounted_deliveries
          ? compute_excess(bounds.delivered_count, counters.delivered_count + counters.unconfirmed_count)
          : 0,
  });
  if (uncounted == 0 && overcounted == 0) return;
  const std::string details = fmt::format(
      "{} counters have delivered={} lost={} (unconfirmed={}) dropped={} pending={}; the history has delivered={} "
      "lost={}..{} missing={}..{}{}",
      get_name(counters.direction), counters.delivered_count, counters.lost_count, counters.unconfirmed_count,
      dropped_count, counters.pending_count, bounds.delivered_count, bounds.min_lost_count, bounds.max_lost_count,
      bounds.min_missing_count, bounds.max_missing_count, bounds.details);
  context.report_violation(ViolationKind::uncounted_loss, uncounted, "{}", details);
  context.report_violation(ViolationKind::overcounted_loss, overcounted, "{}", details);
}

}  // namespace stackbond::lab

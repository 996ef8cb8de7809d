#include "wire/trunk_account.h"

namespace stackbond {
namespace {

// Beyond this count the two oldest ranges merge. The agent then sees some delivered packets as undelivered, which is
// safe; the counters stay exact.
constexpr size_t max_retained_range_count = 64;
// More packets of one bundle than can pass a gateway between two copies of its account: 18 minutes at 250,000 a second.
constexpr uint64_t max_unreplicated_count = uint64_t{1} << 28;
// Nothing else bounds the drops at a site. A larger increase of its total spreads over the following checkpoints.
constexpr uint64_t max_site_drops_per_checkpoint = uint64_t{1} << 20;
constexpr uint64_t session_tag_modulus = uint64_t{1} << 16;

uint64_t compute_excess(uint64_t value, uint64_t limit) { return value - std::min(value, limit); }

uint64_t count_settled_packets(const PacketCounts& counts) { return counts.delivered + counts.undelivered.get_total(); }

}  // namespace

void BundleAccount::start_session(SessionId session_id) {
  State next{.session_id = session_id,
             .has_position = true,
             .closed_up = get_upstream_counts(),
             .closed_down = get_handed_counts(),
             .gateway_counts = state_.gateway_counts,
             .recovered_counts = state_.recovered_counts};
  next.closed_down.undelivered[LossReason::unconfirmed] += get_pending_count();
  state_ = std::move(next);
}

void BundleAccount::start_recovery(uint64_t held_count) {
  if (is_empty()) return;
  state_.has_position = false;
  if (!state_.recovered_counts) state_.recovered_counts = state_.gateway_counts;
  // An owner's copy may or may not include an earlier failover whose recovery this copy has not seen end.
  (*state_.recovered_counts)[GatewayEvent::failover] = state_.gateway_counts[GatewayEvent::failover];
  record_event(GatewayEvent::failover);
  record_earlier_packets(held_count);
}

void BundleAccount::start_recovered_session(SessionId session_id) {
  start_session(session_id);
  state_.has_position = false;
  if (!state_.recovered_counts) start_recovery(0);
}

void BundleAccount::start_term(SessionId session_id, const std::optional<BundleAccount>& owner_copy) {
  if (state_.recovered_counts && owner_copy) {
    adopt_owner_copy(*owner_copy);
  } else if (session_id != state_.session_id) {
    start_session(session_id);
  } else if (state_.recovered_counts) {
    state_.is_handed_count_low = true;
  }
  // The owner's last checkpoint of the previous term may not have arrived.
  if (owner_copy) raise_byte_totals(*owner_copy);
  state_.recovered_counts.reset();
  state_.handed_before_term = state_.handed_count;
  state_.dropped_before_term += std::exchange(state_.dropped_in_term, 0);
  state_.closed_down.delivered_bytes += std::exchange(state_.sent_bytes_in_term, 0);
}

// The owner's copy is newer in everything but `gateway_counts`, which it knows only from the start of its term.
void BundleAccount::adopt_owner_copy(const BundleAccount& copy) {
  Counters<GatewayEvent> counts = state_.gateway_counts;
  // A packet that was held in this copy may have been dropped before the owner's term.
  uint64_t explained_count = copy.count_handed_packets();
  for (size_t index = 0; index < counts.values.size(); ++index) {
    const uint64_t new_count =
        compute_excess(copy.state_.gateway_counts.values[index], state_.recovered_counts->values[index]);
    counts.values[index] += new_count;
    if (static_cast<GatewayEvent>(index) != GatewayEvent::failover) explained_count += new_count;
  }
  counts[GatewayEvent::unconfirmed] += compute_excess(count_handed_packets(), explained_count);
  raise_byte_totals(BundleAccount(std::exchange(state_, copy.state_)));
  state_.gateway_counts = counts;
}

void BundleAccount::merge_checkpoint(const BundleAccount& checkpoint) {
  const State& other = checkpoint.state_;
  const bool is_newer =
      other.position > state_.position || other.report.delivered_count > state_.report.delivered_count;
  if (!state_.recovered_counts || checkpoint.get_session_id() != get_session_id() || !is_newer)
    return raise_byte_totals(checkpoint);
  const BundleAccount previous(std::exchange(state_, other));
  state_.has_position = false;
  state_.gateway_counts = previous.state_.gateway_counts;
  state_.recovered_counts = previous.state_.recovered_counts;
  record_earlier_packets(compute_excess(previous.count_handed_packets(), count_handed_packets()));
  raise_byte_totals(previous);
}

void BundleAccount::raise_byte_totals(const BundleAccount& copy) {
  record_earlier_bytes(compute_excess(copy.get_downstream_bytes(), get_downstream_bytes()));
  state_.closed_up.delivered_bytes = std::max(get_upstream_bytes(), copy.get_upstream_bytes());
}

// As pending packets they merge with the next copy or report by the maximum, so none is counted twice.
void BundleAccount::record_earlier_packets(uint64_t count) {
  if (!is_incomplete()) return record_event(GatewayEvent::unconfirmed, count);
  state_.handed_count += count;
  state_.handed_before_term += count;
}

uint64_t BundleAccount::encode_upstream_total() const {
  return count_settled_packets(state_.closed_up) * session_tag_modulus +
         to_underlying(state_.session_id) % session_tag_modulus;
}

bool BundleAccount::merge_upstream_total(uint64_t encoded_total) {
  const bool is_same_session = (encoded_total - to_underlying(state_.session_id)) % session_tag_modulus == 0;
  // The position includes every packet of its session that an earlier holder has settled.
  if (is_same_session && state_.has_position) return false;
  const uint64_t later_count = state_.has_position ? state_.position : 0;
  const uint64_t missing_count =
      compute_excess(encoded_total / session_tag_modulus + later_count, count_settled_packets(state_.closed_up));
  // A site can skip more sequence numbers than it can send packets.
  if (missing_count == 0 || missing_count > max_unreplicated_count) return false;
  state_.closed_up.undelivered[LossReason::unconfirmed] += missing_count;
  if (is_same_session) state_.position += missing_count;
  return true;
}

uint64_t BundleAccount::count_handed_packets() const {
  const PacketCounts& closed = state_.closed_down;
  return closed.delivered + closed.queue_dropped + closed.undelivered.get_total() + state_.handed_count;
}

void BundleAccount::record_delivered(SequenceNumber end, uint64_t total_bytes) {
  state_.closed_up.delivered += end - state_.position;
  state_.closed_up.delivered_bytes = total_bytes;
  state_.position = end;
}

void BundleAccount::record_undelivered(SequenceRange range, LossReason reason) {
  std::vector<SequenceRange>& ranges = state_.undelivered_ranges;
  if (std::exchange(state_.has_position, true)) {
    state_.closed_up.delivered += range.begin - state_.position;
    state_.closed_up.undelivered[reason] += range.size();
  } else {
    state_.closed_up.undelivered[LossReason::unconfirmed] +=
        std::min(compute_excess(range.end, state_.position), max_unreplicated_count);
    ranges.clear();
  }
  state_.position = range.end;
  if (range.size() == 0) return;
  if (!ranges.empty() && ranges.back().end == range.begin) {
    ranges.back().end = range.end;
    return;
  }
  ranges.push_back(range);
  if (ranges.size() > max_retained_range_count) {
    ranges[1].begin = ranges[0].begin;
    ranges.erase(ranges.begin());
  }
}

void BundleAccount::rewind_position(SequenceNumber bound) {
  std::vector<SequenceRange>& ranges = state_.undelivered_ranges;
  uint64_t& unconfirmed_count = state_.closed_up.undelivered[LossReason::unconfirmed];
  if (!state_.has_position || bound >= state_.position || unconfirmed_count < state_.position - bound) return;
  if (ranges.empty() || ranges.back().begin > bound || ranges.back().end != state_.position) return;
  unconfirmed_count -= state_.position - bound;
  state_.position = ranges.back().end = bound;
  if (ranges.back().size() == 0) ranges.pop_back();
}

void BundleAccount::apply_checkpoint(uint64_t queue_dropped_count, uint64_t sent_bytes,
                                     const std::optional<SiteReport>& report) {
  state_.dropped_in_term = queue_dropped_count;
  state_.sent_bytes_in_term = sent_bytes;
  if (!report) return;
  std::erase_if(state_.undelivered_ranges,
                [&](SequenceRange range) { return range.end <= report->acknowledged_below; });
  settle_earlier_terms(report->settled_before_term);

  // The site is not trusted. Its totals never fall, and explain only packets that an owner has received.
  SiteReport& totals = state_.report;
  for (const auto total : {&SiteReport::delivered_count, &SiteReport::passed_count, &SiteReport::gap_timeout_count}) {
    totals.*total += std::min(compute_excess((*report).*total, totals.*total), get_pending_count());
  }
  totals.queue_dropped_count +=
      std::min(compute_excess(report->queue_dropped_count, totals.queue_dropped_count), max_site_drops_per_checkpoint);
  totals.settled_before_term = report->settled_before_term;
  totals.acknowledged_below = report->acknowledged_below;
}

// What the site had not settled when the term began was lost with an earlier owner.
void BundleAccount::settle_earlier_terms(uint64_t settled_count) {
  const uint64_t open_count =
      compute_excess(state_.handed_before_term, state_.dropped_before_term + state_.owner_failure_count);
  const uint64_t lost_count = std::min(compute_excess(open_count, settled_count), get_pending_count());
  if (!std::exchange(state_.is_handed_count_low, false)) {
    state_.owner_failure_count += lost_count;
    return;
  }
  // A failed gateway handed out any excess, and the lost packets may never have left it.
  const uint64_t excess_count = std::min(compute_excess(settled_count, open_count), max_unreplicated_count);
  state_.closed_down.undelivered[LossReason::unconfirmed] += lost_count;
  state_.handed_count = state_.handed_count + excess_count - lost_count;
  state_.handed_before_term = state_.handed_before_term + excess_count - lost_count;
}

PacketCounts BundleAccount::get_upstream_counts() const {
  PacketCounts counts = state_.closed_up;
  counts.queue_dropped += state_.report.queue_dropped_count;
  return counts;
}

PacketCounts BundleAccount::get_handed_counts() const {
  PacketCounts counts = state_.closed_down;
  counts.delivered += state_.report.delivered_count;
  counts.delivered_bytes += state_.sent_bytes_in_term;
  counts.queue_dropped += state_.dropped_before_term + state_.dropped_in_term;
  counts.undelivered[LossReason::passed] += state_.report.passed_count;
  counts.undelivered[LossReason::gap_timeout] += state_.report.gap_timeout_count;
  counts.undelivered[LossReason::owner_failure] += state_.owner_failure_count;
  return counts;
}

PacketCounts BundleAccount::get_downstream_counts() const {
  PacketCounts counts = get_handed_counts();
  counts.queue_dropped += state_.gateway_counts[GatewayEvent::queue_dropped];
  counts.undelivered[LossReason::no_owner] += state_.gateway_counts[GatewayEvent::no_owner];
  counts.undelivered[LossReason::unconfirmed] += state_.gateway_counts[GatewayEvent::unconfirmed];
  return counts;
}

uint64_t BundleAccount::get_pending_count() const {
  const SiteReport& report = state_.report;
  return compute_excess(state_.handed_count, report.delivered_count + report.passed_count + report.gap_timeout_count +
                                                 state_.dropped_before_term + state_.dropped_in_term +
                                                 state_.owner_failure_count);
}

}  // namespace stackbond

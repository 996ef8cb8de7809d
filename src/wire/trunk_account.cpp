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

uint64_t compute_excess(uint64_t value, uint64_t limit) { return value - std::min(value, limit); }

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
  state_.gateway_counts[GatewayEvent::unconfirmed] += held_count;
}

void BundleAccount::start_recovered_session(SessionId session_id) {
  start_session(session_id);
  state_.has_position = false;
  if (!state_.recovered_counts) start_recovery(0);
}

void BundleAccount::start_term(SessionId session_id, const std::optional<BundleAccount>& owner_copy) {
  if (state_.recovered_counts && owner_copy) {
    adopt_owner_copy(owner_copy->state_);
  } else if (session_id != state_.session_id) {
    start_session(session_id);
  } else if (state_.recovered_counts) {
    state_.is_handed_count_low = true;
  }
  state_.recovered_counts.reset();
  if (state_.is_handed_count_low) {
    // The site's report cannot tell these packets from those that are missing in `handed_count`.
    const uint64_t pending_count = get_pending_count();
    state_.closed_down.undelivered[LossReason::unconfirmed] += pending_count;
    state_.handed_count -= pending_count;
  }
  state_.handed_before_term = state_.handed_count;
  state_.dropped_before_term += std::exchange(state_.dropped_in_term, 0);
  state_.closed_down.delivered_bytes += std::exchange(state_.sent_bytes_in_term, 0);
}

// The owner's copy is newer in everything but `gateway_counts`, which it knows only from the start of its term.
void BundleAccount::adopt_owner_copy(const State& copy) {
  Counters<GatewayEvent> counts = state_.gateway_counts;
  for (size_t index = 0; index < counts.values.size(); ++index) {
    counts.values[index] += compute_excess(copy.gateway_counts.values[index], state_.recovered_counts->values[index]);
  }
  if (copy.session_id == state_.session_id) {
    counts[GatewayEvent::unconfirmed] += compute_excess(state_.handed_count, copy.handed_count);
  }
  state_ = copy;
  state_.gateway_counts = counts;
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
  if (std::exchange(state_.is_handed_count_low, false)) {
    // A failed gateway handed out any excess.
    const uint64_t excess_count = std::min(compute_excess(settled_count, open_count), max_unreplicated_count);
    state_.handed_count += excess_count;
    state_.handed_before_term += excess_count;
  }
  state_.owner_failure_count += std::min(compute_excess(open_count, settled_count), get_pending_count());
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

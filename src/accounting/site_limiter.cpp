#include "accounting/site_limiter.h"

namespace stackbond {
namespace {

// Nothing else bounds the drops at a site. A larger increase of its total spreads over the following checkpoints.
constexpr uint64_t max_site_drops_per_checkpoint = uint64_t{1} << 20;
// A minute at 500 Mbit/s, which exceeds the age of the ledger's copy.
constexpr uint64_t max_uncopied_bytes = uint64_t{1} << 32;

}  // namespace

SiteLimiter::SiteLimiter(const Account& account, Generation generation) {
  const SessionSummary session = account.summarize_last_session();
  const std::span terms = account.get_terms(generation);
  bool has_failed_holder = false;
  bool has_failed_owner = false;
  for (auto term = terms.rbegin(); term != terms.rend() && term->session_id == session.id; ++term) {
    has_failed_holder |= term->holder.follows_takeover;
    has_failed_owner |= term != terms.rbegin() && !term->owner.is_final;
  }
  report_ = session.report.value_or(SiteReport());
  max_settled_before_term_ =
      std::max(session.count_settled_packets(), report_.settled_before_term + session.tail.count) +
      (has_failed_holder ? max_uncopied_packet_count : 0);
  if (has_failed_holder || has_failed_owner)
    max_totals_.delivered_bytes = session.down_bytes.get_total() + max_uncopied_bytes;
  if (!has_failed_holder) return;
  max_totals_.acknowledged_count = session.up_delivered.get_total() + max_uncopied_packet_count;
  max_totals_.acknowledged_bytes = session.up_bytes.get_total() + max_uncopied_bytes;
}

SiteReport SiteLimiter::limit_report(const SiteReport& report, uint64_t sent_count) {
  const bool is_first = !std::exchange(has_report_, true);
  if (is_first) {
    report_.settled_before_term =
        std::clamp(report.settled_before_term, report_.count_settled_packets(), max_settled_before_term_);
  }
  for (const auto count : {&SiteReport::delivered_count, &SiteReport::passed_count, &SiteReport::gap_timeout_count}) {
    report_.*count +=
        std::min(subtract_saturated(report.*count, report_.*count),
                 subtract_saturated(report_.settled_before_term + sent_count, report_.count_settled_packets()));
  }
  if (is_first) report_.settled_before_term = std::min(report_.settled_before_term, report_.count_settled_packets());
  report_.queue_dropped_count += std::min(subtract_saturated(report.queue_dropped_count, report_.queue_dropped_count),
                                          max_site_drops_per_checkpoint);
  report_.acknowledged_below = report.acknowledged_below;
  return report_;
}

SiteTotals SiteLimiter::limit_totals(const SiteTotals& totals) const {
  return {std::min(totals.delivered_bytes, max_totals_.delivered_bytes),
          std::min(totals.acknowledged_count, max_totals_.acknowledged_count),
          std::min(totals.acknowledged_bytes, max_totals_.acknowledged_bytes)};
}

}  // namespace stackbond

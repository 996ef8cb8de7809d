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
  bool has_missing_report = false;
  for (auto term = terms.rbegin(); term != terms.rend() && term->session_id == session.id; ++term) {
    has_failed_holder |= term->holder.follows_takeover;
    has_failed_owner |= term != terms.rbegin() && !term->owner.is_final;
    has_missing_report |= term != terms.rbegin() && !term->owner.report;
  }
  // The site has not reported since the folded terms of its session, so one of those may have failed.
  const auto section = std::ranges::find(account.get_sections(), generation, &AccountSection::key);
  if (section != account.get_sections().end() &&
      std::ranges::count(section->term_base.summary.sessions, session.id, &SessionSummary::id) > 0) {
    has_failed_owner |= std::ranges::none_of(terms, [](const TermRow& term) { return term.owner.report.has_value(); });
  }
  for (const TermRow& term : has_failed_holder&& has_missing_report ? terms : terms.first(0)) {
    if (term.session_id == session.id) terms_.push_back({term.key, term.session_id, {}, {.report = term.owner.report}});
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

std::vector<TermRow> SiteLimiter::take_missing_reports(const TermStarts& starts) {
  if (starts.empty() || terms_.empty()) return {};
  terms_.back().owner.report = report_;
  // From the latest term back, so that no term starts after the next one.
  uint64_t settled_count = report_.settled_before_term;
  for (auto term = terms_.rbegin(); term != terms_.rend(); ++term) {
    if (term->owner.report) {
      settled_count = std::min(settled_count, term->owner.report->settled_before_term);
    } else if (starts.size() < TermStarts::capacity() || starts.front().term <= term->key) {
      // A term that the site has not begun has delivered nothing.
      const auto start = std::ranges::find_if(starts, [&](const TermStart& other) { return other.term >= term->key; });
      if (start != starts.end()) settled_count = std::min(settled_count, start->settled_count);
      uint64_t min_count = 0;
      for (auto earlier = term; earlier != terms_.rend(); ++earlier)
        min_count = std::max(min_count, earlier->owner.report.value_or(SiteReport()).count_settled_packets());
      term->owner.report = {.settled_before_term = std::max(settled_count, min_count)};
    }
  }
  return std::exchange(terms_, {});
}

SiteTotals SiteLimiter::limit_totals(const SiteTotals& totals) const {
  return {std::min(totals.delivered_bytes, max_totals_.delivered_bytes),
          std::min(totals.acknowledged_count, max_totals_.acknowledged_count),
          std::min(totals.acknowledged_bytes, max_totals_.acknowledged_bytes)};
}

}  // namespace stackbond

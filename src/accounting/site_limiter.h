#pragma once

#include "accounting/account.h"

namespace stackbond {

// Bounds what an untrusted site reports in one term, before the owner writes it into the term's row. The site's counts
// never fall, and explain only packets that it can have been sent. Its totals can only raise its own bill.
class SiteLimiter {
 public:
  SiteLimiter() = default;
  // The latest term of `account` in `generation` has just started.
  SiteLimiter(const Account& account, Generation generation);

  // `sent_count` is the number of downstream packets that have a sequence number in this term.
  SiteReport limit_report(const SiteReport& report, uint64_t sent_count);
  [[nodiscard]] SiteTotals limit_totals(const SiteTotals& totals) const;
  // An earlier term without a report leaves it open whether the site's packets came from that term, or from the
  // uncopied end of a failed holder's. Returns the rows that settle this, once. Requires an earlier limit_report().
  std::vector<TermRow> take_missing_reports(const TermStarts& starts);
  [[nodiscard]] bool has_missing_reports() const { return !terms_.empty(); }

 private:
  // The latest result, or the session's report from the earlier terms.
  SiteReport report_;
  bool has_report_ = false;
  uint64_t max_settled_before_term_ = 0;
  // 0 where the rows of the earlier terms are complete.
  SiteTotals max_totals_;
  // The session's terms with only their reports, the current one last. Empty unless a report is missing.
  std::vector<TermRow> terms_;
};

}  // namespace stackbond

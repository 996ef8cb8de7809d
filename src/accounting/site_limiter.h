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

 private:
  // The latest result, or the session's report from the earlier terms.
  SiteReport report_;
  bool has_report_ = false;
  uint64_t max_settled_before_term_ = 0;
  // 0 where the rows of the earlier terms are complete.
  SiteTotals max_totals_;
};

}  // namespace stackbond

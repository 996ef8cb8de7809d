#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// After a takeover, a bundle's *write bound* is an upstream sequence number from which no earlier holder has written a
// packet to the core. The site can send those packets again without causing a duplicate.
class WriteBounds {
 public:
  WriteBounds() = default;
  // No tenure may have served between `replaced_tenure` and that of this gateway.
  explicit WriteBounds(Incarnation replaced_tenure) : replaced_tenure_(replaced_tenure) {}

  void add_bound(BundleId bundle_id, SessionId session_id, SequenceNumber bound) {
    SequenceNumber& known_bound = bounds_.try_emplace({bundle_id, session_id}, bound).first->second;
    known_bound = std::min(known_bound, bound);
  }
  // The result is valid only until the bundle gets a position.
  [[nodiscard]] std::optional<SequenceNumber> find_bound(BundleId bundle_id, SessionId session_id) const {
    const auto entry = bounds_.find({bundle_id, session_id});
    return entry == bounds_.end() ? std::nullopt : std::optional(entry->second);
  }

  // The report has the final positions of the replaced holder, which are the lowest write bounds.
  [[nodiscard]] bool expects_report(Incarnation tenure) const { return tenure == replaced_tenure_; }
  void finish_report() { replaced_tenure_.reset(); }
  void set_report_deadline(TimePoint deadline) { report_deadline_ = deadline; }
  // Returns how long a bundle without a position should wait for the report.
  [[nodiscard]] Duration get_report_timeout(TimePoint now) const {
    return replaced_tenure_ && now < report_deadline_ ? report_deadline_ - now : 0s;
  }

 private:
  std::optional<Incarnation> replaced_tenure_;
  TimePoint report_deadline_ = distant_past;
  absl::flat_hash_map<std::pair<BundleId, SessionId>, SequenceNumber> bounds_;
};

}  // namespace stackbond

#pragma once

#include <set>

#include "provisioning/usage_query.h"

namespace stackbond::radius {

// The subscribers whose latest usage query has failed. The Leader repeats each such query until it succeeds.
class UsageFailures {
 public:
  // The arguments are those of one query_usage() call, and its result.
  void record_query(const BundleRecords& records, const UsageMap& totals, const std::vector<std::string>& errors) {
    for (const auto& [id, record] : records) {
      if (totals.contains(id)) {
        failed_ids_.erase(id);
        delayed_ids_.erase(id);
      } else if (!failed_ids_.insert(id).second) {
        delayed_ids_.insert(id);
        if (!errors.empty()) error_ = errors.front();
      }
    }
  }

  // Returns an empty string unless a repeat has failed too. A first query also fails if it meets a planned handover.
  [[nodiscard]] std::string describe_problem() const {
    return delayed_ids_.empty() ? "" : "RADIUS accounting is delayed: " + error_;
  }

 private:
  std::set<BundleId> failed_ids_;
  // A subset of `failed_ids_`.
  std::set<BundleId> delayed_ids_;
  std::string error_;
};

}  // namespace stackbond::radius

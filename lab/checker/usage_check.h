#pragma once

#include "lab/checker/check_context.h"

namespace stackbond::lab {

// Holds the usage that an operator reads against the bytes of one site.
class UsageCheck {
 public:
  void handle_event(const UsageRead& event, const CheckContext& context);
  // `counters` were read after the drain. Checks that received <= billed <= sent, and that no figure has fallen.
  // `may_lose_counts` is the result of OwnerHistory::may_lose_counts().
  void finish(const CountersRead& counters, const ByteTotals& bytes, bool may_lose_counts,
              const DeploymentHistory& history, const CheckContext& context) const;

 private:
  struct Decrease {
    Duration time{};
    UsageRead earlier;
    UsageRead later;
  };

  PerDirection<UsageRead> latest_usage_;
  PerDirection<std::vector<Decrease>> decreases_;
};

}  // namespace stackbond::lab

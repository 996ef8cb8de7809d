#include "radius/usage_failures.h"

#include <gtest/gtest.h>

namespace stackbond::radius {
namespace {

TEST(UsageFailures, ReportsAProblemFromAFailedRepeatUntilThatSubscriberIsAnswered) {
  struct Step {
    std::vector<uint32_t> queried_ids;
    std::vector<uint32_t> answered_ids;
    bool expects_problem = false;
  };
  const std::vector<Step> steps{// A handover.
                                {{1, 2}, {}, false},
                                {{3}, {}, false},
                                {{1, 2, 3}, {1, 2, 3}, false},
                                // A silent gateway. The answers of another one do not end the problem.
                                {{1, 2}, {}, false},
                                {{1, 2}, {}, true},
                                {{3}, {3}, true},
                                {{1}, {1}, true},
                                {{2}, {2}, false},
                                {{2}, {}, false}};
  UsageFailures failures;
  for (const Step& step : steps) {
    BundleRecords records;
    UsageMap totals;
    for (const uint32_t id : step.queried_ids) records.try_emplace(BundleId{id});
    for (const uint32_t id : step.answered_ids) totals.try_emplace(BundleId{id});
    failures.record_query(records, totals, std::vector<std::string>(totals.empty() ? 1 : 0, "no response"));
    EXPECT_EQ(failures.describe_problem(), step.expects_problem ? "RADIUS accounting is delayed: no response" : "")
        << "step " << &step - steps.data();
  }
}

}  // namespace
}  // namespace stackbond::radius

#include "lab/simulator/scenario_simulation.h"
#include "lab/timeline/html_report.h"
#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

using testing::HasSubstr;

// Returns the integral of a series from `start_s` to `end_s`.
double integrate_series(const Report& timeline, const char* key, double start_s, double end_s) {
  const double interval_s = timeline["interval_s"];
  double sum = 0;
  for (auto index = std::lround(start_s / interval_s); index < std::lround(end_s / interval_s); ++index) {
    sum += timeline["series"][key].at(index).get<double>() * interval_s;
  }
  return sum;
}

TEST(Timeline, ShowsAnOwnerCrashAndChangesNoResult) {
  SimulationPlan plan = make_test_plan(4, 3, 5s);
  prefer_first_server(plan);
  add_fault(plan, FaultKind::server_crash, 2s, std::nullopt, {0});
  const Report report = simulate_scenario(plan.scenario, {.records_timeline = true});
  const Report& timeline = report["timeline"];
  EXPECT_EQ(report["simulation"], Simulation(plan).finish()["simulation"]);

  // Each site gets 200 bytes every 20 ms.
  EXPECT_NEAR(integrate_series(timeline, "delivered_down_mbps", 1, 2), 3 * 0.08, 0.005);
  EXPECT_NEAR(integrate_series(timeline, "accepted_joins_per_s", 0, 1), 6, 1e-6);
  EXPECT_NEAR(integrate_series(timeline, "connected_sites", 1, 5), 3 * 4, 1e-6);
  EXPECT_NEAR(integrate_series(timeline, "owner_changes_per_s", 2, 5), 3, 1e-6);
  EXPECT_EQ(integrate_series(timeline, "stalled_sites_down", 0, 2), 0);
  EXPECT_NEAR(integrate_series(timeline, "stalled_sites_down", 2, 5),
              3e-3 * report["orphan_stall_ms"]["p50"].get<double>(), 0.5);

  const std::string page = format_html_report("<b>", report);
  EXPECT_THAT(page, HasSubstr("<h1>&lt;b&gt;<span class=\"passed\">"));
  EXPECT_THAT(page, HasSubstr("<b>server_crash</b> server-0 at 2 s"));
  EXPECT_THAT(page, HasSubstr("<g class=\"fault\">"));
}

}  // namespace
}  // namespace stackbond::lab

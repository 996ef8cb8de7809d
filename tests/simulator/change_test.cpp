#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

TEST(OperatorChangeTest, AppliesEveryKindAndLosesNoPacket) {
  SimulationPlan plan = make_test_plan(3, 1, 8s);
  plan.changes = {{ChangeKind::site_key},
                  {ChangeKind::rate_plan, 1s, /*site_index=*/0, /*rate_kbps=*/200},
                  {ChangeKind::routed_prefix, 2s},
                  {ChangeKind::group_key, 3s}};
  Simulation simulation(plan);
  VirtualGroup& group = simulation.get_group();
  const std::vector<Key> first_keys = group.get_keyring().get_keys();
  const std::string site_key = group.read_bundle_record(0).public_key();
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(report["delivery_ratio"]["down"], 1);
  EXPECT_EQ(report["delivery_ratio"]["up"], 1);
  const ledger::BundleRecord record = group.read_bundle_record(0);
  EXPECT_EQ(record.epoch(), 1);
  EXPECT_EQ(record.public_key(), site_key);
  EXPECT_EQ(record.next_public_key(), "");
  EXPECT_EQ(record.up_rate_kbps(), 200);
  EXPECT_FALSE(record.has_unapplied_change());
  EXPECT_THAT(group.gateways[0].get_routes().preferred,
              testing::Contains(IpPrefix::parse(record.routed_prefixes(0)).value()));
  EXPECT_THAT(group.get_keyring().get_keys(), testing::ElementsAre(testing::Ne(first_keys[0])));
}

// The owner reads the changed record only in the result of the commit that promotes the new session.
TEST(OperatorChangeTest, DoesNotDiscardTheSessionOfARestartedSite) {
  SimulationPlan plan = make_test_plan(3, 1, 6s);
  plan.changes = {{ChangeKind::routed_prefix, 1s}};
  add_fault(plan, FaultKind::site_power_loss, 2s, 500ms);
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["sessions"], 2);
}

}  // namespace
}  // namespace stackbond::lab

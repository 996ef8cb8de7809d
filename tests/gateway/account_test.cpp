#include <gtest/gtest.h>

#include "base/random.h"
#include "wire/trunk_account.h"

namespace stackbond {
namespace {

constexpr uint64_t huge_count = uint64_t{1} << 62;

BundleAccount make_account(uint64_t handed_count) {
  BundleAccount account;
  account.start_term(SessionId{1}, std::nullopt);
  for (uint64_t index = 0; index < handed_count; ++index) account.record_handed_to_owner();
  return account;
}

uint64_t count_explained_packets(const BundleAccount& account) {
  const PacketCounts counts = account.get_downstream_counts();
  return counts.delivered + counts.queue_dropped + counts.undelivered.get_total();
}

TEST(BundleAccountTest, SiteExplainsNoMorePacketsThanItWasSent) {
  BundleAccount account = make_account(1);
  account.apply_checkpoint(0, 0, SiteReport{0, huge_count, huge_count, huge_count, huge_count});
  EXPECT_EQ(account.get_downstream_counts().undelivered.get_total(), 1);
  EXPECT_EQ(account.get_pending_count(), 0);
  EXPECT_LE(account.get_upstream_counts().queue_dropped, 1 << 20);
}

TEST(BundleAccountTest, ReportAfterAFailoverWithoutOwnerCopyIsBounded) {
  BundleAccount account = make_account(1);
  account.start_recovery(0);
  account.start_term(SessionId{1}, std::nullopt);
  account.apply_checkpoint(0, 0, SiteReport{.passed_count = huge_count, .settled_before_term = huge_count});
  account.record_undelivered({huge_count, huge_count}, LossReason::unconfirmed);
  EXPECT_LT(count_explained_packets(account), uint64_t{1} << 29);
  EXPECT_LT(account.get_upstream_counts().undelivered.get_total(), uint64_t{1} << 29);
}

TEST(BundleAccountTest, RandomReportsLowerNoCounterAndInventNoPacket) {
  SeededRandom random(4);
  const auto draw_count = [&] { return random.generate_uint64() >> (random.generate_uint64() % 2 == 0 ? 1 : 54); };
  BundleAccount account = make_account(0);
  for (uint64_t handed_count = 1; handed_count <= 2000; ++handed_count) {
    const PacketCounts before = account.get_downstream_counts();
    account.record_handed_to_owner();
    if (handed_count % 7 == 0) account.start_term(SessionId{1}, std::nullopt);
    account.apply_checkpoint(0, 0, SiteReport{draw_count(), draw_count(), draw_count(), draw_count()});
    const PacketCounts after = account.get_downstream_counts();
    ASSERT_GE(after.delivered, before.delivered);
    ASSERT_TRUE(std::ranges::equal(after.undelivered.values, before.undelivered.values, std::greater_equal()));
    ASSERT_EQ(count_explained_packets(account) + account.get_pending_count(), handed_count);
  }
}

TEST(BundleAccountTest, CountsNoPacketTwiceAfterTheLossOfHolderAndOwner) {
  BundleAccount account = make_account(100);
  account.start_recovery(/*held_count=*/5);
  account.start_term(SessionId{1}, std::nullopt);
  account.apply_checkpoint(0, 0, SiteReport{.delivered_count = 90, .settled_before_term = 90});
  EXPECT_EQ(account.get_downstream_counts().undelivered[LossReason::unconfirmed], 15);
  EXPECT_EQ(count_explained_packets(account), 105);
}

TEST(BundleAccountTest, CountsAnEarlierHoldersUpstreamPacketsOnce) {
  BundleAccount holder;
  holder.start_session(SessionId{1});
  holder.record_undelivered({0, 50}, LossReason::ignored);
  BundleAccount replica = holder;
  replica.start_recovery(0);
  holder.record_delivered(60, 0);
  const auto merge_twice = [&](BundleAccount& successor) {
    successor.merge_upstream_total(holder.encode_upstream_total());
    EXPECT_FALSE(successor.merge_upstream_total(holder.encode_upstream_total()));
    return successor.get_upstream_counts().undelivered[LossReason::unconfirmed];
  };

  BundleAccount same_session = replica;
  EXPECT_EQ(merge_twice(same_session), 10);
  same_session.record_undelivered({63, 63}, LossReason::unconfirmed);
  EXPECT_EQ(merge_twice(same_session), 13);

  BundleAccount next_session = replica;
  next_session.start_term(SessionId{2}, std::nullopt);
  next_session.record_delivered(100, 0);
  EXPECT_EQ(merge_twice(next_session), 10);

  holder.record_undelivered({60, uint64_t{1} << 40}, LossReason::ignored);
  EXPECT_EQ(merge_twice(replica), 0);
}

TEST(BundleAccountTest, HeldPacketsOfAReplicaMayHaveReachedTheOwner) {
  BundleAccount account = make_account(100);
  account.start_recovery(/*held_count=*/5);
  account.start_term(SessionId{1}, make_account(103));
  EXPECT_EQ(count_explained_packets(account) + account.get_pending_count(), 105);
}

TEST(BundleAccountTest, HeldPacketsOfAReplicaMayHaveBeenDroppedBeforeTheOwnersTerm) {
  BundleAccount account = make_account(100);
  account.start_recovery(/*held_count=*/5);
  BundleAccount copy = make_account(100);
  copy.record_event(GatewayEvent::no_owner, 5);
  account.start_term(SessionId{1}, copy);
  EXPECT_EQ(count_explained_packets(account) + account.get_pending_count(), 105);
}

}  // namespace
}  // namespace stackbond

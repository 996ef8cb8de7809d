#include "group/epoch_log.h"

#include <gmock/gmock.h>

#include "wire/management.pb.h"

namespace stackbond {
namespace {

ledger::BundleRecord make_record(uint32_t epoch, uint32_t owner_id, uint64_t session_id = 1) {
  ledger::BundleRecord record;
  record.set_epoch(epoch);
  record.set_owner_id(owner_id);
  record.set_owner_incarnation(100 * owner_id);
  record.mutable_session()->set_id(session_id);
  return record;
}

TEST(EpochLog, DerivesTheReasonFromTwoRecords) {
  const ledger::BundleRecord owned = make_record(1, 1);
  ledger::BundleRecord resigned = make_record(1, 0);
  resigned.set_is_resigned(true);
  ledger::BundleRecord suspended = make_record(2, 0);
  suspended.set_is_suspended(true);
  EXPECT_EQ(classify_epoch_change(owned, owned, false), std::nullopt);
  EXPECT_EQ(classify_epoch_change(make_record(0, 0), owned, true), EpochReason::join);
  EXPECT_EQ(classify_epoch_change(owned, make_record(2, 1, 2), false), EpochReason::new_session);
  EXPECT_EQ(classify_epoch_change(owned, make_record(2, 2), true), EpochReason::owner_failure);
  EXPECT_EQ(classify_epoch_change(owned, make_record(2, 2), false), EpochReason::planned_move);
  EXPECT_EQ(classify_epoch_change(owned, make_record(1, 0), false), EpochReason::idle);
  EXPECT_EQ(classify_epoch_change(owned, make_record(2, 0), false), EpochReason::subscriber_change);
  EXPECT_EQ(classify_epoch_change(owned, resigned, false), EpochReason::resignation);
  EXPECT_EQ(classify_epoch_change(resigned, make_record(2, 2), true), EpochReason::reassignment);
  EXPECT_EQ(classify_epoch_change(owned, suspended, false), EpochReason::suspension);
}

TEST(EpochLog, KeepsTheBestBidsAndDiscardsTheOldestChanges) {
  BidRanking ranking;
  for (uint16_t id = 1; id <= 6; ++id)
    ranking.add_bid({{.seed = id == 2 ? 60U : 50U, .headroom = 0.1 * id}, ServerId{id}});
  EpochLog log;
  log.record_auction(BundleId{7}, Epoch{1}, ranking);
  log.record_change({BundleId{7}, Epoch{1}, ServerId{2}, no_server, EpochReason::join, TimePoint(1s)}, true);
  log.record_change({BundleId{7}, Epoch{2}, ServerId{2}, ServerId{2}, EpochReason::new_session, TimePoint(2s)}, false);

  management::Response response;
  log.describe_changes(BundleId{7}, TimePoint(5s), response);
  ASSERT_EQ(response.epoch_changes_size(), 2);
  EXPECT_THAT(response.epoch_changes(0).bids(), testing::IsEmpty());
  const management::EpochChange& join = response.epoch_changes(1);
  EXPECT_EQ(join.age_ms(), 4000);
  EXPECT_EQ(join.eligible_bid_count(), 6);
  std::vector<uint32_t> bidder_ids;
  for (const management::AuctionBid& bid : join.bids()) bidder_ids.push_back(bid.server_id());
  EXPECT_THAT(bidder_ids, testing::ElementsAre(2, 6, 5, 4));
  EXPECT_EQ(log.get_counters().get_total(), 1);

  for (size_t index = 1; index < EpochLog::max_entry_count; ++index) log.record_change({BundleId{8}}, false);
  response.Clear();
  log.describe_changes(BundleId{7}, TimePoint(5s), response);
  ASSERT_EQ(response.epoch_changes_size(), 1);
  EXPECT_EQ(response.epoch_changes(0).reason(), "new_session");
}

}  // namespace
}  // namespace stackbond

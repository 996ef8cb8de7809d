#include "tests/gateway/forwarder_fixture.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SharedTrunkTest : public ForwarderTest {
 protected:
  SharedTrunkTest() {
    claim_bundle(1, first_shard);
    claim_bundle(2, second_shard);
  }

  void send_on_both_shards() {
    send_upstream(1);
    send_upstream(2);
    run_for(10ms);
  }
};

TEST_F(SharedTrunkTest, OneConnectionServesBothShards) {
  send_on_both_shards();
  EXPECT_EQ(owner_streams_.last_stream_id, 1);
  EXPECT_EQ(owned_[1].settled_below, 1);
  EXPECT_EQ(owned_[2].settled_below, 1);
}

TEST_F(SharedTrunkTest, ExpiredLeaseDefersOnlyItsShard) {
  forwarder_.set_lease_deadline(first_shard, now_);
  send_on_both_shards();
  EXPECT_THAT(core_.received[1], IsEmpty());
  EXPECT_THAT(core_.received[2], ElementsAre(0));
  forwarder_.set_lease_deadline(first_shard, now_ + 1s);
  send_on_both_shards();
  EXPECT_THAT(core_.received[1], ElementsAre(0, 1));
}

TEST_F(SharedTrunkTest, OwnerHoldsRecordsUntilASilentGatewayReportsItsLease) {
  const size_t read_size = std::exchange(read_bytes_per_millisecond_, 0);
  send_on_both_shards();
  forwarder_.set_lease_deadline(first_shard, now_);
  run_for(450ms, [&](int) { send_upstream(1); });
  // The confirmations arrive before the answer to the heartbeat.
  read_bytes_per_millisecond_ = 1;
  run_for(5ms);
  EXPECT_TRUE(trunks_.get_client(first_shard).is_holding());
  read_bytes_per_millisecond_ = read_size;
  run_for(2 * trunk::heartbeat_interval);
  EXPECT_TRUE(trunks_.get_client(first_shard).is_holding());
  EXPECT_FALSE(trunks_.get_client(second_shard).is_holding());
  forwarder_.set_lease_deadline(first_shard, now_ + 1s);
  run_for(2 * trunk::heartbeat_interval);
  EXPECT_EQ(core_.received[1].size(), 451);
}

TEST_F(SharedTrunkTest, OwnerLearnsOfAnExpiredLeaseWithinOneHeartbeat) {
  forwarder_.set_lease_deadline(first_shard, now_);
  run_for(trunk::heartbeat_interval + 5ms);
  EXPECT_THAT(trunks_.list_unleased_shards(), ElementsAre(first_shard));
  EXPECT_THAT(trunks_.list_reachable_shards(), ElementsAre(first_shard, second_shard));
  forwarder_.set_lease_deadline(first_shard, now_ + 1s);
  run_for(trunk::heartbeat_interval + 5ms);
  EXPECT_THAT(trunks_.list_unleased_shards(), IsEmpty());
  EXPECT_THAT(disconnected_ids_, IsEmpty());
}

TEST_F(SharedTrunkTest, LongLossOfTheLeaseEndsTheTermsOfItsShard) {
  forwarder_.set_lease_deadline(first_shard, now_);
  run_for(3900ms);
  EXPECT_THAT(disconnected_ids_, IsEmpty());
  run_for(200ms);
  EXPECT_THAT(disconnected_ids_, ElementsAre(first_shard));
  EXPECT_THAT(trunks_.list_reachable_shards(), ElementsAre(second_shard));
}

TEST_F(SharedTrunkTest, SuspensionHoldsOnlyItsShard) {
  forwarder_.suspend_shard(first_shard, now_, 1s);
  run_for(5ms);
  EXPECT_TRUE(forwarder_.is_suspended(first_shard));
  send_on_both_shards();
  EXPECT_THAT(core_.received[1], IsEmpty());
  EXPECT_EQ(owned_[2].settled_below, 1);
  EXPECT_THAT(disconnected_ids_, IsEmpty());
}

TEST_F(SharedTrunkTest, OwnerAttachesAgainWhenTheShardReopens) {
  forwarder_.close_shard(first_shard);
  run_for(1s);
  EXPECT_THAT(trunks_.list_reachable_shards(), ElementsAre(second_shard));
  forwarder_.open_shard(first_shard, now_);
  run_for(2ms);
  EXPECT_THAT(trunks_.list_reachable_shards(), ElementsAre(first_shard, second_shard));
  EXPECT_EQ(owner_streams_.last_stream_id, 1);
}

TEST_F(SharedTrunkTest, TrunkThatCarriesDataOnlyDownstreamIsUnreachable) {
  is_upstream_open_ = false;
  run_for(2 * trunk::silence_timeout, [this](int /*index*/) { send_downstream(1, 1, 100); });
  EXPECT_GT((flows_[{1, 1}].received_count), 0);
  EXPECT_THAT(trunks_.list_reachable_shards(), IsEmpty());
}

}  // namespace
}  // namespace stackbond

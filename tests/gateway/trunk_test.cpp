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

TEST_F(SharedTrunkTest, GatewayBeyondItsWriteBudgetHoldsADownloadButNoCall) {
  // Returns whether the packet has left in the same poll.
  const auto try_write_packet = [this](uint16_t port, size_t size) {
    send_downstream(1, port, size);
    forwarder_.poll(now_);
    return !gateway_streams_.take_output(StreamId{1}).empty();
  };
  for (int count = 0; count < 100; ++count) try_write_packet(1, 1000);
  EXPECT_FALSE(try_write_packet(1, 1000));
  EXPECT_TRUE(try_write_packet(2, 200));
  EXPECT_FALSE(try_write_packet(1, 1000));
}

TEST_F(SharedTrunkTest, OwnerBeyondItsWriteBudgetWritesOnRequest) {
  const auto try_write_packet = [this](bool requests_write) {
    send_upstream(1);
    if (requests_write) trunks_.get_client(first_shard).request_write();
    trunks_.poll(now_);
    return !owner_streams_.take_output(StreamId{1}).empty();
  };
  for (int count = 0; count < 100; ++count) try_write_packet(/*requests_write=*/false);
  EXPECT_FALSE(try_write_packet(/*requests_write=*/false));
  EXPECT_TRUE(try_write_packet(/*requests_write=*/true));
  EXPECT_FALSE(try_write_packet(/*requests_write=*/false));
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

// The owner has a trunk to each of two gateways, and has read in the ledger that the first holds the shard.
class HolderSearchTest : public ForwarderTest {
 protected:
  HolderSearchTest() {
    holder_.open_shard(first_shard, now_);
    owner_.set_routes({.monitored_addresses = {holder_address_, successor_address_}});
    owner_.set_address(first_shard, holder_address_);
    exchange_messages(200ms);
    holder_.set_lease_deadline(first_shard, now_);
    exchange_messages(200ms);
  }

  void exchange_messages(Duration duration) {
    run_for(duration, [this](int /*index*/) {
      owner_.poll(now_);
      for (const StreamId id : {StreamId{1}, StreamId{2}}) {
        if (id == StreamId{1} && is_holder_silent_) continue;
        if (const Bytes data = client_streams_.take_output(id); !data.empty())
          shared_acceptor_.handle_stream_data(id, data, now_);
        get_forwarder(id).poll(now_);
        if (const Bytes data = accepted_streams_.take_output(id); !data.empty())
          owner_.handle_stream_data(id, data, now_);
      }
    });
  }

  void stop_holder_with_lease() {
    holder_.set_lease_deadline(first_shard, no_deadline);
    exchange_messages(200ms);
    is_holder_silent_ = true;
  }

  Forwarder& get_forwarder(StreamId id) { return id == StreamId{1} ? holder_ : successor_; }

  bool is_claim_received(Forwarder& forwarder, uint32_t id) {
    owner_.get_client(first_shard)
        .send_record(trunk::Claim{
            BundleId{id}, {Epoch{1}}, Incarnation{1}, SessionId{1}, {get_address(id).to_ipv4()}, {}, first_shard});
    exchange_messages(10ms);
    return forwarder.get_fence(first_shard).find_bundle(BundleId{id}) != nullptr;
  }

  SocketAddress holder_address_ = *SocketAddress::parse("10.0.0.1:4703");
  SocketAddress successor_address_ = *SocketAddress::parse("10.0.0.2:4703");
  BufferedStreams accepted_streams_;
  BufferedStreams client_streams_;
  int attachment_count_ = 0;
  bool is_holder_silent_ = false;
  Forwarder holder_{core_, counters_, capture_, random_};
  Forwarder successor_{core_, counters_, capture_, random_};
  StreamAcceptor shared_acceptor_{group_key_, accepted_streams_, random_,
                                  [this](StreamId id, SecureStream& stream, ByteView message) {
                                    return get_forwarder(id).handle_trunk_message(id, stream, message, now_);
                                  },
                                  [this](StreamId id) { get_forwarder(id).remove_trunk(id); }};
  TrunkSet owner_{group_key_,
                  client_streams_,
                  random_,
                  {[this](ShardId) { ++attachment_count_; }, [](ShardId) {}, [](ByteView) { return true; }}};
};

TEST_F(HolderSearchTest, OwnerFindsTheSuccessorWithoutTheLedger) {
  successor_.open_shard(first_shard, now_);
  exchange_messages(5ms);
  EXPECT_TRUE(is_claim_received(successor_, 1));
  owner_.set_address(first_shard, holder_address_);
  owner_.set_address(first_shard, successor_address_);
  exchange_messages(200ms);
  EXPECT_TRUE(is_claim_received(successor_, 2));
  EXPECT_EQ(attachment_count_, 2);
}

TEST_F(HolderSearchTest, OwnerFindsTheSuccessorOfASilentHolder) {
  stop_holder_with_lease();
  exchange_messages(500ms);
  successor_.open_shard(first_shard, now_);
  exchange_messages(5ms);
  EXPECT_TRUE(is_claim_received(successor_, 1));
}

TEST_F(HolderSearchTest, OwnerFindsTheSuccessorOfAHolderThatRefusesConnections) {
  stop_holder_with_lease();
  owner_.handle_stream_closed(StreamId{1});
  for (int index = 0; index < 50; ++index) {
    exchange_messages(10ms);
    if (client_streams_.last_stream_id > 2) owner_.handle_stream_closed(StreamId{client_streams_.last_stream_id});
  }
  successor_.open_shard(first_shard, now_);
  exchange_messages(5ms);
  ASSERT_EQ(attachment_count_, 2);
  EXPECT_TRUE(is_claim_received(successor_, 1));
}

TEST_F(HolderSearchTest, OwnerFollowsAHandoverWithoutTheLedger) {
  holder_.set_lease_deadline(first_shard, no_deadline);
  holder_.suspend_shard(first_shard, now_, 1s);
  exchange_messages(10ms);
  successor_.import_handover(first_shard, holder_.finish_suspension(first_shard), now_);
  holder_.detach_shard(first_shard, [](BundleId, ByteView) {});
  successor_.open_shard(first_shard, now_);
  exchange_messages(200ms);
  EXPECT_TRUE(is_claim_received(successor_, 1));
  EXPECT_EQ(attachment_count_, 1);
}

TEST_F(HolderSearchTest, SuccessorWaitsOnlyForOwnersWithTerms) {
  const trunk::Token idle_token{3};
  successor_.import_handover(first_shard, {.trunk_tokens = {idle_token}}, now_);
  EXPECT_FALSE(successor_.has_unresumed_trunk(first_shard));
  successor_.open_shard(first_shard, now_);
  exchange_messages(5ms);
  ASSERT_TRUE(is_claim_received(successor_, 1));
  const trunk::Token owner_token = successor_.get_fence(first_shard).find_bundle(BundleId{1})->trunk_token;
  successor_.import_handover(first_shard, {.trunk_tokens = {idle_token, owner_token}}, now_);
  EXPECT_TRUE(successor_.has_unresumed_trunk(first_shard));
}

TEST_F(HolderSearchTest, EndsWhenTheLeaseReturns) {
  holder_.set_lease_deadline(first_shard, no_deadline);
  exchange_messages(200ms);
  successor_.open_shard(first_shard, now_);
  exchange_messages(200ms);
  EXPECT_TRUE(is_claim_received(holder_, 1));
  EXPECT_EQ(attachment_count_, 1);
}

}  // namespace
}  // namespace stackbond

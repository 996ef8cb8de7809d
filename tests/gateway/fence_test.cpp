#include "gateway/forwarding/epoch_fence.h"
#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

TEST_F(GatewayTest, NewClaimFencesPreviousOwnerAndContinuesSequence) {
  TrunkPeer first = connect_trunk(first_owner);
  TrunkPeer second = connect_trunk(second_owner);
  EXPECT_THAT(first.send_claim(1), ElementsAre("accepted at 0"));
  EXPECT_THAT(first.send_packet(1, 0), ElementsAre("confirmed below 1"));
  EXPECT_THAT(second.send_claim(2), ElementsAre("accepted at 1"));
  EXPECT_THAT(first.send_packet(1, 1), ElementsAre("fenced 1"));
  EXPECT_THAT(first.send_packet(2, 1), IsEmpty());
  EXPECT_THAT(first.send_claim(1, 1), ElementsAre("fenced 1"));
  EXPECT_THAT(second.send_packet(2, 1), ElementsAre("confirmed below 2"));
  EXPECT_THAT(core_port_.written, ElementsAre(Pair(1, 0), Pair(2, 1)));
  EXPECT_EQ(get_counter("stale_epoch_records"), 2);
}

TEST_F(GatewayTest, RejectsSameEpochFromAnotherIncarnation) {
  TrunkPeer first = connect_trunk(first_owner);
  first.send_claim(1);
  EXPECT_THAT(connect_trunk(second_owner).send_claim(1, 5), ElementsAre("fenced 1"));
  EXPECT_THAT(first.send_packet(1, 0), ElementsAre("confirmed below 1"));
}

TEST_F(GatewayTest, IgnoresDelayedRecordsOfEarlierTrunk) {
  TrunkPeer earlier = connect_trunk(first_owner);
  TrunkPeer later = connect_trunk(first_owner);
  earlier.send_claim(1, 0);
  EXPECT_THAT(later.send_claim(1, 2), ElementsAre("accepted at 0"));
  EXPECT_THAT(earlier.send_packet(1, 0), IsEmpty());
  EXPECT_THAT(earlier.send_claim(1, 1), ElementsAre("fenced 1"));
  EXPECT_THAT(later.send_packet(1, 0), ElementsAre("confirmed below 1"));
}

TEST_F(GatewayTest, LedgerFencesOwnerWithoutNewClaim) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  commit_epoch(2, Incarnation{});
  run_ledger();
  EXPECT_THAT(owner.send_packet(1, 0), ElementsAre("fenced 1"));
  EXPECT_THAT(owner.send_claim(2), ElementsAre("fenced 2"));
  EXPECT_THAT(core_port_.written, IsEmpty());
}

TEST_F(GatewayTest, LaggingLedgerDoesNotLowerFence) {
  commit_epoch(1, first_owner);
  commit_epoch(1, Incarnation{});
  TrunkPeer owner = connect_trunk(second_owner);
  owner.send_claim(2);
  run_ledger();
  EXPECT_THAT(connect_trunk(first_owner).send_claim(1), ElementsAre("fenced 1"));
  EXPECT_THAT(owner.send_packet(2, 0), ElementsAre("confirmed below 1"));
}

// The successor of an evicted owner writes no notice, and the previous holder may have admitted it.
TEST_F(GatewayTest, NewHolderRefusesAnOwnerWhoseMembershipHasEnded) {
  const std::string member_key = make_member_key(ServerId{5});
  ledger::MemberRecord member;
  const auto write_member = [&] {
    store_.write_key(member_key, member.SerializeAsString());
    return static_cast<uint64_t>(store_.read_key(member_key).revision);
  };
  trunk::Claim claim{.bundle_id = bundle_id,
                     .term = {Epoch{1}},
                     .incarnation = first_owner,
                     .session_id = first_session,
                     .addresses = site_addresses,
                     .shard_id = ShardId{1},
                     .owner_id = ServerId{5},
                     .member_revision = write_member()};
  commit_epoch(1, first_owner);
  run_ledger();
  EXPECT_THAT(connect_trunk(first_owner).send_records(claim), ElementsAre("accepted at 0"));

  ++claim.term.claim_index;
  member.set_is_evicted(true);
  write_member();
  restart_gateway();
  EXPECT_THAT(connect_trunk(first_owner).send_records(claim), ElementsAre("fenced 1"));
  store_.apply_transaction({.writes = {{member_key, std::nullopt}}});
  restart_gateway();
  EXPECT_THAT(connect_trunk(first_owner).send_records(claim), ElementsAre("fenced 1"));

  // The gateway has not read this registration yet.
  member.set_is_evicted(false);
  claim.term = {Epoch{3}};
  claim.incarnation = second_owner;
  claim.member_revision = write_member();
  EXPECT_THAT(connect_trunk(second_owner).send_records(claim), ElementsAre(testing::StartsWith("accepted")));
}

TEST_F(GatewayTest, RejectsAndCountsSequenceErrors) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  owner.send_packet(1, 0);
  EXPECT_THAT(owner.send_packet(1, 0), IsEmpty());
  EXPECT_THAT(owner.send_packet(1, 2), IsEmpty());
  EXPECT_THAT(owner.send_records(trunk::Skip{bundle_id, Epoch{1}, {0, 3}, LossReason::passed}), IsEmpty());
  EXPECT_THAT(owner.send_records(trunk::Skip{bundle_id, Epoch{1}, {1, 0}, LossReason::passed}), IsEmpty());
  EXPECT_THAT(core_port_.written, ElementsAre(Pair(1, 0)));
  EXPECT_EQ(get_counters().sequence_errors(), 4);
}

TEST_F(GatewayTest, NewSessionRestartsSequenceAndKeepsCounters) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  owner.send_packet(1, 0);
  EXPECT_THAT(owner.send_claim(2, 0, SessionId{12}), ElementsAre("fenced 1", "accepted at 0"));
  owner.send_packet(2, 0);
  EXPECT_EQ(get_counters().up().delivered_packets(), 2);
}

TEST_F(GatewayTest, AcceptsOnlySubscriberSourceAddresses) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  EXPECT_THAT(owner.send_packet(1, 0, *IpAddress::parse("100.64.0.3")), ElementsAre("source_address [0, 1)"));
  EXPECT_THAT(owner.send_packet(1, 1, *IpAddress::parse("2001:db8:0:3::1")), ElementsAre("source_address [1, 2)"));
  EXPECT_THAT(owner.send_packet(1, 2, *IpAddress::parse("::")), ElementsAre("source_address [2, 3)"));
  EXPECT_THAT(owner.send_records(trunk::UpstreamPacket{bundle_id, Epoch{1}, 3, view_bytes("E")}),
              ElementsAre("source_address [3, 4)"));
  EXPECT_THAT(owner.send_packet(1, 4, *IpAddress::parse("2001:db8:0:2::99")), ElementsAre("confirmed below 5"));
  EXPECT_THAT(core_port_.written, ElementsAre(Pair(1, 4)));
  const management::DirectionCounters counters = get_counters().up();
  EXPECT_EQ(counters.source_rejected_packets(), 4);
  EXPECT_EQ(counters.lost_packets(), 0);
}

TEST_F(GatewayTest, ClosesStreamsWithWrongKeyMalformedRecordOrNoTraffic) {
  const StreamId forged_id = streams_.connect_stream({});
  StreamClient forged(Key{2}, StreamPurpose::trunk, make_exchange(forged_id));
  forged.get_stream().send_message({});
  EXPECT_THAT(forged.receive_messages(), IsEmpty());

  TrunkPeer malformed = connect_trunk(first_owner);
  malformed.client.get_stream().send_message(Bytes{0, 1, 2});
  EXPECT_THAT(malformed.receive_records(), IsEmpty());
  EXPECT_THAT(streams_.closed_ids, ElementsAre(forged_id, malformed.stream_id));
  EXPECT_EQ(get_counter("streams_rejected"), 2);

  const TrunkPeer idle = connect_trunk(first_owner);
  gateway_->poll(now_ + 60s);
  EXPECT_TRUE(streams_.closed_ids.contains(idle.stream_id));
}

// The destinations that all threads of a gateway share.
struct SharedDestinations final : CorePort {
  void write_packets(std::span<CorePacket> /*packets*/, const WriteOptions& /*options*/) override {}
  void add_destination(const IpPrefix& prefix, BundleId id) override { bundle_ids[prefix.address.to_ipv4()] = id; }

  std::map<uint32_t, BundleId> bundle_ids;
};

TEST(EpochFenceTest, RestoresAnAddressThatABundleOfAnotherThreadHadMeanwhile) {
  SharedDestinations destinations;
  AddressTable<FencedBundle> table(destinations);
  AddressTable<FencedBundle> other_table(destinations);
  EpochFence fence(ShardId{1}, table, {});
  EpochFence other_fence(ShardId{2}, other_table, {});
  const SubscriberAddresses addresses{.ipv4_address = 7};
  fence.get_or_create_bundle(BundleId{1}, Epoch{1}, addresses).epoch = Epoch{1};
  other_fence.get_or_create_bundle(BundleId{2}, Epoch{1}, addresses);
  fence.get_or_create_bundle(BundleId{1}, Epoch{3}, addresses);
  EXPECT_THAT(destinations.bundle_ids, ElementsAre(Pair(7, BundleId{1})));
}

}  // namespace
}  // namespace stackbond

#include "gateway/shard/standby_records.h"
#include "ledger/account_record.h"
#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

using GatewayRestart = GatewayTest;

TEST_F(GatewayRestart, ServesNoTrunkBeforeReadingLedger) {
  commit_epoch(2, second_owner);
  start_gateway();
  TrunkPeer current = connect_trunk(second_owner);
  current.client.get_stream().send_message({});
  EXPECT_THAT(current.receive_records(), ElementsAre("heartbeat"));
  EXPECT_THAT(connect_trunk(first_owner).send_claim(1), IsEmpty());
  EXPECT_FALSE(query_gateway().gateway().is_ready());

  run_ledger();
  EXPECT_THAT(current.receive_records(), ElementsAre("open"));
  EXPECT_THAT(core_port_.written, IsEmpty());
}

TEST_F(GatewayRestart, FinalAccountsHaveTheLastCheckpointOfEachEndedTerm) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  send_core_packets(3);
  owner.send_records(trunk::Checkpoint{.bundle_id = bundle_id, .epoch = Epoch{1}, .sent_bytes = 100});
  gateway_->end_terms(now_);
  EXPECT_THAT(owner.send_records(trunk::Checkpoint{.bundle_id = bundle_id, .epoch = Epoch{1}, .sent_bytes = 200}),
              ElementsAre("close"));
  EXPECT_THAT(owner.send_signal(trunk::SignalKind::open), IsEmpty());
  EXPECT_THAT(owner.send_claim(1, 1), IsEmpty());
  EXPECT_EQ(sum_traffic_bytes(gateway_->export_accounts().at({ShardId{1}, 0}).accounts(0)), 200);
}

// The parameter tells whether the restore has found the gateway's tenure to be the last one of the lost ledger.
class GatewayRestore : public GatewayTest, public testing::WithParamInterface<bool> {};

TEST_P(GatewayRestore, ResumesAtTheFinalPositionOnlyOfTheRestoredTenure) {
  commit_epoch(1, first_owner);
  run_ledger();
  TrunkPeer before = connect_trunk(first_owner);
  before.send_claim(1);
  for (const SequenceNumber sequence : {0, 1, 2}) before.send_packet(1, sequence);
  const management::ShardStatus status = query_gateway().gateway().shards(0);
  EXPECT_TRUE(status.has_lease());
  gateway_->end_terms(now_);
  const FinalAccounts accounts = gateway_->export_accounts();
  store_.drop_clients();
  ledger::ShardRecord restored;
  restored.set_holder_id(1);
  restored.set_tenure(1);
  restored.set_restored_tenure(GetParam() ? status.tenure() : status.tenure() + 1);
  store_.write_key(make_shard_key(ShardId{1}), restored.SerializeAsString());
  commit_epoch(1001, Incarnation{});
  const FinalAccountWriter writer(store_, GatewayId{1}, accounts);
  store_.run_callbacks();
  restart_gateway();
  TrunkPeer after = connect_trunk(second_owner);
  EXPECT_THAT(after.send_claim(1002), ElementsAre(GetParam() ? "accepted at 3" : "accepted without position"));

  // The ledger still has the final position, which this tenure has passed.
  after.send_packet(1002, 3);
  restart_gateway();
  EXPECT_THAT(connect_trunk(first_owner).send_claim(1003), ElementsAre("accepted without position"));
}

INSTANTIATE_TEST_SUITE_P(IsLastTenure, GatewayRestore, testing::Bool());

TEST_F(GatewayRestart, RequestedPositionsIncludeTheWritesThatAwaitTheirProbes) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  owner.send_packet(1, 0);
  core_port_.failed_router_indexes = {0};
  for (const SequenceNumber sequence : {1, 2}) owner.send_packet(1, sequence);
  ASSERT_EQ(core_port_.written.size(), 3);
  const Incarnation tenure{query_gateway().gateway().shards(0).tenure()};
  StreamClient requester(group_key, StreamPurpose::standby, make_exchange(streams_.connect_stream({})));
  requester.get_stream().send_message(standby::StandbyRecords::encode_message(
      standby::PositionRequest{ShardId{1}, tenure, SocketAddress::parse("192.0.2.1:4703").value()}));
  requester.receive_messages();

  const StreamId report_id{streams_.last_stream_id};
  BufferedStreams successor_output;
  SecureStream successor(group_key, std::nullopt, successor_output, report_id, random_);
  std::vector<SequenceNumber> positions;
  const auto read_report = [&]<typename Record>(const Record& record) {
    if constexpr (std::is_same_v<Record, standby::PositionReport>) positions.push_back(record.positions.at(0).position);
  };
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(successor.handle_data(
        make_exchange(report_id)(successor_output.take_output(report_id)),
        [&](ByteView message) { return standby::StandbyRecords::parse_message(message, read_report); }));
  }
  EXPECT_THAT(positions, ElementsAre(3));
}

TEST_F(GatewayRestart, KeepsFenceOfPredecessor) {
  commit_epoch(2, second_owner);
  restart_gateway();
  TrunkPeer stale = connect_trunk(first_owner);
  EXPECT_THAT(stale.send_claim(1, 1), ElementsAre("fenced 1"));
  EXPECT_THAT(stale.send_claim(2), ElementsAre("fenced 2"));
  EXPECT_THAT(stale.send_packet(1, 0), IsEmpty());
  EXPECT_THAT(core_port_.written, IsEmpty());
}

TEST_F(GatewayRestart, ResumesAboveEverythingThatOwnerHadSent) {
  commit_epoch(1, first_owner);
  TrunkPeer before = connect_trunk(first_owner);
  before.send_claim(1);
  before.copy.term.holder = {.up_delivered_count = 3, .up_delivered_bytes = 300, .position = 3};
  before.copy.position.record_delivered(3);
  before.copy.position.record_unanswered(5);
  restart_gateway();
  TrunkPeer after = connect_trunk(first_owner);
  EXPECT_THAT(after.send_claim(1, 1, first_session, before.copy), ElementsAre("accepted at 5"));
  EXPECT_THAT(after.send_packet(1, 4), IsEmpty());
  after.send_packet(1, 5);
  EXPECT_THAT(core_port_.written, ElementsAre(Pair(1, 5)));
  EXPECT_EQ(get_counters().up().delivered_packets(), 4);
  EXPECT_EQ(get_counters().up().lost_packets_by_reason().at("unconfirmed"), 2);
}

TEST_F(GatewayRestart, RunningGatewayIgnoresOwnerCopy) {
  TrunkPeer before = connect_trunk(first_owner);
  before.send_claim(1);
  before.send_packet(1, 0);
  before.copy.term.owner.forwarded_position = 5;
  before.copy.position.record_unanswered(5);
  EXPECT_THAT(connect_trunk(first_owner).send_claim(1, 1, first_session, before.copy), ElementsAre("accepted at 1"));
  EXPECT_EQ(get_counters().up().lost_packets(), 0);
}

TEST_F(GatewayRestart, WithoutCopyAcceptsNoPacketUntilSkipSetsPosition) {
  commit_epoch(1, first_owner);
  restart_gateway();
  TrunkPeer owner = connect_trunk(second_owner);
  EXPECT_THAT(owner.send_claim(2), ElementsAre("accepted without position"));
  EXPECT_THAT(owner.send_packet(2, 0), IsEmpty());
  EXPECT_THAT(owner.send_records(trunk::Skip{bundle_id, Epoch{2}, {40, 42}, LossReason::unconfirmed}),
              ElementsAre("unconfirmed [40, 42)"));
  owner.send_packet(2, 42);
  EXPECT_THAT(core_port_.written, ElementsAre(Pair(2, 42)));
}

TEST_F(GatewayRestart, LaterSessionStartsAtZero) {
  commit_epoch(1, first_owner);
  restart_gateway();
  commit_epoch(2, first_owner, SessionId{12});
  store_.run_callbacks();
  EXPECT_THAT(connect_trunk(first_owner).send_claim(2, 0, SessionId{12}), ElementsAre("accepted at 0"));
}

}  // namespace
}  // namespace stackbond

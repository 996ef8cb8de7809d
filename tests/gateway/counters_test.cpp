#include "gateway/forwarding/trunk_window.h"
#include "ledger/account_record.h"
#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

using testing::ElementsAre;

using GatewayCounters = GatewayTest;

TEST_F(GatewayCounters, ReportsFailedWriteBeforeConfirmingPastIt) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  core_port_.rejected_sequences = {1};
  const Bytes packet = make_ip_packet(site_address, core_address);
  const auto make_record = [&](SequenceNumber sequence) {
    return trunk::UpstreamPacket{bundle_id, Epoch{1}, sequence, packet};
  };
  EXPECT_THAT(owner.send_records(make_record(0), make_record(1), make_record(2)),
              ElementsAre("confirmed below 1", "core_port [1, 2)", "confirmed below 3"));
  EXPECT_EQ(get_counters().up().delivered_packets(), 2);
  EXPECT_EQ(get_counters().up().lost_packets_by_reason().at("core_port"), 1);
}

TEST_F(GatewayCounters, KeepsSkippedRangesUntilAgentHasSeenThem) {
  TrunkPeer first = connect_trunk(first_owner);
  first.send_claim(1);
  first.send_records(trunk::Skip{bundle_id, Epoch{1}, {0, 2}, LossReason::passed});
  first.send_packet(1, 2);
  first.send_records(trunk::Skip{bundle_id, Epoch{1}, {3, 6}, LossReason::gap_timeout},
                     trunk::Checkpoint{bundle_id, Epoch{1}, 0, SiteReport{.acknowledged_below = 3}});
  TrunkPeer second = connect_trunk(second_owner);
  EXPECT_THAT(second.send_claim(2), ElementsAre("accepted at 6"));
  EXPECT_THAT(second.copy.position.get_undelivered_ranges(), ElementsAre(SequenceRange{3, 6}));
  const management::DirectionCounters counters = get_counters().up();
  EXPECT_EQ(counters.lost_packets(), 5);
  EXPECT_EQ(counters.lost_packets_by_reason().at("passed"), 2);
  EXPECT_EQ(counters.lost_packets_by_reason().at("gap_timeout"), 3);
}

TEST_F(GatewayCounters, SteersDownstreamPacketsToCurrentOwner) {
  TrunkPeer first = connect_trunk(first_owner);
  TrunkPeer second = connect_trunk(second_owner);
  first.send_claim(1);
  send_core_packets(1, site_address, 1500);
  second.send_claim(2);
  send_core_packets(1, *IpAddress::parse("2001:db8:0:2::5"), 60);
  // Its source is the site too, which therefore gets the ICMP error.
  send_core_packets(1, site_address, 1501);
  send_core_packets(2, core_address);
  gateway_->handle_core_packet({});
  EXPECT_THAT(first.receive_records(), ElementsAre("packet of 1500 bytes", "fenced 1"));
  EXPECT_THAT(second.receive_records(), ElementsAre("packet of 60 bytes", "packet of 576 bytes"));
  EXPECT_EQ(get_counter("oversized_packets"), 1);
  EXPECT_EQ(get_counter("unknown_destination_packets"), 3);
}

TEST_F(GatewayCounters, AccountsForEveryDownstreamPacketAcrossOwnerFailure) {
  TrunkPeer first = connect_trunk(first_owner);
  first.send_claim(1);
  send_core_packets(100);
  first.send_records(trunk::Checkpoint{bundle_id, Epoch{1}, 5, SiteReport{.delivered_count = 60, .passed_count = 1}});
  EXPECT_EQ(get_counters().down().pending_packets(), 34);
  gateway_->handle_stream_closed(first.stream_id);
  send_core_packets(7);

  TrunkPeer second = connect_trunk(second_owner);
  second.send_claim(2);
  send_core_packets(10);
  const SiteReport report{.delivered_count = 90, .passed_count = 1, .settled_before_term = 81};
  second.send_records(trunk::Checkpoint{bundle_id, Epoch{2}, 0, report});
  const management::DirectionCounters counters = get_counters().down();
  EXPECT_EQ(counters.delivered_packets(), 90);
  EXPECT_EQ(counters.queue_dropped_packets(), 5);
  EXPECT_EQ(counters.lost_packets_by_reason().at("owner_failure"), 14);
  EXPECT_EQ(counters.lost_packets_by_reason().at("no_owner"), 7);
  EXPECT_EQ(counters.lost_packets(), 1 + 14 + 7);
  EXPECT_EQ(counters.pending_packets(), 0);
}

TEST_F(GatewayCounters, CountsPendingPacketsOfReplacedSessionAsUnconfirmed) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  send_core_packets(4);
  owner.send_claim(2, 0, SessionId{12});
  EXPECT_EQ(get_counters().down().lost_packets_by_reason().at("unconfirmed"), 4);
}

TEST_F(GatewayCounters, DropsAndCountsPacketsForCongestedTrunk) {
  constexpr size_t packet_count = 20'000;
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  send_core_packets(packet_count, site_address, 1500);
  const size_t received_count = owner.receive_records().size();
  EXPECT_LE(received_count, TrunkWindow::initial_size / 1500 + 1);
  const uint64_t dropped_count = get_counters().down().queue_dropped_packets();
  EXPECT_GT(dropped_count, 0);
  gateway_->handle_stream_closed(owner.stream_id);
  EXPECT_EQ(received_count + dropped_count + get_counters().down().lost_packets(), packet_count);
}

TEST_F(GatewayCounters, CountsEachOfTwoFailoversBeforeAClaim) {
  commit_epoch(1, first_owner);
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  restart_gateway();
  restart_gateway();
  connect_trunk(first_owner).send_claim(1, 1, first_session, owner.copy);
  EXPECT_EQ(get_counters().gateway_failovers(), 2);
}

TEST_F(GatewayCounters, BillsTheBytesThatOnlyTheOwnersCopyHas) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  owner.send_records(trunk::Checkpoint{.bundle_id = bundle_id, .epoch = Epoch{1}, .sent_bytes = 300});
  owner.copy.term.owner.sent_bytes = 500;
  owner.send_claim(1, 1, first_session, owner.copy);
  EXPECT_EQ(get_counters().down().delivered_bytes(), 500);
}

TEST_F(GatewayCounters, BillsAFencedOwnersLastBytesOnce) {
  TrunkPeer first = connect_trunk(first_owner);
  TrunkPeer second = connect_trunk(second_owner);
  first.send_claim(1);
  first.send_records(trunk::Checkpoint{.bundle_id = bundle_id, .epoch = Epoch{1}, .sent_bytes = 300});
  second.send_claim(2);
  second.send_records(trunk::Checkpoint{.bundle_id = bundle_id, .epoch = Epoch{2}, .sent_bytes = 20});
  first.copy.term.owner.sent_bytes = 500;
  const trunk::FinalAccount final_account{ShardId{1}, bundle_id, first.copy.encode_account()};
  first.send_records(final_account, final_account);
  EXPECT_EQ(get_counters().down().delivered_bytes(), 520);
  first.copy.term.owner.sent_bytes = 600;
  first.send_claim(1, 1, first_session, first.copy);
  EXPECT_EQ(get_counters().down().delivered_bytes(), 620);
}

TEST_F(GatewayCounters, FoldsOldRowsAndKeepsTheirFigures) {
  const auto read_stored_account = [&] {
    ledger::AccountChunk chunk;
    EXPECT_TRUE(chunk.ParseFromString(store_.read_key(make_account_prefix(ShardId{1}) + "0").value));
    return read_account(chunk.accounts().at(0));
  };
  const auto run_for = [&](Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      run_ledger();
      core_port_.return_probes(*gateway_);
    }
  };
  for (uint32_t epoch = 1; epoch <= 3; ++epoch) {
    commit_epoch(epoch, first_owner);
    restart_gateway();
    TrunkPeer owner = connect_trunk(first_owner);
    owner.send_claim(epoch);
    send_core_packets(2);
    owner.send_records(trunk::Checkpoint{.bundle_id = bundle_id, .epoch = Epoch{epoch}, .sent_bytes = 200});
    run_for(1s);
  }
  const Account before = read_stored_account();
  ASSERT_EQ(before.get_sections().at(0).terms.size(), 3);
  run_for(std::chrono::minutes(11));
  commit_epoch(4, Incarnation{});
  run_for(1s);
  const Account after = read_stored_account();
  EXPECT_EQ(after.get_sections().at(0).terms.size(), 1);
  // The replaced holder's row stays, so its counts may return after any time.
  ASSERT_EQ(after.get_sections().at(0).gateways.size(), 2);
  GatewayRow late_row{.key = after.get_sections()[0].gateways[0].key, .entered_count = 7, .handed_count = 2};
  late_row.queue_dropped_count = 5;
  const Account late_copy({.key = Generation{1}, .gateways = {late_row}});
  connect_trunk(first_owner).send_records(trunk::FinalAccount{ShardId{1}, bundle_id, late_copy.encode_bytes()});
  EXPECT_EQ(get_counters().down().queue_dropped_packets(), 5);
  EXPECT_EQ(after.compute_totals(), before.compute_totals());

  // The row also outlasts the next change of the holder, while the gateway that has failed is absent.
  run_for(1s);
  const std::string absent_key = make_gateway_key(GatewayId{2});
  ledger::GatewayRecord absent_gateway;
  absent_gateway.set_trunk_address("10.0.0.2:4703");
  store_.write_key(absent_key, absent_gateway.SerializeAsString());
  ledger::ShardRecord shard;
  ASSERT_TRUE(shard.ParseFromString(store_.read_key(make_shard_key(ShardId{1})).value));
  shard.mutable_outages(0)->set_gateway_id(2);
  store_.write_key(make_shard_key(ShardId{1}), shard.SerializeAsString());
  restart_gateway();
  run_for(std::chrono::minutes(11));
  ++late_row.entered_count;
  ++late_row.queue_dropped_count;
  const Account later_copy({.key = Generation{1}, .gateways = {late_row}});
  connect_trunk(first_owner).send_records(trunk::FinalAccount{ShardId{1}, bundle_id, later_copy.encode_bytes()});
  EXPECT_EQ(get_counters().down().queue_dropped_packets(), 6);

  store_.apply_transaction({.writes = {{absent_key, std::nullopt}}});
  run_for(std::chrono::minutes(21));
  commit_epoch(5, Incarnation{});
  run_for(1s);
  EXPECT_GT(read_stored_account().get_sections().at(0).gateway_base.end_index, late_row.key.tenure_index);
  EXPECT_EQ(get_counters().down().queue_dropped_packets(), 6);
}

TEST_F(GatewayCounters, SavesTheUsageOnRequest) {
  commit_epoch(1, first_owner);
  run_ledger();
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  run_ledger();
  owner.send_records(trunk::Checkpoint{.bundle_id = bundle_id, .epoch = Epoch{1}, .sent_bytes = 300});
  run_ledger();
  ASSERT_TRUE(get_counters().has_saved_usage());
  management::Request request;
  request.add_bundle_ids(to_underlying(bundle_id));
  request.set_saves_usage(true);
  StreamClient client(group_key, StreamPurpose::management, make_exchange(streams_.connect_stream({})));
  client.get_stream().send_message(view_bytes(request.SerializeAsString()));
  client.receive_messages();
  run_ledger();
  EXPECT_FALSE(get_counters().has_saved_usage());
  restart_gateway();
  EXPECT_EQ(get_counters().down().delivered_bytes(), 300);
}

}  // namespace
}  // namespace stackbond

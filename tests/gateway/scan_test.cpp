#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

TEST_F(GatewayTest, PagesOfAScanCountEachBundleOnce) {
  constexpr uint32_t bundle_count = 5000;
  for (uint32_t id = 1; id <= bundle_count; ++id) {
    ledger::BundleRecord record;
    record.set_ipv4_address(site_addresses.ipv4_address + id);
    record.set_gateway_id(1);
    store_.apply_transaction({.writes = {make_notice(BundleId{id}, record)}});
  }
  run_ledger();
  for (uint32_t id = 1; id <= bundle_count; ++id)
    send_core_packets(1, IpAddress::from_ipv4(site_addresses.ipv4_address + id));

  StreamClient client(group_key, StreamPurpose::management, make_exchange(streams_.connect_stream({})));
  management::Request request;
  request.mutable_scan();
  std::vector<uint64_t> lost_counts;
  do {
    client.get_stream().send_message(view_bytes(request.SerializeAsString()));
    management::Response response;
    ASSERT_TRUE(response.ParseFromString(to_byte_string(client.receive_messages().at(0))));
    EXPECT_EQ(response.scan().shard_id(), 1);
    lost_counts.push_back(response.scan().down().lost_packets_by_reason().at("no_owner"));
    request.mutable_scan()->set_start_index(response.scan().next_index());
  } while (request.scan().start_index() != 0);
  EXPECT_THAT(lost_counts, testing::ElementsAre(2048, 2048, 904));
}

TEST_F(GatewayTest, TotalsKeepALossThatALateCopyExplains) {
  commit_epoch(1, first_owner);
  TrunkPeer first = connect_trunk(first_owner);
  first.send_claim(1);
  restart_gateway();
  TrunkPeer second = connect_trunk(second_owner);
  second.send_claim(2);
  second.send_records(trunk::Skip{bundle_id, Epoch{2}, {5, 5}, LossReason::unconfirmed});
  const auto scan_lost_packets = [&] {
    StreamClient client(group_key, StreamPurpose::management, make_exchange(streams_.connect_stream({})));
    management::Request request;
    request.mutable_scan();
    client.get_stream().send_message(view_bytes(request.SerializeAsString()));
    management::Response response;
    EXPECT_TRUE(response.ParseFromString(to_byte_string(client.receive_messages().at(0))));
    return response.scan().up().lost_packets();
  };
  EXPECT_EQ(scan_lost_packets(), 5);
  first.copy.term.holder = {.up_delivered_count = 5, .position = 5};
  second.send_records(trunk::FinalAccount{ShardId{1}, bundle_id, first.copy.encode_account()});
  EXPECT_EQ(get_counters().up().lost_packets(), 0);
  EXPECT_EQ(scan_lost_packets(), 5);
}

TEST_F(GatewayTest, SiteCannotInventLossesInTheTotals) {
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  owner.send_packet(1, 0);
  owner.send_records(trunk::Checkpoint{bundle_id, Epoch{1}, 0, SiteReport{.queue_dropped_count = uint64_t{1} << 62}},
                     trunk::Skip{bundle_id, Epoch{1}, {1, 1'000'000}, LossReason::passed});

  StreamClient client(group_key, StreamPurpose::management, make_exchange(streams_.connect_stream({})));
  management::Request request;
  request.mutable_scan();
  client.get_stream().send_message(view_bytes(request.SerializeAsString()));
  management::Response response;
  ASSERT_TRUE(response.ParseFromString(to_byte_string(client.receive_messages().at(0))));
  EXPECT_EQ(response.scan().up().queue_dropped_packets(), 10'001);
  EXPECT_EQ(response.scan().up().lost_packets(), 10'001);
}

}  // namespace
}  // namespace stackbond

// Servers and gateways of two releases with the same stream_version exchange these messages during a rolling upgrade.

#include "gateway/shard/standby_records.h"
#include "tests/compatibility/stored_message.h"

namespace stackbond {
namespace {

static_assert(stream_version == 3, "replace the stored stream messages, and describe the upgrade in CHANGELOG.md");

const Bytes stream_packet{0x45, 1, 2, 3};
const std::vector<witness::BundleCount> bundle_counts{{BundleId{91}, 92}, {BundleId{93}, 94}};

template <typename Records, typename Record>
void expect_stored_record(const std::string& name, const Record& record) {
  const Bytes message = Records::encode_message(record);
  expect_stored_message(name, message);
  Bytes parsed;
  EXPECT_TRUE(Records::parse_message(message, [&](const auto& result) { parsed = Records::encode_message(result); }));
  EXPECT_EQ(parsed, message) << name;
}

BundleAccount make_filled_account() {
  BundleAccount::State state;
  uint64_t value = 100;
  for (PacketCounts* counts : {&state.closed_up, &state.closed_down}) {
    for (uint64_t* field : {&counts->delivered, &counts->delivered_bytes, &counts->queue_dropped}) *field = ++value;
    for (uint64_t& count : counts->undelivered.values) count = ++value;
  }
  for (uint64_t& count : state.gateway_counts.values) count = ++value;
  for (uint64_t& count : state.recovered_counts.emplace().values) count = ++value;
  SiteReport& report = state.report;
  for (uint64_t* field : {&state.handed_count, &state.position, &state.handed_before_term, &state.dropped_before_term,
                          &state.dropped_in_term, &state.sent_bytes_in_term, &state.owner_failure_count,
                          &report.delivered_count, &report.passed_count, &report.gap_timeout_count,
                          &report.settled_before_term, &report.queue_dropped_count, &report.acknowledged_below}) {
    *field = ++value;
  }
  state.session_id = SessionId{99};
  state.has_position = true;
  state.undelivered_ranges = {{97, 98}};
  return BundleAccount(state);
}

struct StoredStreamEndpoint final : StreamTransport {
  StoredStreamEndpoint(std::optional<StreamPurpose> purpose, uint64_t seed)
      : random(seed), stream(Key{1}, purpose, *this, StreamId{1}, random, /*max_usage_bytes=*/1) {}

  StreamId connect_stream(const SocketAddress& /*address*/) override { return StreamId{1}; }
  MutableByteView append_stream_data(StreamId /*id*/, size_t size) override {
    output.resize(output.size() + size);
    return MutableByteView(output).last(size);
  }
  [[nodiscard]] size_t get_backlog_size(StreamId /*id*/) const override { return 0; }
  void close_stream(StreamId /*id*/) override {}

  Bytes output;
  SeededRandom random;
  SecureStream stream;
};

TEST(StreamFormat, KeepsTheHelloTheEncryptionAndTheKeyChange) {
  StoredStreamEndpoint client(StreamPurpose::witness, 1);
  StoredStreamEndpoint server(std::nullopt, 2);
  ASSERT_TRUE(server.stream.handle_data(client.output, {}));
  ASSERT_TRUE(client.stream.handle_data(server.output, {}));
  for (StoredStreamEndpoint* endpoint : {&client, &client, &server}) endpoint->stream.send_message(stream_packet);
  expect_stored_message("stream.connecting_side", client.output);
  expect_stored_message("stream.accepting_side", server.output);
}

TEST(StreamFormat, KeepsTheRecordsOfATrunk) {
  using namespace trunk;  // NOLINT(google-build-using-namespace): the test names most of its records.
  const BundleId id{1};
  const Epoch epoch{2};
  const BundleAccount account = make_filled_account();
  expect_stored_message("trunk.signal",
                        encode_signal({.kind = SignalKind::starved, .shard_id = ShardId{3}, .token = Token{4}}));
  expect_stored_record<OwnerRecords>("trunk.owner.claim", Claim{.bundle_id = id,
                                                                .term = {epoch, 3},
                                                                .incarnation = Incarnation{4},
                                                                .session_id = SessionId{5},
                                                                .addresses = {6, 7},
                                                                .account = account,
                                                                .shard_id = ShardId{8}});
  expect_stored_record<OwnerRecords>(
      "trunk.owner.upstream_packet",
      UpstreamPacket{.bundle_id = id, .epoch = epoch, .sequence = 3, .packet = stream_packet});
  expect_stored_record<OwnerRecords>("trunk.owner.checkpoint", Checkpoint{.bundle_id = id,
                                                                          .epoch = epoch,
                                                                          .queue_dropped_count = 3,
                                                                          .report = account.get_state().report,
                                                                          .sent_bytes = 4});
  expect_stored_record<OwnerRecords>("trunk.owner.credit", Credit{.handled_bytes = 1});
  expect_stored_record<GatewayRecords>("trunk.gateway.claim_accepted",
                                       ClaimAccepted{.bundle_id = id, .term = {epoch, 3}, .account = account});
  expect_stored_record<GatewayRecords>("trunk.gateway.fenced", Fenced{.bundle_id = id, .epoch = epoch});
  expect_stored_record<GatewayRecords>(
      "trunk.gateway.confirmation",
      Confirmation{.bundle_id = id, .epoch = epoch, .next_sequence = 3, .delivered_bytes = 4});
  const auto expect_in_both_directions = [](const std::string& name, const auto& record) {
    expect_stored_record<OwnerRecords>("trunk.owner." + name, record);
    expect_stored_record<GatewayRecords>("trunk.gateway." + name, record);
  };
  expect_in_both_directions("skip",
                            Skip{.bundle_id = id, .epoch = epoch, .range = {3, 4}, .reason = LossReason::ignored});
  expect_in_both_directions("hold", Hold{.bundle_id = id, .epoch = epoch, .is_held = true});
  expect_in_both_directions("downstream_packet",
                            DownstreamPacket{.bundle_id = id, .epoch = epoch, .packet = stream_packet});
}

TEST(StreamFormat, KeepsTheRecordsOfAWitness) {
  using namespace witness;  // NOLINT(google-build-using-namespace): the test names most of its records.
  const HeldShard shard{
      .shard_id = ShardId{3}, .tenure = Incarnation{4}, .first_tenure = Incarnation{5}, .accounted_unix_ms = 6};
  expect_stored_record<Records>(
      "witness.heartbeat",
      Heartbeat{.send_time = 1, .sender = Incarnation{2}, .is_count_keeper = true, .shards = {shard}});
  const Vote vote{
      .shard_id = ShardId{2}, .tenure = Incarnation{3}, .grant_age = 4, .earlier_grant_age = 5, .accounted_unix_ms = 6};
  expect_stored_record<Records>("witness.answer", Answer{.send_time = 1, .votes = {vote}});
  expect_stored_record<Records>("witness.counts", Counts{.shard_id = ShardId{2},
                                                         .kind = CountKind::unreported,
                                                         .source = Incarnation{3},
                                                         .version = 4,
                                                         .counts = bundle_counts});
}

TEST(StreamFormat, KeepsTheRecordsOfAStandby) {
  using namespace standby;  // NOLINT(google-build-using-namespace): the test names most of its records.
  expect_stored_record<StandbyRecords>(
      "standby.offer", Offer{.shard_id = ShardId{1}, .gateway_id = GatewayId{2}, .tenure = Incarnation{3}});
  expect_stored_record<StandbyRecords>("standby.grant", Grant{.send_time = 1,
                                                              .record_revision = 2,
                                                              .has_complete_replica = true,
                                                              .is_draining = true,
                                                              .has_stable_path = true,
                                                              .working_trunk_count = 3,
                                                              .steady_trunk_count = 4});
  expect_stored_record<StandbyRecords>("standby.route_changed", RouteChanged());
  expect_stored_record<StandbyRecords>("standby.loss_report", LossReport{.shard_id = ShardId{1},
                                                                         .source = Incarnation{2},
                                                                         .number = 3,
                                                                         .exact_tenure = Incarnation{4},
                                                                         .dropped_counts = bundle_counts});
  expect_stored_record<StandbyRecords>("standby.forwarding_finished", ForwardingFinished());
}

TEST(StreamFormat, KeepsTheRecordsOfAHolder) {
  using namespace standby;  // NOLINT(google-build-using-namespace): the test names most of its records.
  expect_stored_record<HolderRecords>("holder.refusal", standby::Refusal());
  expect_stored_record<HolderRecords>(
      "holder.heartbeat",
      Heartbeat{.send_time = 1, .is_replica_complete = true, .unattributed_count = 2, .accounted_age = 3});
  expect_stored_record<HolderRecords>("holder.bundle_state", standby::BundleState{.bundle_id = BundleId{1},
                                                                                  .epoch = Epoch{2},
                                                                                  .incarnation = Incarnation{3},
                                                                                  .min_claim_index = 4,
                                                                                  .trunk_token = trunk::Token{5},
                                                                                  .is_released = true,
                                                                                  .held_count = 6,
                                                                                  .read_count = 7,
                                                                                  .addresses = {8, 9},
                                                                                  .routed_prefixes = stream_packet,
                                                                                  .sequence_error_count = 10,
                                                                                  .account = make_filled_account()});
  expect_stored_record<HolderRecords>("holder.handover", Handover{.trunk_tokens = {trunk::Token{1}},
                                                                  .held_bundle_ids = {BundleId{2}},
                                                                  .unattributed_count = 3,
                                                                  .accounted_age = 4,
                                                                  .core_silence_duration = 5});
  expect_stored_record<HolderRecords>("holder.forwarded_packet",
                                      ForwardedPacket{.bundle_id = BundleId{1}, .packet = stream_packet});
  expect_stored_record<HolderRecords>("holder.forwarding_finished", ForwardingFinished());
  expect_stored_record<HolderRecords>(
      "holder.source_state",
      SourceState{.source = Incarnation{1}, .report_number = 2, .version = 3, .counts = bundle_counts});
}

}  // namespace
}  // namespace stackbond

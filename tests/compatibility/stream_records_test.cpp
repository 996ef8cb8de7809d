// The records of stream version 4. A later release of that version can only append fields and record types.

#include "accounting/account.h"
#include "gateway/peer/peer_records.h"
#include "gateway/shard/standby_records.h"
#include "tests/compatibility/stored_message.h"
#include "wire/trunk.h"
#include "wire/witness.h"

namespace stackbond {
namespace {

constexpr const char* stream_records_path = "stream_records.txt";
constexpr BundleId stored_bundle{101};
constexpr Epoch stored_epoch{102};
constexpr ShardId stored_shard{103};
constexpr Incarnation stored_incarnation{104};
constexpr SessionId stored_session{105};
constexpr SubscriberAddresses stored_addresses{.ipv4_address = 106, .ipv6_prefix = 107};
constexpr SiteReport stored_report{.delivered_count = 111,
                                   .passed_count = 112,
                                   .gap_timeout_count = 113,
                                   .settled_before_term = 114,
                                   .queue_dropped_count = 115,
                                   .acknowledged_below = 116};
constexpr SiteTotals stored_totals{.delivered_bytes = 121, .acknowledged_count = 122, .acknowledged_bytes = 123};
const Bytes stored_bytes{0x45, 1, 2, 3};

template <typename Records, typename Record>
void expect_stored_record(const std::string& name, const Record& record) {
  const Bytes message = Records::encode_message(record);
  expect_stored_message(name, message, stream_records_path);
  Bytes parsed;
  EXPECT_TRUE(Records::parse_message(message, [&](const auto& result) { parsed = Records::encode_message(result); }));
  EXPECT_EQ(parsed, message) << name;
}

// Release 0.4.0 sends `record` without its last `appended_size` bytes, and reads only the others.
template <typename Records, typename Record>
void expect_grown_record(const std::string& name, const Record& record, size_t appended_size) {
  expect_stored_record<Records>(name, record);
  const Bytes message = Records::encode_message(record);
  Bytes earlier_message(message.begin(), message.end() - static_cast<ptrdiff_t>(appended_size));
  earlier_message[record_header_size - 1] -= appended_size;
  expect_stored_message(name + ".0.4.0", earlier_message, stream_records_path);
  Bytes parsed;
  EXPECT_TRUE(
      Records::parse_message(earlier_message, [&](const auto& result) { parsed = Records::encode_message(result); }));
  EXPECT_EQ(parsed, message) << name;
}

UpstreamPosition make_stored_position() {
  UpstreamPosition position;
  position.start_session(stored_session);
  position.record_undelivered({1, 2});
  position.record_delivered(3);
  position.record_unanswered(4);
  return position;
}

TEST(StreamFormat, KeepsTheRecordsOfATrunk) {
  using trunk::GatewayRecords;
  using trunk::OwnerRecords;
  expect_stored_message(
      "trunk.signal",
      trunk::encode_signal({.kind = trunk::SignalKind::starved, .shard_id = stored_shard, .token = trunk::Token{1}}),
      stream_records_path);
  expect_stored_record<OwnerRecords>("trunk.claim", trunk::Claim{.bundle_id = stored_bundle,
                                                                 .term = {stored_epoch, 1},
                                                                 .incarnation = stored_incarnation,
                                                                 .session_id = stored_session,
                                                                 .addresses = stored_addresses,
                                                                 .position = make_stored_position(),
                                                                 .shard_id = stored_shard,
                                                                 .account = stored_bytes,
                                                                 .owner_id = ServerId{2},
                                                                 .member_revision = 3});
  expect_stored_record<OwnerRecords>(
      "trunk.upstream_packet",
      trunk::UpstreamPacket{.bundle_id = stored_bundle, .epoch = stored_epoch, .sequence = 1, .packet = stored_bytes});
  expect_stored_record<OwnerRecords>("trunk.checkpoint", trunk::Checkpoint{.bundle_id = stored_bundle,
                                                                           .epoch = stored_epoch,
                                                                           .queue_dropped_count = 1,
                                                                           .report = stored_report,
                                                                           .sent_bytes = 2,
                                                                           .earlier_totals = stored_totals,
                                                                           .claim_index = 3});
  expect_stored_record<OwnerRecords>("trunk.credit", trunk::Credit{.handled_bytes = 1, .is_saturated = true});
  expect_stored_message("trunk.load_report", trunk::encode_load_report({.packet_rate = 1, .queued_cost = 2}),
                        stream_records_path);
  expect_stored_record<OwnerRecords>(
      "trunk.final_account",
      trunk::FinalAccount{.shard_id = stored_shard, .bundle_id = stored_bundle, .account = stored_bytes});
  expect_stored_record<GatewayRecords>("trunk.claim_accepted", trunk::ClaimAccepted{.bundle_id = stored_bundle,
                                                                                    .term = {stored_epoch, 1},
                                                                                    .position = make_stored_position(),
                                                                                    .account = stored_bytes,
                                                                                    .generation = 2});
  expect_stored_record<GatewayRecords>("trunk.fenced",
                                       trunk::Fenced{.bundle_id = stored_bundle, .epoch = stored_epoch});
  expect_stored_record<GatewayRecords>(
      "trunk.confirmation",
      trunk::Confirmation{.bundle_id = stored_bundle, .epoch = stored_epoch, .next_sequence = 1, .delivered_bytes = 2});
  const auto expect_in_both_directions = [](const std::string& name, const auto& record) {
    expect_stored_record<OwnerRecords>("trunk.owner." + name, record);
    expect_stored_record<GatewayRecords>("trunk.gateway." + name, record);
  };
  expect_in_both_directions(
      "skip",
      trunk::Skip{.bundle_id = stored_bundle, .epoch = stored_epoch, .range = {1, 2}, .reason = LossReason::ignored});
  expect_in_both_directions("hold", trunk::Hold{.bundle_id = stored_bundle, .epoch = stored_epoch, .is_held = true});
  expect_in_both_directions(
      "downstream_packet",
      trunk::DownstreamPacket{.bundle_id = stored_bundle, .epoch = stored_epoch, .packet = stored_bytes});
  expect_in_both_directions(
      "write_bound", trunk::WriteBound{.bundle_id = stored_bundle, .epoch = stored_epoch, .bound = 1, .timeout_ms = 2});
}

TEST(StreamFormat, KeepsTheRecordsOfAWitness) {
  using witness::Records;
  const witness::HeldShard shard{.shard_id = stored_shard, .tenure = Incarnation{2}, .accounted_unix_ms = 3};
  expect_grown_record<Records>(
      "witness.heartbeat",
      witness::Heartbeat{
          .send_time = 1, .sender = stored_incarnation, .shards = {shard}, .thread_index = 4, .thread_count = 5},
      sizeof(uint64_t));
  const witness::Vote vote{.shard_id = stored_shard,
                           .tenure = stored_incarnation,
                           .grant_age = 2,
                           .earlier_grant_age = 3,
                           .accounted_unix_ms = 4};
  expect_stored_record<Records>("witness.answer",
                                witness::Answer{.send_time = 1, .votes = {vote}, .needs_tenure_notice = true});
  expect_stored_record<Records>("witness.counts", witness::Counts{.shard_id = stored_shard,
                                                                  .source = stored_incarnation,
                                                                  .number = 1,
                                                                  .accounts = {{stored_bundle, stored_bytes}}});
  expect_stored_record<Records>(
      "witness.tenure_notice",
      witness::TenureNotice{.shard_id = stored_shard, .tenure = stored_incarnation, .cluster_id = 1, .revision = 2});
}

TEST(StreamFormat, KeepsTheRecordsOfAStandby) {
  using standby::StandbyRecords;
  const GatewayHealth health{.path_quality = PathQuality::full,
                             .lasting_path_quality = PathQuality::none,
                             .working_trunk_count = 3,
                             .steady_trunk_count = 4,
                             .peak_trunk_count = 5,
                             .has_late_trunk = true,
                             .has_quorum = true,
                             .is_draining = true};
  expect_grown_record<StandbyRecords>(
      "standby.offer",
      standby::Offer{
          .shard_id = stored_shard, .gateway_id = GatewayId{1}, .tenure = stored_incarnation, .health = health},
      sizeof(uint64_t));
  expect_grown_record<StandbyRecords>(
      "standby.grant",
      standby::Grant{.send_time = 1, .record_revision = 2, .has_complete_replica = true, .health = health},
      sizeof(uint64_t));
  expect_stored_record<StandbyRecords>(
      "standby.forwarding_start",
      standby::ForwardingStart{.shard_id = stored_shard, .gateway_id = GatewayId{1}, .tenure = stored_incarnation});
  expect_stored_record<StandbyRecords>("standby.handover_committed",
                                       standby::HandoverCommitted{.revision = 1, .record = stored_bytes});
  expect_stored_record<StandbyRecords>("standby.handover_aborted", standby::HandoverAborted());
  const standby::FinalPosition position{.bundle_id = stored_bundle, .session_id = stored_session, .position = 1};
  expect_stored_record<StandbyRecords>(
      "standby.position_report",
      standby::PositionReport{
          .shard_id = stored_shard, .tenure = stored_incarnation, .positions = {position}, .is_last = true});
  expect_stored_record<StandbyRecords>(
      "standby.position_request",
      standby::PositionRequest{stored_shard, stored_incarnation, SocketAddress::parse("192.0.2.1:7").value()});
}

TEST(StreamFormat, KeepsTheRecordsOfAHolder) {
  using standby::HolderRecords;
  expect_stored_record<HolderRecords>("holder.refusal", standby::Refusal());
  expect_grown_record<HolderRecords>(
      "holder.heartbeat", standby::Heartbeat{.send_time = 1, .is_replica_complete = true, .accounted_age = 2}, 1);
  expect_stored_record<HolderRecords>("holder.bundle_state", standby::BundleState{.bundle_id = stored_bundle,
                                                                                  .epoch = stored_epoch,
                                                                                  .incarnation = stored_incarnation,
                                                                                  .min_claim_index = 1,
                                                                                  .trunk_token = trunk::Token{2},
                                                                                  .is_released = true,
                                                                                  .addresses = stored_addresses,
                                                                                  .routed_prefixes = view_bytes("::/1"),
                                                                                  .position = make_stored_position(),
                                                                                  .account = stored_bytes});
  expect_grown_record<HolderRecords>("holder.handover",
                                     standby::Handover{.trunk_tokens = {trunk::Token{1}},
                                                       .held_bundle_ids = {stored_bundle},
                                                       .accounted_age = 2,
                                                       .core_silence_duration = 3},
                                     1);
}

TEST(StreamFormat, KeepsTheRecordsOfAForwarder) {
  using peer::ForwarderRecords;
  expect_stored_record<ForwarderRecords>("peer.marker",
                                         peer::Marker{.send_time = 1, .clock_offset = 2, .watermark = 3});
  expect_grown_record<ForwarderRecords>("peer.packet",
                                        peer::ForwardedPacket{.bundle_id = stored_bundle,
                                                              .sender = {1, stored_incarnation},
                                                              .earliest_time = 2,
                                                              .latest_time = 3,
                                                              .is_stale = true,
                                                              .hop_count = 4,
                                                              .bytes = stored_bytes},
                                        sizeof(GatewayId));
  expect_stored_record<ForwarderRecords>("peer.probe", peer::ForwardedProbe{.token = 1, .number = 2});
  expect_stored_record<ForwarderRecords>("peer.link_failure", peer::LinkFailure{.start_time = 1});
  expect_stored_record<ForwarderRecords>("peer.end", peer::ForwardingEnd());
  expect_stored_record<peer::ReceiverRecords>("peer.answer", peer::Answer{.send_time = 1});
  expect_stored_record<peer::ReceiverRecords>("peer.flow_query", peer::FlowQuery{.flow_hashes = {1, 2}});
  expect_stored_record<ForwarderRecords>("peer.flow_times", peer::FlowTimes{.times = {3, 4}});
}

// The ledger stores these bytes too.
TEST(StreamFormat, KeepsTheRowsOfAnAccount) {
  const RowKey key{.tenure_index = 1, .process = stored_incarnation};
  TermRow term{.key = {stored_epoch, 2},
               .session_id = stored_session,
               .holder = {.handed_count = 3,
                          .up_delivered_count = 4,
                          .up_delivered_bytes = 5,
                          .position = 6,
                          .returned_count = 7,
                          .follows_takeover = true,
                          .writer = key},
               .owner = {.sent_bytes = 8,
                         .queue_dropped_count = 9,
                         .received_count = 10,
                         .returned_count = 11,
                         .forwarded_position = 12,
                         .is_final = true,
                         .report = stored_report,
                         .earlier_totals = stored_totals,
                         .sent_count = 13,
                         .regained_count = 14}};
  term.holder.up_undelivered[LossReason::core_port] = 15;
  const OpenPackets packets{.count = 16, .uncertain_count = 17, .failed_holder = key, .unsent_count = 18};
  const SessionSummary session{.id = stored_session,
                               .down_bytes = {.counted = 19, .min_total = 20},
                               .up_bytes = {.counted = 21},
                               .up_delivered = {.counted = 22},
                               .up_undelivered_count = 23,
                               .position = 24,
                               .forwarded_position = 25,
                               .report = stored_report,
                               .tail = packets,
                               .head = {.count = 26},
                               .first_settled_count = 27};
  const Account account(
      {.key = Generation{28},
       .terms = {term},
       .gateways = {{.key = key,
                     .entered_count = 29,
                     .handed_count = 30,
                     .passed_count = 31,
                     .queue_dropped_count = 32,
                     .no_owner_count = 33,
                     .failover_count = 34,
                     .sequence_error_count = 35,
                     .read_total = 36,
                     .arrived_total = 37,
                     .folded_handed_count = 38}},
       .term_base = {.end_term = {Epoch{39}, 40},
                     .summary = {.up = {.delivered = 41, .delivered_bytes = 42, .queue_dropped = 43},
                                 .down = {.delivered = 44},
                                 .sessions = {session}}},
       .gateway_base = {.end_index = 1,
                        .queue_dropped_count = 45,
                        .no_owner_count = 46,
                        .unconfirmed_count = 47,
                        .failover_count = 48,
                        .sequence_error_count = 49},
       .receipts = {{.key = {.sender = key, .receiver = Incarnation{50}}, .received_count = 51, .expired_count = 52}}});
  expect_stored_message("account", account.encode_bytes(), stream_records_path);
  EXPECT_EQ(Account::decode_bytes(account.encode_bytes()), account);
}

}  // namespace
}  // namespace stackbond

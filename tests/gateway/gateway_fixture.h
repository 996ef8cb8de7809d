#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "accounting/account.h"
#include "gateway/forwarding/forwarder.h"
#include "gateway/gateway.h"
#include "ledger/keys.h"
#include "ledger/shard_notice.h"
#include "server/trunk_client.h"
#include "tests/support/home_pool.h"
#include "tests/support/stream_client.h"
#include "wire/trunk.h"

namespace stackbond {

inline constexpr Key group_key{1};
inline constexpr BundleId bundle_id{7};
inline constexpr SessionId first_session{11};
inline constexpr SubscriberAddresses site_addresses{0x64400002, 0x20010db800000002};
inline const IpAddress site_address = IpAddress::from_ipv4(site_addresses.ipv4_address);
inline const IpAddress core_address = *IpAddress::parse("198.18.0.1");

// What an owner keeps of its latest term.
struct OwnerCopy {
  UpstreamPosition position;
  TermRow term;

  [[nodiscard]] Bytes encode_account() const { return Account({.key = Generation{1}, .terms = {term}}).encode_bytes(); }
};

// An owner's end of a trunk. Each function returns the gateway's records as text.
class TrunkPeer {
 public:
  using Transcript = std::vector<std::string>;

  TrunkPeer(StreamId id, Incarnation incarnation, const StreamClient::Exchange& exchange)
      : stream_id(id), client(group_key, StreamPurpose::trunk, exchange), incarnation_(incarnation) {}

  template <typename... Records>
  Transcript send_records(const Records&... records) {
    MessageWriter<trunk::OwnerRecords> writer;
    (writer.append_record(records, client.get_stream()), ...);
    writer.flush(client.get_stream());
    return receive_records();
  }

  Transcript send_signal(trunk::SignalKind kind) {
    client.get_stream().send_message(trunk::encode_signal({kind, ShardId{1}, trunk::Token{to_underlying(stream_id)}}));
    return receive_records();
  }

  Transcript send_claim(uint32_t epoch, uint32_t claim_index = 0, SessionId session_id = first_session,
                        const std::optional<OwnerCopy>& owner_copy = std::nullopt) {
    trunk::Claim claim{bundle_id, {Epoch{epoch}, claim_index}, incarnation_, session_id, site_addresses, {},
                       ShardId{1}};
    if (owner_copy) {
      claim.position = owner_copy->position;
      claim.account = owner_copy->encode_account();
    }
    return send_records(claim);
  }

  Transcript send_packet(uint32_t epoch, SequenceNumber sequence, const IpAddress& source = site_address) {
    const Bytes packet = make_ip_packet(source, source);
    return send_records(trunk::UpstreamPacket{bundle_id, Epoch{epoch}, sequence, packet});
  }

  Transcript receive_records() {
    Transcript transcript;
    for (const Bytes& message : client.receive_messages()) {
      if (const auto signal = trunk::parse_signal(message)) {
        transcript.emplace_back(get_name(signal->kind));
        continue;
      }
      if (message.empty()) transcript.emplace_back("heartbeat");
      EXPECT_TRUE(trunk::GatewayRecords::parse_message(message, [&]<typename Record>(const Record& record) {
        if constexpr (!std::is_same_v<Record, trunk::WriteBound>) transcript.push_back(describe_record(record));
      }));
    }
    return transcript;
  }

  StreamId stream_id;
  StreamClient client;
  // From the latest accepted claim.
  OwnerCopy copy;

 private:
  std::string describe_record(const trunk::ClaimAccepted& record) {
    copy = {record.position, {record.term, record.position.get_session_id()}};
    const std::optional<SequenceNumber> position = record.position.get_position();
    return position ? fmt::format("accepted at {}", *position) : "accepted without position";
  }
  static std::string describe_record(const trunk::Hold& /*record*/) { return "held"; }
  static std::string describe_record(const trunk::Fenced& record) {
    return fmt::format("fenced {}", to_underlying(record.epoch));
  }
  static std::string describe_record(const trunk::DownstreamPacket& record) {
    return fmt::format("packet of {} bytes", record.packet.size());
  }
  static std::string describe_record(const trunk::Skip& record) {
    return fmt::format("{} [{}, {})", get_name(record.reason), record.range.begin, record.range.end);
  }
  static std::string describe_record(const trunk::Confirmation& record) {
    return fmt::format("confirmed below {}", record.next_sequence);
  }

  Incarnation incarnation_;
};

class GatewayTest : public testing::Test {
 protected:
  static constexpr Incarnation first_owner{101};
  static constexpr Incarnation second_owner{102};

  GatewayTest() {
    write_home_pool(store_, "100.64.0.0/16");
    start_gateway();
    run_ledger();
  }

  // The gateway is not ready before run_ledger().
  void start_gateway() {
    store_.drop_clients();
    gateway_.emplace(GatewayOptions{GatewayId{1}, "gateway-0", group_key}, store_, streams_, core_port_, random_);
  }

  // A gateway acquires its shard in several steps, and reads a bounded number of notices in each poll.
  void run_ledger() {
    for (int count = 0; count < 8; ++count) {
      store_.run_callbacks();
      while (gateway_->poll(now_) == now_ + 1us) {
      }
    }
  }

  void restart_gateway() {
    start_gateway();
    run_ledger();
  }

  // The gateway sees the record after run_ledger(). An `owner` of 0 releases the bundle.
  void commit_epoch(uint32_t epoch, Incarnation owner, SessionId session_id = first_session) {
    ledger::BundleRecord record;
    record.set_ipv4_address(site_addresses.ipv4_address);
    record.set_ipv6_prefix(site_addresses.ipv6_prefix);
    record.set_gateway_id(1);
    record.set_epoch(epoch);
    record.set_owner_id(to_underlying(owner));
    record.set_owner_incarnation(to_underlying(owner));
    record.mutable_session()->set_id(to_underlying(session_id));
    store_.apply_transaction(
        {.writes = {{make_bundle_key(bundle_id), record.SerializeAsString()}, make_notice(bundle_id, record)}});
  }

  StreamClient::Exchange make_exchange(StreamId stream_id) {
    return [this, stream_id](ByteView data) {
      if (!data.empty()) gateway_->handle_stream_data(stream_id, data, now_);
      do {
        gateway_->poll(now_);
      } while (core_port_.return_probes(*gateway_));
      return streams_.take_output(stream_id);
    };
  }

  TrunkPeer connect_trunk(Incarnation incarnation) {
    const StreamId stream_id = streams_.connect_stream({});
    TrunkPeer peer(stream_id, incarnation, make_exchange(stream_id));
    peer.send_signal(trunk::SignalKind::open);
    return peer;
  }

  management::Response query_gateway() {
    return StreamClient(group_key, StreamPurpose::management, make_exchange(streams_.connect_stream({})))
        .query_bundle(bundle_id);
  }

  management::BundleCounters get_counters() { return query_gateway().bundle_counters().at(0); }
  uint64_t get_counter(const std::string& name) { return query_gateway().gateway().counters().at(name); }

  void send_core_packets(size_t count, const IpAddress& destination = site_address, size_t size = 100) {
    for (size_t index = 0; index < count; ++index)
      gateway_->handle_core_packet(make_ip_packet(destination, destination, size));
  }

  MemoryStore store_;
  BufferedStreams streams_;
  BufferedCorePort core_port_;
  SeededRandom random_{2};
  TimePoint now_{1s};
  std::optional<Gateway> gateway_;
};

}  // namespace stackbond

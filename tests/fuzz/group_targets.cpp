// Feeds each input of a running group: two servers, a gateway and an agent. Where a MAC or a cipher would stop every
// mutation, the target authenticates the input first.

#include "tests/bad_input/wired_group.h"
#include "tests/fuzz/fuzz_target.h"
#include "wire/handshake.h"
#include "wire/peer_envelope.h"
#include "wire/trunk.h"

namespace stackbond {
namespace {

class FuzzedGroup final : public WiredGroup {
 public:
  FuzzedGroup() { exchange_packets(2); }

  // A join request gets a valid MAC, as from any subscriber.
  void inject_channel_datagram(Port port, ByteView input) {
    inject_datagram({port, 0, Bytes(input.begin(), input.end())});
    const auto parsed = parse_channel_header(input);
    const auto* header = std::get_if<ChannelHeader>(&parsed);
    if (port != Port::site || header == nullptr || input.size() != join_request_size) return;
    inject_datagram({port, 0,
                     make_join_request(header->bundle_id, header->channel, get_noise_message(input),
                                       identity_.public_key, get_cookie(*header))});
    inject_datagram({port, 0,
                     make_enrolment_request(header->bundle_id, get_noise_message(input), identity_.public_key,
                                            get_cookie(*header))});
  }

  // Sends the input to each server as it is, and then in an envelope of the other server.
  void inject_peer_datagram(Port port, ByteView input) {
    for (size_t index = 0; index < server_count; ++index) {
      inject_datagram({port, index, Bytes(input.begin(), input.end())});
      Bytes sealed(input.size() + peer_envelope_overhead);
      PeerEnvelope(group_key, get_thread(port, 1 - index), random_).seal(get_thread(port, index), input, sealed);
      inject_datagram({port, index, sealed});
    }
  }

  // Sends the input to the gateway and a server as the bytes of a connection, and then as a message of each purpose.
  void inject_stream_data(ByteView input) {
    const auto send_input = [&](auto& component, BufferedStreams& streams) {
      const auto connect = [&](const std::function<void(const StreamClient::Exchange&)>& use_stream) {
        const StreamId stream_id{++last_stream_id_};
        use_stream([&](ByteView data) {
          component.handle_stream_data(stream_id, data, now_);
          return streams.take_output(stream_id);
        });
        run_step();
        component.handle_stream_closed(stream_id);
      };
      connect([&](const auto& exchange) { exchange(input); });
      for (const StreamPurpose purpose : {StreamPurpose::trunk, StreamPurpose::management}) {
        connect([&](const auto& exchange) {
          StreamClient client(group_key, purpose, exchange);
          client.get_stream().send_message(input);
          client.receive_messages();
        });
      }
    };
    send_input(gateway_, gateway_streams_);
    send_input(servers_.front().control_plane, servers_.front().management_streams);
  }

  // Returns the datagrams that have arrived at `port`, without their envelopes.
  std::vector<Bytes> list_payloads(Port port) {
    restart_agent();
    std::vector<Bytes> payloads;
    for (const RecordedDatagram& datagram : history) {
      if (datagram.port != port) continue;
      PeerEnvelope envelope(group_key, get_thread(port, datagram.index), random_);
      const auto opened = envelope.open(datagram.bytes);
      const auto* message = std::get_if<PeerEnvelope::Message>(&opened);
      const ByteView payload = message != nullptr ? message->payload : datagram.bytes;
      payloads.emplace_back(payload.begin(), payload.end());
    }
    // Most are heartbeats and keepalives.
    std::ranges::sort(payloads, {}, &Bytes::size);
    const auto has_same_size = [](const Bytes& first, const Bytes& second) { return first.size() == second.size(); };
    payloads.erase(std::unique(payloads.begin(), payloads.end(), has_same_size), payloads.end());
    return payloads;
  }

 private:
  static PeerThread get_thread(Port port, size_t server_index) {
    return {static_cast<ServerId>(server_index + 1), port == Port::control ? control_thread_index : uint16_t{0}};
  }

  // A reply can go to a site address that an input made up.
  void deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& site_address) override {
    if (datagram.index < server_count) WiredGroup::deliver_datagram(datagram, site_address);
  }

  // A peer with the group key can end a session or lose packets.
  void skip_packets(SequenceRange /*range*/, LossReason /*reason*/) override {}
  void handle_session_ended() override {}

  uint64_t last_stream_id_ = uint64_t{1} << 48;
};

// Starting a group takes as long as hundreds of inputs, so they share one. A failure can thus depend on earlier inputs;
// the log has the seed that repeats the run.
void run_in_group(const std::function<void(FuzzedGroup&)>& inject_input) {
  static std::optional<FuzzedGroup> group;
  static size_t input_count = 0;
  if (input_count++ % 500 == 0) group.emplace();
  inject_input(*group);
  group->run_for(4ms);
}

FuzzTarget make_target(const char* name, Port port, void (FuzzedGroup::*inject_datagram)(Port, ByteView)) {
  return {name,
          [=](ByteView input) { run_in_group([&](FuzzedGroup& group) { (group.*inject_datagram)(port, input); }); },
          [=] { return FuzzedGroup().list_payloads(port); }};
}

template <typename Records, typename... Record>
Bytes encode_records(const Record&... records) {
  Bytes message;
  (std::ranges::copy(Records::encode_message(records), std::back_inserter(message)), ...);
  return message;
}

std::vector<Bytes> make_stream_seeds() {
  constexpr BundleId id{2};
  constexpr Epoch epoch{1};
  const Bytes packet = make_ip_packet(IpAddress::from_ipv4(9), IpAddress::from_ipv4(1), 20);
  management::Request request;
  request.add_bundle_ids(1);
  Bytes hello(64);
  hello[0] = stream_version;
  const trunk::Claim claim{id, {epoch}, Incarnation{1}, SessionId{1}, {.ipv4_address = 9}, UpstreamPosition()};
  const std::string request_bytes = request.SerializeAsString();
  return {hello, Bytes(request_bytes.begin(), request_bytes.end()),
          encode_records<trunk::OwnerRecords>(claim, trunk::Skip{id, epoch, {0, 1}},
                                              trunk::UpstreamPacket{id, epoch, 1, packet},
                                              trunk::Checkpoint{id, epoch, 0, SiteReport()}),
          encode_records<trunk::GatewayRecords>(trunk::ClaimAccepted{id}, trunk::DownstreamPacket{id, epoch, packet},
                                                trunk::Confirmation{id, epoch, 1}, trunk::Fenced{id, epoch})};
}

void run_stream_input(ByteView input) {
  trunk::GatewayRecords::parse_message(input, [](const auto& record) { std::ignore = encode_to_bytes(record); });
  if (!input.empty()) run_in_group([&](FuzzedGroup& group) { group.inject_stream_data(input); });
}

}  // namespace

std::vector<FuzzTarget> list_group_targets() {
  return {make_target("site_datagram", Port::site, &FuzzedGroup::inject_channel_datagram),
          make_target("agent_datagram", Port::agent, &FuzzedGroup::inject_channel_datagram),
          make_target("tunnel_datagram", Port::tunnel, &FuzzedGroup::inject_peer_datagram),
          make_target("control_datagram", Port::control, &FuzzedGroup::inject_peer_datagram),
          {"stream", run_stream_input, make_stream_seeds}};
}

}  // namespace stackbond

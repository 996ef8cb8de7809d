#pragma once

#include <deque>

#include "agent/agent.h"
#include "gateway/gateway.h"
#include "server/control_plane.h"
#include "server/worker.h"
#include "tests/support/memory_store.h"
#include "tests/support/stream_client.h"

namespace stackbond {

// The input of a component.
STACKBOND_NAMED_ENUM(Port, site, tunnel, control, agent);

struct RecordedDatagram {
  Port port{};
  // The receiving server, or for Port::agent the channel.
  size_t index = 0;
  Bytes bytes;
};

// Two servers, a gateway and one site, joined by a lossless network in virtual time. Channel N enters at server N.
class WiredGroup : protected AgentListener {
 public:
  static constexpr size_t server_count = 2;
  static constexpr BundleId bundle_id{1};
  static constexpr Key group_key{1};

  // Returns when the site has joined.
  WiredGroup();

  void run_for(Duration duration);
  // Sends `count` packets in each direction and waits for their delivery.
  void exchange_packets(size_t count);
  // Models a power loss at the site, and waits for the new session.
  void restart_agent();
  // Injected site datagrams come from an address that the site does not use.
  void inject_datagram(const RecordedDatagram& datagram);

  // Returns the drop counters of both servers and the agent, summed by reason.
  std::map<std::string, uint64_t> get_drop_counts();
  // Returns everything that a bad datagram must not change.
  std::string describe_state();

  // Every datagram that the components have sent.
  std::vector<RecordedDatagram> history;
  BufferedCorePort core_port;
  size_t downstream_count = 0;
  // The size of what the servers sent to the address of injected datagrams.
  size_t reflected_size = 0;

 protected:
  struct Server {
    Server(WiredGroup& group, uint16_t index);

    ServerOptions options;
    BufferedDatagrams site_sender;
    BufferedDatagrams tunnel_sender;
    BufferedDatagrams control_sender;
    BufferedStreams trunks;
    BufferedStreams management_streams;
    ChannelQuota quota{100};
    std::vector<WorkerCommand> commands;
    std::vector<WorkerEvent> events;
    Worker worker;
    ControlPlane control_plane;
  };

  MutableByteView append_datagram(ChannelIndex channel, size_t size) override;
  void deliver_packet(SequenceNumber /*sequence*/, ByteView /*packet*/) override { ++downstream_count; }
  void skip_packets(SequenceRange /*range*/, LossReason reason) override { ADD_FAILURE() << get_name(reason); }
  void handle_session_started(const SubscriberAddresses& /*addresses*/) override { ++session_count_; }
  void handle_session_ended() override { ADD_FAILURE() << "the session ended"; }

  void start_agent();
  void run_step();
  void run_server(Server& server);
  void transmit_datagrams(Server& server);
  virtual void deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& source_address);
  virtual void handle_reflected_datagram(ByteView /*datagram*/) {}
  management::Response query_server(Server& server);

  TimePoint now_{1s};
  SeededRandom random_{1};
  KeyPair identity_ = KeyPair::from_private_key(random_.generate_array<sizeof(Key)>());
  KeyPair site_keys_ = KeyPair::from_private_key(random_.generate_array<sizeof(Key)>());
  MemoryStore store_;
  BufferedStreams gateway_streams_;
  GroupKeyring gateway_keyring_ = group_key;
  Gateway gateway_;
  std::deque<Server> servers_;
  PacketPool pool_{size_t{1} << 20};
  std::optional<Agent> agent_;
  size_t session_count_ = 0;
  // The datagrams of `history` from this index on are in flight.
  size_t delivered_count_ = 0;
};

}  // namespace stackbond

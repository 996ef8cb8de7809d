#pragma once

#include <optional>
#include <vector>

#include "agent/agent.h"
#include "lab/emulator/channel_emulator.h"
#include "lab/workload/burst_source.h"
#include "lab/workload/channel_addresses.h"
#include "lab/workload/delay_queue.h"
#include "lab/workload/emulated_router.h"
#include "lab/workload/workload.h"

namespace stackbond::lab {

class Site;

// Describes a datagram inside an emulated channel.
struct DatagramLabel {
  uint32_t site_index = 0;
  ChannelIndex channel = 0;
  Direction direction{};
  // When the datagram entered: the channel's count of new source ports, and of NAT rebindings.
  uint32_t port_generation = 0;
  uint32_t nat_generation = 0;
};

// A downstream packet that is due and not yet written.
struct DuePacket {
  Site* site = nullptr;
  uint16_t size = 0;
  uint8_t flow = 0;
};

// What the sites of one Workload share.
struct SiteEnvironment {
  const RunPlan& plan;
  WorkloadOptions options;
  WorkloadNetwork& network;
  EventSink& sink;
  RandomSource& random;
  ChannelAddresses addresses;
  PacketPool pool;
  DelayQueue<DatagramLabel> datagrams;
  std::vector<DuePacket> due_packets;
  // Receives the datagrams that a channel drops.
  Bytes discarded_datagram;
  // The time of the current call of the Workload.
  TimePoint now;
  size_t connected_count = 0;

  // These two do not load the site's state.
  void record_event(size_t site_index, const EventData& data) const;
  void record_delivery(size_t site_index, Direction direction, Epoch epoch, SequenceNumber sequence,
                       ByteView packet) const;
};

// One emulated site: its agent, its channels, its power and its traffic in both directions.
class Site final : public AgentListener {
 public:
  Site(SiteEnvironment& environment, size_t index);

  // Applies the power changes, dials and offers that are due. Returns true if the agent received input.
  bool run_schedule();
  [[nodiscard]] TimePoint get_schedule_deadline() const;
  TimePoint poll_agent();
  // Starts to load one level of the site's state into the cache (see PrefetchPipeline). The first two levels are enough
  // for a datagram that enters `channel`. The agent's levels are loaded if `access` is set or an upstream packet is
  // due.
  void prefetch_state(std::optional<LinkAccess> access, std::optional<ChannelIndex> channel, int level) const;
  static constexpr int prefetch_level_count = 1 + Agent::prefetch_level_count;

  // A datagram from a server enters the channel.
  void receive_datagram(ChannelIndex channel, const DatagramPath& path, ByteView datagram);
  // A datagram leaves the channel at either end.
  void handle_arrival(const DatagramLabel& label, ByteView datagram);

  void offer_udp_packet(Direction direction, uint8_t flow, size_t size);
  void offer_tcp_packet(Direction direction, Direction connection, MutableByteView packet);

  [[nodiscard]] size_t get_index() const { return index_; }

 private:
  struct RetiredPort {
    uint32_t port_generation = 0;
    uint32_t nat_generation = 0;
    TimePoint close_time;
  };

  struct Channel {
    ChannelEmulator emulator;
    uint32_t port_generation = 0;
    uint32_t newest_port_generation = 0;
    std::vector<RetiredPort> retired_ports;
    bool is_port_answered = false;
  };

  struct PowerChange {
    Duration time{};
    // Set when a loss of power ends.
    std::optional<Duration> redial_delay;
  };

  MutableByteView append_datagram(ChannelIndex channel, size_t size) override;
  void deliver_packet(SequenceNumber sequence, ByteView packet) override;
  void skip_packets(SequenceRange range, LossReason reason) override;
  void handle_packet_numbered(SequenceNumber sequence, ByteView packet) override;
  void handle_packet_dropped(ByteView packet) override;
  void handle_packets_acknowledged(SequenceRange range, bool is_delivered) override;
  void request_new_port(ChannelIndex channel) override;
  void restore_previous_port(ChannelIndex channel) override;
  void handle_session_started(const SubscriberAddresses& addresses) override;
  void handle_session_ended() override;
  void handle_settings(ByteView document) override { router_->handle_settings(document); }
  void handle_term_started(Term term, ServerId owner) override;
  void handle_join_started(ChannelIndex channel) override;
  void handle_join_accepted(ChannelIndex channel) override;
  void handle_join_refused(ChannelIndex channel, RefusalReason reason, Duration retry_delay) override;
  void handle_resumption_refused(RefusalReason reason) override { record_event(ResumptionRefused{reason}); }

  void add_faults();
  void observe_owner(ByteView datagram);
  void apply_power_change(const PowerChange& change);
  void start_agent();
  void stop_agent();
  void set_connected(bool is_connected);
  void set_tcp_online(bool is_online);
  // Returns true if the agent received a packet.
  bool offer_planned_packet(Direction direction, uint8_t flow, size_t size);
  void offer_packet(Direction direction, uint8_t flow, ByteView packet);
  [[nodiscard]] DatagramLabel make_label(ChannelIndex channel, Direction direction);
  [[nodiscard]] DatagramPath get_path(const DatagramLabel& label) const;
  [[nodiscard]] bool is_port_open(const DatagramLabel& label) const;
  void change_port(Channel& channel, uint32_t port_generation) const;
  void select_answered_port(Channel& channel, uint32_t port_generation) const;
  MutableByteView transmit_datagram(const DatagramLabel& label, size_t size);
  [[nodiscard]] Duration get_elapsed_time() const { return environment_.now - environment_.options.start_time; }
  void record_event(const EventData& data) { environment_.record_event(index_, data); }

  SiteEnvironment& environment_;
  size_t index_;
  const SitePlan& plan_;
  uint64_t published_address_seed_;
  std::vector<Channel> channels_;
  std::optional<Agent> agent_;
  // Null unless Scenario::has_managed_sites.
  std::unique_ptr<EmulatedRouter> router_;
  bool is_connected_ = false;
  ChannelIndex last_send_channel_ = 0;
  OwnerObserved latest_owner_;
  // From the first accepted join until the site loses power. Traffic is offered only then.
  std::optional<SubscriberAddresses> addresses_;

  // The latest first.
  std::vector<PowerChange> power_changes_;
  size_t active_power_loss_count_ = 0;
  Duration dial_time_;

  PerDirection<BurstSource> bursts_;
  Duration next_interactive_time_ = Duration::max();
  PerDirection<uint32_t> next_packet_ids_;
};

}  // namespace stackbond::lab

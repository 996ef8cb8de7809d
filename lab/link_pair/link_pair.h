#pragma once

// An agent's and an owner's link, joined by modelled channels, in virtual time. A modelled gateway acknowledges what
// the owner delivers. Tests and bench/link_bench.cpp use it.

#include <array>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "lab/link_pair/path.h"
#include "lab/link_pair/virtual_flow_network.h"
#include "multilink/agent_link.h"
#include "multilink/owner_link.h"

namespace stackbond::lab {

struct ChannelModel {
  PathOptions down;
  PathOptions up;
  ChannelPolicy policy = ChannelPolicy::normal;
};

// Returns the paths of the channel at `index`, by Side.
std::array<Path, 2> make_paths(const ChannelModel& model, size_t index, uint64_t seed);

struct LinkPairOptions {
  std::vector<ChannelModel> channels;
  LinkOptions link;
  size_t owner_pool_bytes = size_t{256} << 20;
  // If set, the owner uses this pool instead of its own.
  PacketPool* shared_owner_pool = nullptr;
  // How much faster the agent's clock runs.
  double clock_drift_ppm = 0;
  // A busy daemon wakes no more often than this.
  Duration min_poll_interval{};
  uint64_t seed = 1;
};

// What happened to the packets and datagrams that one side sent.
struct SideCounters {
  uint64_t numbered_count = 0;
  uint64_t delivered_count = 0;
  uint64_t dropped_count = 0;
  Counters<LossReason> skipped;
  // Upstream only.
  uint64_t acknowledged_delivered_count = 0;
  uint64_t acknowledged_undelivered_count = 0;
  uint64_t datagram_count = 0;
  // Runs of datagrams that one system call with segmentation offload could send.
  uint64_t burst_count = 0;
  uint64_t wire_bytes = 0;
};

class LinkPair final : public VirtualFlowNetwork {
 public:
  // Returns whether to drop a datagram before it enters its path.
  using DatagramFilter = std::function<bool(Side sender, ChannelIndex channel, ByteView datagram)>;

  // Starts the first term at time 0.
  explicit LinkPair(LinkPairOptions options);
  LinkPair(const LinkPair&) = delete;
  LinkPair& operator=(const LinkPair&) = delete;
  ~LinkPair() override;

  void run_for(Duration duration) override;
  void send_packet(Side sender, ByteView packet) override;

  void set_channel_open(ChannelIndex channel, bool is_open);
  // The agent's current source port on `channel` stops working in both directions.
  void block_port(ChannelIndex channel) { channels_[channel].blocked_port = channels_[channel].port; }
  // A NAT changes the channel's public port without telling the agent.
  void rebind_port(ChannelIndex channel) { channels_[channel].oldest_open_port = ++channels_[channel].port; }
  void set_filter(DatagramFilter filter) { filter_ = std::move(filter); }
  // Larger upstream datagrams do not fit the owner's tunnels.
  void set_max_tunneled_size(size_t size) { max_tunneled_size_ = size; }
  void crash_owner();
  // Starts the next term at a new owner. The agent learns of it from the answer to its next datagram.
  void start_owner(bool knows_position = true);

  [[nodiscard]] Connection& get_link(Side side);
  [[nodiscard]] OwnerLink& get_owner_link() const;
  [[nodiscard]] const PacketPool& get_pool(Side side) const;
  [[nodiscard]] Path& get_path(Side sender, ChannelIndex channel);
  [[nodiscard]] const SideCounters& get_counters(Side sender) const;
  [[nodiscard]] uint32_t get_port(ChannelIndex channel) const { return channels_[channel].port; }
  // Describes each breach of order, content, the loss rules or the acknowledgements.
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  class End;
  struct ChannelPaths {
    std::array<Path, 2> paths;
    uint32_t port = 1;
    uint32_t blocked_port = 0;
    // The port that the owner sends to.
    // As in the agent, answers still arrive on the ports that the link itself has left.
    uint32_t oldest_open_port = 0;
    uint32_t known_port = 0;
  };

  [[nodiscard]] End& get_end(Side side) const { return *ends_[static_cast<size_t>(side)]; }
  [[nodiscard]] TermParameters make_term_parameters(Side side) const;
  void transmit_datagram(Side sender, ChannelIndex channel, Bytes datagram);
  void receive_upstream(ChannelIndex channel, uint32_t port, ByteView datagram);
  void receive_downstream(ByteView datagram);
  void announce_term(ChannelIndex channel);
  [[nodiscard]] AgentLink& get_agent_link() const;
  void start_agent_term();
  void check(bool condition, std::string_view description);

  LinkPairOptions options_;
  std::vector<ChannelPaths> channels_;
  std::array<std::unique_ptr<End>, 2> ends_;
  DatagramFilter filter_;
  size_t max_tunneled_size_ = max_channel_datagram_size;
  std::vector<std::string> violations_;
  uint32_t owner_epoch_ = 0;
  uint32_t agent_epoch_ = 0;
};

}  // namespace stackbond::lab

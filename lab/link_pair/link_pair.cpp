#include "lab/link_pair/link_pair.h"

#include <fmt/format.h>
#include "base/address.h"

namespace stackbond::lab {
namespace {

constexpr Duration gateway_rtt = 1ms;
// Makes the agent's 32-bit timestamps wrap two seconds into a run.
constexpr Duration agent_clock_offset = Duration(int64_t{1} << 32) - 2s;
constexpr size_t max_violation_count = 10;

size_t hash_packet(ByteView packet) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(packet.data()), packet.size()});
}

}  // namespace

// One link, and the record of the packets that it sends.
class LinkPair::End final : public LinkListener {
 public:
  struct SentPacket {
    size_t hash = 0;
    TimePoint numbered_time;
    bool is_delivered = false;
  };

  End(LinkPair& pair, Side side)
      : own_pool(side == Side::owner ? pair.options_.owner_pool_bytes : size_t{256} << 20),
        pool(side == Side::owner && pair.options_.shared_owner_pool != nullptr ? *pair.options_.shared_owner_pool
                                                                               : own_pool),
        pair_(pair),
        side_(side) {}

  [[nodiscard]] TimePoint get_local_time() const {
    if (side_ == Side::owner) return pair_.now_;
    const double drift_us = to_seconds(pair_.now_.time_since_epoch()) * pair_.options_.clock_drift_ppm;
    return pair_.now_ + agent_clock_offset + Duration(static_cast<int64_t>(drift_us));
  }

  [[nodiscard]] TimePoint get_poll_time() const { return std::max(deadline, earliest_poll_time_); }

  void poll() {
    earliest_poll_time_ = pair_.now_ + pair_.options_.min_poll_interval;
    deadline = no_deadline;
    if (!link) return;
    const TimePoint local_time = get_local_time();
    const TimePoint local_deadline = link->poll(local_time);
    pair_.check(local_deadline > local_time, "poll() returned a deadline that is not in the future");
    if (local_deadline != no_deadline) deadline = pair_.now_ + (local_deadline - local_time);
    for (size_t index = 0; index < outgoing_.size(); ++index) {
      const auto& [channel, datagram] = outgoing_[index];
      const bool continues_burst = index >= 1 && outgoing_[index - 1].first == channel &&
                                   outgoing_[index - 1].second.size() == burst_size_ && datagram.size() <= burst_size_;
      if (!continues_burst) burst_size_ = datagram.size();
      counters.burst_count += continues_burst ? 0 : 1;
      pair_.transmit_datagram(side_, channel, datagram);
    }
    outgoing_.clear();
  }

  MutableByteView append_datagram(ChannelIndex channel, size_t size) override {
    ++counters.datagram_count;
    counters.wire_bytes += size + ipv4_and_udp_header_size;
    return outgoing_.emplace_back(channel, Bytes(size)).second;
  }

  bool try_acquire_receipt_copy() override { return side_ == Side::owner; }

  void deliver_packet(SequenceNumber sequence, ByteView packet) override {
    End& sender = pair_.get_end(get_peer(side_));
    std::vector<SentPacket>& packets = sender.sent_packets[get_stream()];
    const bool is_correct =
        sequence == next_sequence && sequence < packets.size() && packets[sequence].hash == hash_packet(packet);
    pair_.check(is_correct, "a packet was delivered out of order or with wrong content");
    if (!is_correct) return;
    packets[sequence].is_delivered = true;
    ++sender.counters.delivered_count;
    settle_below(sequence + 1);
    pair_.schedule_delivery(pair_.now_, packet);
  }

  void skip_packets(SequenceRange range, LossReason reason) override {
    End& sender = pair_.get_end(get_peer(side_));
    const std::vector<SentPacket>& packets = sender.sent_packets[get_stream()];
    pair_.check(range.end <= packets.size(), "a packet was skipped before it was numbered");
    pair_.check(range.begin == next_sequence || reason == LossReason::unconfirmed, "a skip was out of order");
    if ((reason == LossReason::passed || reason == LossReason::gap_timeout) && range.end <= packets.size()) {
      const Duration min_age = reason == LossReason::passed ? repair_deadline : pair_.options_.link.gap_timeout;
      pair_.check(pair_.now_ - packets[range.end - 1].numbered_time >= min_age - 1ms, "a gap was skipped early");
    }
    sender.counters.skipped[reason] += range.size();
    if (reason == LossReason::unconfirmed) undelivered_.clear();
    if (side_ == Side::owner && range.size() > 0) undelivered_.push_back(range);
    settle_below(range.end);
  }

  void handle_packet_numbered(SequenceNumber sequence, ByteView packet) override {
    std::vector<SentPacket>& packets = sent_packets[side_ == Side::owner ? pair_.owner_epoch_ : 0];
    pair_.check(sequence == packets.size(), "sequence numbers are not consecutive");
    packets.push_back({hash_packet(packet), pair_.now_});
    ++counters.numbered_count;
  }

  void handle_packet_dropped(ByteView /*packet*/) override { ++counters.dropped_count; }

  void handle_packets_acknowledged(SequenceRange range, bool is_delivered) override {
    const End& owner = pair_.get_end(Side::owner);
    pair_.check(range.begin == counters.acknowledged_delivered_count + counters.acknowledged_undelivered_count &&
                    range.end <= owner.next_sequence,
                "an acknowledgement was out of order or early");
    for (SequenceNumber sequence = range.begin; sequence < range.end; ++sequence) {
      const bool is_exact = sent_packets[0][sequence].is_delivered == is_delivered;
      pair_.check(is_exact || (!is_delivered && counters.skipped[LossReason::unconfirmed] > 0),
                  "an acknowledgement misstated a packet");
    }
    (is_delivered ? counters.acknowledged_delivered_count : counters.acknowledged_undelivered_count) += range.size();
  }

  void request_new_port(ChannelIndex channel) override { ++pair_.channels_[channel].port; }

  // Owner only: tells the link what the gateway has settled.
  void acknowledge_packets() {
    is_acknowledgement_scheduled_ = false;
    if (!link) return;
    const SequenceNumber seen_below =
        pair_.get_owner_link().get_site_report().value_or(SiteReport()).acknowledged_below;
    std::erase_if(undelivered_, [&](SequenceRange range) { return range.end <= seen_below; });
    pair_.get_owner_link().acknowledge_packets(next_sequence, undelivered_, get_local_time());
    deadline = pair_.now_;
  }

  PacketPool own_pool;
  PacketPool& pool;
  std::unique_ptr<Connection> link;
  TimePoint deadline = no_deadline;
  SideCounters counters;
  // Downstream by epoch, and upstream under 0.
  std::map<uint32_t, std::vector<SentPacket>> sent_packets;
  // The next sequence number to receive. At the owner it stands for the gateway's, so it survives a crash.
  SequenceNumber next_sequence = 0;

 private:
  [[nodiscard]] uint32_t get_stream() const { return side_ == Side::agent ? pair_.agent_epoch_ : 0; }

  void settle_below(SequenceNumber sequence) {
    next_sequence = sequence;
    if (side_ == Side::agent || std::exchange(is_acknowledgement_scheduled_, true)) return;
    pair_.schedule_action(pair_.now_ + gateway_rtt, [this] { acknowledge_packets(); });
  }

  LinkPair& pair_;
  Side side_;
  std::vector<std::pair<ChannelIndex, Bytes>> outgoing_;
  std::vector<SequenceRange> undelivered_;
  TimePoint earliest_poll_time_ = distant_past;
  size_t burst_size_ = 0;
  bool is_acknowledgement_scheduled_ = false;
};

std::array<Path, 2> make_paths(const ChannelModel& model, size_t index, uint64_t seed) {
  const uint64_t path_seed = (seed * max_channel_count + index) << 32;
  return {Path(model.down, path_seed), Path(model.up, path_seed + (1U << 31))};
}

LinkPair::LinkPair(LinkPairOptions options)
    : options_(std::move(options)),
      ends_{std::make_unique<End>(*this, Side::owner), std::make_unique<End>(*this, Side::agent)} {
  End& agent = get_end(Side::agent);
  agent.link = std::make_unique<AgentLink>(options_.link, agent.pool, agent, agent.get_local_time());
  for (const ChannelModel& model : options_.channels) {
    channels_.push_back({make_paths(model, channels_.size(), options_.seed)});
    set_channel_open(static_cast<ChannelIndex>(channels_.size() - 1), true);
  }
  start_owner();
  start_agent_term();
}

LinkPair::~LinkPair() = default;

void LinkPair::run_for(Duration duration) {
  const TimePoint end_time = now_ + duration;
  while (true) {
    End& end = ends_[0]->get_poll_time() <= ends_[1]->get_poll_time() ? *ends_[0] : *ends_[1];
    const TimePoint poll_time = end.get_poll_time();
    const TimePoint action_time = get_next_action_time();
    if (std::min(action_time, poll_time) > end_time) break;
    now_ = std::max(now_, std::min(action_time, poll_time));
    if (action_time <= poll_time) {
      run_next_action();
    } else {
      end.poll();
    }
  }
  now_ = end_time;
}

void LinkPair::send_packet(Side sender, ByteView packet) {
  End& end = get_end(sender);
  if (!end.link) return;
  end.link->enqueue_packet(packet, end.get_local_time());
  end.deadline = now_;
}

void LinkPair::set_channel_open(ChannelIndex channel, bool is_open) {
  End& agent = get_end(Side::agent);
  if (is_open) {
    get_agent_link().open_channel(channel, options_.channels[channel].policy, agent.get_local_time());
  } else {
    get_agent_link().close_channel(channel, agent.get_local_time());
    rebind_port(channel);
  }
  agent.deadline = now_;
}

void LinkPair::crash_owner() { get_end(Side::owner).link.reset(); }

void LinkPair::start_owner(bool knows_position) {
  End& owner = get_end(Side::owner);
  ++owner_epoch_;
  const LinkOptions owner_options{.gap_timeout = options_.link.gap_timeout, .batch_delay = options_.link.batch_delay};
  TermParameters parameters = make_term_parameters(Side::owner);
  parameters.first_receive_sequence = knows_position ? std::optional(owner.next_sequence) : std::nullopt;
  owner.link = std::make_unique<OwnerLink>(owner_options, parameters, owner.pool, owner, now_);
  if (knows_position) owner.acknowledge_packets();
}

Connection& LinkPair::get_link(Side side) { return *get_end(side).link; }

OwnerLink& LinkPair::get_owner_link() const { return dynamic_cast<OwnerLink&>(*get_end(Side::owner).link); }

AgentLink& LinkPair::get_agent_link() const { return dynamic_cast<AgentLink&>(*get_end(Side::agent).link); }

const PacketPool& LinkPair::get_pool(Side side) const { return get_end(side).pool; }

Path& LinkPair::get_path(Side sender, ChannelIndex channel) {
  return channels_[channel].paths[static_cast<size_t>(sender)];
}

const SideCounters& LinkPair::get_counters(Side sender) const { return get_end(sender).counters; }

TermParameters LinkPair::make_term_parameters(Side side) const {
  TermParameters parameters{.bundle_id = BundleId{1}, .owner = ServerId{1}, .term = {Epoch{owner_epoch_}}};
  parameters.send_key.fill(static_cast<uint8_t>(2 * owner_epoch_ + static_cast<uint32_t>(side)));
  parameters.receive_key.fill(static_cast<uint8_t>(2 * owner_epoch_ + static_cast<uint32_t>(get_peer(side))));
  return parameters;
}

void LinkPair::transmit_datagram(Side sender, ChannelIndex channel, Bytes datagram) {
  const uint32_t port = sender == Side::agent ? channels_[channel].port : channels_[channel].known_port;
  if (port == channels_[channel].blocked_port || (filter_ && filter_(sender, channel, datagram))) return;
  const auto arrival_time = get_path(sender, channel).transmit(datagram.size() + ipv4_and_udp_header_size, now_);
  if (!arrival_time) return;
  schedule_action(*arrival_time, [this, sender, channel, port, datagram = std::move(datagram)] {
    if (sender == Side::agent) {
      receive_upstream(channel, port, datagram);
    } else if (port >= channels_[channel].oldest_open_port) {
      receive_downstream(datagram);
    }
  });
}

void LinkPair::receive_upstream(ChannelIndex channel, uint32_t port, ByteView datagram) {
  End& owner = get_end(Side::owner);
  const auto header = std::get<ChannelHeader>(parse_channel_header(datagram));
  check(datagram.size() >= announcement_size, "an upstream datagram was too short for an announcement");
  if (!owner.link) return;
  if (header.epoch != Epoch{owner_epoch_}) {
    announce_term(channel);
    return;
  }
  const ReceiveResult result =
      owner.link->handle_datagram(header, datagram, now_, datagram.size() > max_tunneled_size_);
  check(result.drop_reason.value_or(DropReason::replayed) == DropReason::replayed, "the owner rejected a datagram");
  if (result.drop_reason) return;
  if (result.is_newest) channels_[channel].known_port = port;
  get_owner_link().open_channel(channel, now_);
  owner.deadline = now_;
}

void LinkPair::receive_downstream(ByteView datagram) {
  End& agent = get_end(Side::agent);
  const auto header = std::get<ChannelHeader>(parse_channel_header(datagram));
  if (header.epoch != Epoch{agent_epoch_}) return;
  const ReceiveResult result = agent.link->handle_datagram(header, datagram, agent.get_local_time());
  check(result.drop_reason.value_or(DropReason::replayed) == DropReason::replayed, "the agent rejected a datagram");
  agent.deadline = now_;
}

void LinkPair::announce_term(ChannelIndex channel) {
  const auto arrival_time = get_path(Side::owner, channel).transmit(announcement_size + ipv4_and_udp_header_size, now_);
  if (!arrival_time) return;
  schedule_action(*arrival_time, [this, epoch = owner_epoch_] {
    if (epoch == owner_epoch_ && epoch != agent_epoch_) start_agent_term();
  });
}

void LinkPair::start_agent_term() {
  End& agent = get_end(Side::agent);
  get_agent_link().start_term(make_term_parameters(Side::agent), agent.get_local_time());
  agent_epoch_ = owner_epoch_;
  agent.next_sequence = 0;
  agent.deadline = now_;
}

void LinkPair::check(bool condition, std::string_view description) {
  if (condition || violations_.size() >= max_violation_count) return;
  violations_.push_back(fmt::format("at {:.6f} s: {}", to_seconds(now_.time_since_epoch()), description));
}

}  // namespace stackbond::lab

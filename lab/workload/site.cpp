#include "lab/workload/site.h"

#include <algorithm>

#include "agent/address_order.h"
#include "base/prefetch.h"
#include "lab/workload/packets.h"

namespace stackbond::lab {
namespace {

enum class SiteStream { keys, down_traffic, up_traffic, published_address };

uint64_t derive_site_seed(const SitePlan& site, SiteStream stream) {
  return derive_seed(site.seed, to_underlying(stream));
}

}  // namespace

KeyPair derive_site_keys(const SitePlan& site) {
  return KeyPair::from_private_key(
      SeededRandom(derive_site_seed(site, SiteStream::keys)).generate_array<sizeof(Key)>());
}

void SiteEnvironment::record_event(size_t site_index, const EventData& data) const {
  sink.record_event({now - options.start_time, static_cast<uint32_t>(site_index), data});
}

void SiteEnvironment::record_delivery(size_t site_index, Direction direction, Epoch epoch, SequenceNumber sequence,
                                      ByteView packet) const {
  record_event(site_index, PacketDelivered{direction, summarize_packet(packet), epoch, sequence});
  if (is_tcp_packet(packet)) network.deliver_tcp_packet(site_index, direction, packet);
}

Site::Site(SiteEnvironment& environment, size_t index)
    : environment_(environment),
      index_(index),
      plan_(environment.plan.sites[index]),
      published_address_seed_(derive_site_seed(plan_, SiteStream::published_address)),
      dial_time_(plan_.dial_time),
      bursts_{{environment.plan.scenario, Direction::down, plan_.bursts.down,
               derive_site_seed(plan_, SiteStream::down_traffic)},
              {environment.plan.scenario, Direction::up, plan_.bursts.up,
               derive_site_seed(plan_, SiteStream::up_traffic)}} {
  const Scenario& scenario = environment.plan.scenario;
  channels_.reserve(plan_.channels.size());
  for (const ChannelPlan& channel : plan_.channels) {
    channels_.push_back(
        {ChannelEmulator(scenario.profiles[channel.profile_index], channel, environment.options.start_time)});
  }
  if (plan_.is_interactive && plan_.interactive_phase < scenario.duration)
    next_interactive_time_ = plan_.interactive_phase;
  if (scenario.has_managed_sites) router_ = std::make_unique<EmulatedRouter>();
  add_faults();
}

void Site::add_faults() {
  for (const auto& [fault_index, target] : environment_.plan.site_faults[index_]) {
    const Fault& fault = environment_.plan.scenario.faults[fault_index];
    if (fault.kind == FaultKind::site_power_loss) {
      power_changes_.push_back({fault.start});
      if (fault.duration) power_changes_.push_back({fault.start + *fault.duration, target.redial_delay});
    }
    for (size_t channel = 0; channel < channels_.size(); ++channel) {
      if ((target.channel_mask >> channel & 1) == 0) continue;
      channels_[channel].emulator.add_fault(fault, environment_.options.start_time);
    }
  }
  std::ranges::stable_sort(power_changes_, {}, &PowerChange::time);
  std::ranges::reverse(power_changes_);
}

bool Site::run_schedule() {
  const Scenario& scenario = environment_.plan.scenario;
  const Duration elapsed = get_elapsed_time();
  for (; !power_changes_.empty() && power_changes_.back().time <= elapsed; power_changes_.pop_back()) {
    apply_power_change(power_changes_.back());
  }
  bool has_agent_input = dial_time_ <= elapsed;
  if (has_agent_input) start_agent();

  // The sources also advance while the site is offline, so that the offered packets do not depend on the join time.
  while (next_interactive_time_ <= elapsed) {
    for (const Direction direction : both_directions) {
      has_agent_input |= offer_planned_packet(direction, interactive_flow, scenario.traffic.interactive_packet_size);
    }
    next_interactive_time_ += scenario.traffic.interactive_interval;
    if (next_interactive_time_ >= scenario.duration) next_interactive_time_ = Duration::max();
  }
  for (const Direction direction : both_directions) {
    for (BurstSource& source = bursts_[direction]; source.get_next().time <= elapsed; source.advance()) {
      has_agent_input |= offer_planned_packet(direction, source.get_next().flow, source.get_next().size);
    }
  }
  return has_agent_input;
}

TimePoint Site::get_schedule_deadline() const {
  const Duration time = std::min({power_changes_.empty() ? Duration::max() : power_changes_.back().time, dial_time_,
                                  next_interactive_time_, bursts_.down.get_next().time, bursts_.up.get_next().time});
  return time == Duration::max() ? no_deadline : environment_.options.start_time + time;
}

TimePoint Site::poll_agent() {
  if (!agent_) return no_deadline;
  const TimePoint router_deadline = router_ ? router_->poll(*agent_, environment_.now) : no_deadline;
  return std::min(router_deadline, agent_->poll(environment_.now));
}

void Site::prefetch_state(std::optional<LinkAccess> access, std::optional<ChannelIndex> channel, int level) const {
  if (level == 0) return prefetch_object(*this);
  if (level == 1 && channel && *channel < channels_.size()) prefetch_object(channels_[*channel]);
  if (!access && std::min(next_interactive_time_, bursts_.up.get_next().time) <= get_elapsed_time())
    access = LinkAccess::poll;
  if (!agent_ || !access) return;
  if (level == 1) prefetch_object(channels_[last_send_channel_]);
  agent_->prefetch_state(*access, level - 1);
}

void Site::apply_power_change(const PowerChange& change) {
  if (!change.redial_delay) {
    ++active_power_loss_count_;
    dial_time_ = Duration::max();
    if (agent_) stop_agent();
  } else if (--active_power_loss_count_ == 0) {
    dial_time_ = change.time + *change.redial_delay;
  }
}

void Site::start_agent() {
  dial_time_ = Duration::max();
  const AgentOptions options{.bundle_id = get_bundle_id(index_),
                             .keys = derive_site_keys(plan_),
                             .group_public_key = environment_.options.group_public_key,
                             .channel_policies = std::vector(channels_.size(), ChannelPolicy::normal),
                             .link = environment_.options.link};
  agent_.emplace(router_ ? router_->power_on(options, environment_.now) : options, environment_.pool, *this,
                 environment_.random);
}

void Site::stop_agent() {
  agent_.reset();
  if (router_) router_->power_off();
  if (addresses_) set_tcp_online(false);
  addresses_.reset();
  set_connected(false);
  for (Channel& channel : channels_) {
    change_port(channel, ++channel.newest_port_generation);
    channel.retired_ports.clear();
  }
  record_event(PowerLost{});
}

void Site::set_connected(bool is_connected) {
  if (is_connected == is_connected_) return;
  is_connected_ = is_connected;
  is_connected ? ++environment_.connected_count : --environment_.connected_count;
}

void Site::set_tcp_online(bool is_online) {
  if (plan_.has_bulk_tcp.down || plan_.has_bulk_tcp.up) environment_.network.set_tcp_site_online(index_, is_online);
}

bool Site::offer_planned_packet(Direction direction, uint8_t flow, size_t size) {
  if (!addresses_) return false;
  if (direction == Direction::up) {
    offer_udp_packet(direction, flow, size);
    return true;
  }
  environment_.due_packets.push_back({this, static_cast<uint16_t>(size), flow});
  return false;
}

void Site::offer_udp_packet(Direction direction, uint8_t flow, size_t size) {
  if (!addresses_) return;
  std::array<uint8_t, max_packet_size> buffer;
  const bool is_ipv6 = environment_.plan.scenario.traffic.has_ipv6 && (index_ + flow) % 2 == 1;
  const auto packet = MutableByteView(buffer).first(is_ipv6 ? std::max(size, min_ipv6_packet_size) : size);
  const UdpPacketFields fields{direction, addresses_->ipv4_address, flow, next_packet_ids_[direction]++};
  // The host is in the last /64 of the site's prefix.
  SubscriberAddresses host = *addresses_;
  host.ipv6_prefix += (uint64_t{1} << (64 - environment_.plan.scenario.servers.ipv6_length)) - 1;
  is_ipv6 ? write_ipv6_udp_packet(fields, host.get_ipv6_address(), packet) : write_udp_packet(fields, packet);
  offer_packet(direction, flow, packet);
}

void Site::offer_tcp_packet(Direction direction, Direction connection, MutableByteView packet) {
  const bool is_offered = addresses_ && get_elapsed_time() < environment_.plan.scenario.duration;
  if (!is_offered || !is_tcp_packet(packet) || packet.size() > max_packet_size) return;
  write_tcp_packet_id(next_packet_ids_[direction]++, packet);
  offer_packet(direction, first_tcp_flow + to_underlying(connection), packet);
}

void Site::offer_packet(Direction direction, uint8_t flow, ByteView packet) {
  record_event(PacketOffered{direction, flow, summarize_packet(packet)});
  if (direction == Direction::down) {
    environment_.network.send_core_packet(index_, packet);
  } else if (agent_) {
    agent_->enqueue_packet(packet, environment_.now);
  }
}

DatagramLabel Site::make_label(ChannelIndex channel, Direction direction) {
  const Channel& state = channels_[channel];
  return {static_cast<uint32_t>(index_), channel, direction, state.port_generation,
          state.emulator.get_nat_generation(environment_.now)};
}

DatagramPath Site::get_path(const DatagramLabel& label) const {
  const std::vector<SocketAddress>& published = environment_.options.published_addresses;
  const uint64_t choice = derive_seed(published_address_seed_, label.channel) + label.port_generation;
  return {environment_.addresses.get_address({index_, label.channel}, label.port_generation + label.nat_generation),
          published[select_address_index(choice, published.size())]};
}

bool Site::is_port_open(const DatagramLabel& label) const {
  const Channel& channel = channels_[label.channel];
  const auto retired = std::ranges::find(channel.retired_ports, label.port_generation, &RetiredPort::port_generation);
  if (retired != channel.retired_ports.end()) return environment_.now < retired->close_time;
  return label.port_generation == channel.port_generation;
}

void Site::change_port(Channel& channel, uint32_t port_generation) const {
  std::erase_if(channel.retired_ports, [&](const RetiredPort& port) {
    return port.port_generation == port_generation || port.close_time <= environment_.now;
  });
  if (channel.retired_ports.size() == max_retired_port_count)
    channel.retired_ports.erase(channel.retired_ports.begin());
  channel.retired_ports.push_back({std::exchange(channel.port_generation, port_generation),
                                   channel.emulator.get_nat_generation(environment_.now),
                                   environment_.now + retired_port_lifetime});
  channel.is_port_answered = false;
}

void Site::select_answered_port(Channel& channel, uint32_t port_generation) const {
  if (!channel.is_port_answered && port_generation != channel.port_generation) change_port(channel, port_generation);
  channel.is_port_answered = true;
}

MutableByteView Site::transmit_datagram(const DatagramLabel& label, size_t size) {
  Channel& channel = channels_[label.channel];
  const Transmission transmission =
      channel.emulator.transmit(label.direction, size + ipv4_and_udp_header_size, environment_.now);
  if (!transmission.drop_cause) return environment_.datagrams.append(transmission.time, label, size);
  Bytes& buffer = environment_.discarded_datagram;
  buffer.resize(std::max(buffer.size(), size));
  return MutableByteView(buffer).first(size);
}

void Site::receive_datagram(ChannelIndex channel, const DatagramPath& path, ByteView datagram) {
  if (channel >= channels_.size()) return;
  observe_owner(datagram);
  // Like a NAT, the channel admits only replies to the mappings made since its latest rebinding.
  DatagramLabel label = make_label(channel, Direction::down);
  for (const RetiredPort& port : channels_[channel].retired_ports) {
    DatagramLabel retired = label;
    retired.port_generation = port.port_generation;
    if (port.nat_generation == label.nat_generation && path == get_path(retired)) label = retired;
  }
  if (path == get_path(label)) copy_bytes(datagram, transmit_datagram(label, datagram.size()));
}

// An agent ignores a second owner of its epoch, so the clear header is where a split owner shows.
void Site::observe_owner(ByteView datagram) {
  const auto parsed = parse_channel_header(datagram);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  if (header == nullptr || header->type != DatagramType::data) return;
  // A source port that another site has released can still receive the datagrams of that site's bundle.
  if (header->bundle_id != get_bundle_id(index_)) return;
  if (header->epoch == latest_owner_.epoch && header->owner == latest_owner_.owner) return;
  latest_owner_ = {header->epoch, header->owner};
  record_event(latest_owner_);
}

void Site::handle_arrival(const DatagramLabel& label, ByteView datagram) {
  if (label.direction == Direction::up) {
    // The NAT is at the far end of the channel.
    DatagramLabel current = label;
    current.nat_generation = channels_[label.channel].emulator.get_nat_generation(environment_.now);
    environment_.network.send_site_datagram(get_path(current), datagram);
  } else if (agent_ && is_port_open(label)) {
    if (router_) router_->count_bytes(label.channel, datagram.size() + ipv4_and_udp_header_size);
    if (agent_->handle_datagram(label.channel, datagram, environment_.now))
      select_answered_port(channels_[label.channel], label.port_generation);
  }
}

MutableByteView Site::append_datagram(ChannelIndex channel, size_t size) {
  last_send_channel_ = channel;
  if (router_) router_->count_bytes(channel, size + ipv4_and_udp_header_size);
  return transmit_datagram(make_label(channel, Direction::up), size);
}

void Site::deliver_packet(SequenceNumber sequence, ByteView packet) {
  environment_.record_delivery(index_, Direction::down, {}, sequence, packet);
}

void Site::skip_packets(SequenceRange range, LossReason reason) { record_event(PacketsSkipped{range, reason}); }

void Site::handle_packet_numbered(SequenceNumber sequence, ByteView packet) {
  record_event(PacketNumbered{sequence, read_packet_id(packet)});
}

void Site::handle_packet_dropped(ByteView packet) { record_event(PacketDropped{read_packet_id(packet)}); }

void Site::handle_packets_acknowledged(SequenceRange range, bool is_delivered) {
  record_event(PacketsAcknowledged{range, is_delivered});
}

void Site::request_new_port(ChannelIndex channel) {
  change_port(channels_[channel], ++channels_[channel].newest_port_generation);
}

void Site::restore_previous_port(ChannelIndex channel) {
  change_port(channels_[channel], channels_[channel].retired_ports.back().port_generation);
}

void Site::handle_session_started(const SubscriberAddresses& addresses) {
  if (!addresses_) set_tcp_online(true);
  addresses_ = addresses;
  set_connected(true);
  record_event(SessionStarted{addresses.ipv4_address, addresses.ipv6_prefix});
}

void Site::handle_session_ended() {
  set_connected(false);
  record_event(SessionEnded{});
}

void Site::handle_term_started(Term term, ServerId owner) { record_event(TermStarted{term, owner}); }

void Site::handle_join_started(ChannelIndex channel) { record_event(JoinStarted{channel}); }

void Site::handle_join_accepted(ChannelIndex channel) { record_event(JoinAccepted{channel}); }

void Site::handle_join_refused(ChannelIndex channel, RefusalReason reason, Duration /*retry_delay*/) {
  record_event(JoinRefused{channel, reason});
}

}  // namespace stackbond::lab

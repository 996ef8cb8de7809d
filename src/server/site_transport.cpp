#include "server/site_transport.h"

#include "multilink/mtu_prober.h"
#include "wire/channel_transport.h"

namespace stackbond {
namespace {

constexpr CoalescingOptions tunnel_coalescing{.write_interval = 500us, .max_delay = 3500us};

}  // namespace

SiteTransport::SiteTransport(const ServerOptions& options, uint16_t worker_index, DatagramSender& site_sender,
                             DatagramSender& tunnel_sender, RandomSource& random, Counters<WorkerCounter>& counters)
    : options_(options),
      site_sender_(site_sender),
      tunnel_sender_(tunnel_sender),
      counters_(counters),
      envelope_(options.group_key, {options.server_id, worker_index}, random),
      max_payload_size_(get_udp_payload_size(options.tunnel_address.address, options.fabric_mtu) -
                        peer_envelope_overhead),
      queued_tunnels_(tunnel_coalescing),
      loss_monitor_(options.server_id),
      discard_buffer_(max_channel_datagram_size) {}

void SiteTransport::set_routes(const RoutingTable& table) {
  queued_tunnels_.write_all([this](Tunnel* tunnel) { flush_queued_tunnel(*tunnel); });
  peers_.clear();
  std::vector<ServerId> active_ids;
  for (const auto& [server_id, route] : table.peers) {
    if (server_id == options_.server_id) continue;
    Peer& peer = peers_[server_id];
    peer.is_active = route.is_active;
    if (route.is_active) active_ids.push_back(server_id);
    for (uint16_t index = 0; index < route.worker_count; ++index) {
      peer.tunnels.push_back({{server_id, index}, route.tunnel_address});
    }
  }
  loss_monitor_.select_peers(active_ids);
}

bool SiteTransport::is_active_peer(ServerId server_id) const {
  const auto entry = peers_.find(server_id);
  return entry != peers_.end() && entry->second.is_active;
}

bool SiteTransport::is_published(const SocketAddress& address) const {
  return std::ranges::find(options_.published_addresses, address) != options_.published_addresses.end();
}

ChannelPath SiteTransport::select_path(ServerId ingress_id, const DatagramPath& path, bool requests_relay) const {
  const bool is_direct = ingress_id == options_.server_id ||
                         (options_.is_direct_return_enabled && !requests_relay && is_published(path.local));
  return {ingress_id, path, !is_direct};
}

size_t SiteTransport::get_max_tunneled_size(const DatagramPath& path) const {
  return std::clamp<size_t>(max_payload_size_ - get_encoded_size(TunnelRecord{.path = path}), MtuProber::initial_size,
                            max_channel_datagram_size);
}

MutableByteView SiteTransport::append_site_datagram(BundleId bundle_id, const ChannelPath& channel, size_t size) {
  if (channel.is_relayed)
    return append_record(channel.ingress_id, bundle_id, {TunnelRecordKind::relay, channel.path}, size);
  ++counters_[WorkerCounter::datagrams_sent_direct];
  return site_sender_.append_datagram(channel.path, size);
}

void SiteTransport::send_from_ingress(const DatagramPath& path, ByteView datagram) {
  // The path may come from before a restart with other addresses.
  if (is_published(path.local) || get_transport(path) == ChannelTransport::tcp)
    site_sender_.send_datagram(path, datagram);
}

void SiteTransport::send_record(ServerId destination, BundleId bundle_id, const TunnelRecord& record) {
  const MutableByteView output = append_record(destination, bundle_id, record, record.datagram.size());
  copy_bytes(record.datagram, output);
}

MutableByteView SiteTransport::append_record(ServerId destination, BundleId bundle_id, const TunnelRecord& record,
                                             size_t datagram_size) {
  const auto entry = peers_.find(destination);
  if (entry == peers_.end()) return MutableByteView(discard_buffer_).first(datagram_size);
  std::vector<Tunnel>& tunnels = entry->second.tunnels;
  Tunnel& tunnel = tunnels[get_worker_index(bundle_id, static_cast<uint16_t>(tunnels.size()))];

  const size_t record_size = get_encoded_size(TunnelRecord{record.kind, record.path}) + datagram_size;
  if (tunnel.size_monitor.is_limited() && tunnel.size + record_size > TunnelSizeMonitor::safe_size)
    flush_tunnel(tunnel);
  if (tunnel.size > 0 && tunnel.size + record_size > max_payload_size_) {
    // Datagrams of equal size leave as one GSO batch.
    tunnel.buffer.resize(tunnel.size);
    tunnel.size = std::max(tunnel.size, max_payload_size_);
    tunnel.buffer.resize(tunnel.size, tunnel_padding_byte);
    flush_tunnel(tunnel);
  }
  if (tunnel.size + record_size > tunnel.buffer.size()) tunnel.buffer.resize(tunnel.size + record_size);
  if (!std::exchange(tunnel.is_queued, true)) queued_tunnels_.add_peer(&tunnel);
  ByteWriter writer(MutableByteView(tunnel.buffer).subspan(tunnel.size));
  tunnel.size += record_size;
  return reserve_tunnel_record(writer, record, datagram_size);
}

template <typename Message>
void SiteTransport::send_message(Tunnel& tunnel, const Message& message) {
  std::array<uint8_t, sizeof(Message)> buffer{};
  ByteWriter writer(buffer);
  encode_value(writer, message);
  send_payload(tunnel, ByteView(buffer).first(get_encoded_size(message)));
}

TimePoint SiteTransport::flush(TimePoint now) {
  if (now >= loss_monitor_.get_probe_time()) {
    const TunnelProbe probe = loss_monitor_.start_probe(now);
    for (const auto& peer : loss_monitor_.get_peers()) send_message(peers_.at(peer.server_id).tunnels.front(), probe);
  }
  const TimePoint write_time = queued_tunnels_.write_due(
      now, [this](const Tunnel* tunnel) { return tunnel->size > max_payload_size_ / 2; },
      [&](Tunnel* tunnel) {
        flush_queued_tunnel(*tunnel);
        if (tunnel->size_monitor.is_query_due(now)) send_size_query(*tunnel, now);
      });
  return std::min(write_time, loss_monitor_.get_probe_time());
}

std::variant<PeerEnvelope::Message, DropReason> SiteTransport::open_tunnel_datagram(ByteView datagram, TimePoint now) {
  auto opened = envelope_.open(datagram);
  auto* message = std::get_if<PeerEnvelope::Message>(&opened);
  if (message == nullptr || message->payload.empty()) return opened;
  const ByteView payload = message->payload;
  if (payload.front() == TunnelSizeReport::type_byte || payload.front() == TunnelProbe::type_byte)
    message->payload = {};
  const auto entry = peers_.find(message->sender);
  if (entry == peers_.end() || message->sender_worker_index >= entry->second.tunnels.size()) return opened;
  Tunnel& tunnel = entry->second.tunnels[message->sender_worker_index];
  tunnel.size_monitor.record_received_size(payload.size());
  if (payload.front() == TunnelSizeReport::type_byte) handle_size_report(tunnel, payload);
  if (payload.front() == TunnelProbe::type_byte) handle_probe(tunnel, payload, now);
  return opened;
}

void SiteTransport::handle_size_report(Tunnel& tunnel, ByteView payload) {
  const auto report = decode_from_bytes<TunnelSizeReport>(payload);
  if (!report) return;
  if (report->is_answer) return tunnel.size_monitor.handle_answer(*report);
  send_message(tunnel, tunnel.size_monitor.answer_query(*report));
}

void SiteTransport::handle_probe(Tunnel& tunnel, ByteView payload, TimePoint now) {
  const auto probe = decode_from_bytes<TunnelProbe>(payload);
  if (!probe) return;
  if (probe->is_answer) return loss_monitor_.handle_answer(tunnel.destination.server_id, *probe);
  send_message(tunnel, loss_monitor_.answer_probe(tunnel.destination.server_id, *probe, now));
}

void SiteTransport::send_size_query(Tunnel& tunnel, TimePoint now) {
  if (tunnel.size_monitor.is_limited()) send_payload(tunnel, Bytes(max_payload_size_, tunnel_padding_byte));
  send_message(tunnel, tunnel.size_monitor.start_query(now));
}

void SiteTransport::flush_queued_tunnel(Tunnel& tunnel) {
  flush_tunnel(tunnel);
  tunnel.is_queued = false;
}

void SiteTransport::flush_tunnel(Tunnel& tunnel) {
  if (tunnel.size == 0) return;
  send_payload(tunnel, ByteView(tunnel.buffer).first(std::exchange(tunnel.size, 0)));
}

void SiteTransport::send_payload(Tunnel& tunnel, ByteView payload) {
  tunnel.size_monitor.record_sent_size(payload.size());
  envelope_.seal(tunnel.destination, payload,
                 tunnel_sender_.append_datagram({options_.tunnel_address, tunnel.address},
                                                payload.size() + peer_envelope_overhead));
}

}  // namespace stackbond

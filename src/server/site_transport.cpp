#include "server/site_transport.h"

#include "multilink/mtu_prober.h"
#include "wire/channel_transport.h"

namespace stackbond {
namespace {

constexpr CoalescingOptions tunnel_coalescing{.write_interval = 500us, .max_delay = 2500us};
// A write costs as much as about four of its datagrams, so one of this many need not wait.
constexpr size_t large_datagram_count = 8;
// Fits one GSO batch at an MTU of 1,500.
constexpr size_t max_buffer_size = size_t{48} << 10;
// A query and an answer.
constexpr size_t max_reports_size = 2 * sizeof(TunnelSizeReport);

}  // namespace

SiteTransport::SiteTransport(const ServerOptions& options, uint16_t worker_index, DatagramSender& site_sender,
                             DatagramSender& tunnel_sender, RandomSource& random, Counters<WorkerCounter>& counters)
    : options_(options),
      site_sender_(site_sender),
      tunnel_sender_(tunnel_sender),
      random_(random),
      counters_(counters),
      envelope_(options.group_key, {options.server_id, worker_index}, random),
      max_payload_size_(get_udp_payload_size(options.tunnel_address.address, options.fabric_mtu) -
                        peer_envelope_overhead),
      queued_tunnels_(tunnel_coalescing),
      loss_monitor_(options.server_id),
      discard_buffer_(max_channel_datagram_size) {}

void SiteTransport::set_routes(const RoutingTable& table) {
  queued_tunnels_.write_all([this](Tunnel* tunnel) { flush_tunnel(*tunnel); });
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
  // A site also asks for the relay when congestion has delayed its datagrams, and a direct one ends that.
  const bool is_direct =
      ingress_id == options_.server_id ||
      (options_.is_direct_return_enabled && is_published(path.local) && !(requests_relay && draw_admission()));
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
  if (tunnel.size > 0 && tunnel.size + record_size > max_payload_size_) finish_payload(tunnel);
  const size_t offset = tunnel.full_count * max_payload_size_ + tunnel.size;
  if (offset + record_size > tunnel.buffer.size()) tunnel.buffer.resize(offset + record_size);
  queue_tunnel(tunnel);
  ByteWriter writer(MutableByteView(tunnel.buffer).subspan(offset));
  tunnel.size += record_size;
  return reserve_tunnel_record(writer, record, datagram_size);
}

void SiteTransport::queue_tunnel(Tunnel& tunnel) {
  if (!std::exchange(tunnel.is_queued, true)) queued_tunnels_.add_peer(&tunnel);
}

// Datagrams of equal size leave as one GSO batch.
void SiteTransport::finish_payload(Tunnel& tunnel) {
  if (tunnel.size > max_payload_size_) return flush_tunnel(tunnel);
  const size_t end_offset = ++tunnel.full_count * max_payload_size_;
  if (end_offset > tunnel.buffer.size()) tunnel.buffer.resize(end_offset);
  const size_t padding_size = max_payload_size_ - std::exchange(tunnel.size, 0);
  std::ranges::fill(MutableByteView(tunnel.buffer).first(end_offset).last(padding_size), tunnel_padding_byte);
  if (end_offset >= max_buffer_size) flush_tunnel(tunnel);
}

void SiteTransport::send_probe(Tunnel& tunnel, const TunnelProbe& probe) {
  std::array<uint8_t, sizeof probe> buffer{};
  ByteWriter writer(buffer);
  encode_value(writer, probe);
  send_payload(tunnel, writer.get_written());
}

TimePoint SiteTransport::flush(TimePoint now) {
  if (now >= loss_monitor_.get_probe_time()) {
    const TunnelProbe probe = loss_monitor_.start_probe(now);
    for (const auto& peer : loss_monitor_.get_peers()) send_probe(peers_.at(peer.server_id).tunnels.front(), probe);
  }
  const TimePoint write_time = queued_tunnels_.write_due(
      now, [](const Tunnel* tunnel) { return tunnel->full_count >= large_datagram_count; },
      [&](Tunnel* tunnel) { write_tunnel(*tunnel, now); });
  return std::min(write_time, loss_monitor_.get_probe_time());
}

std::variant<PeerEnvelope::Message, DropReason> SiteTransport::open_tunnel_datagram(ByteView datagram, TimePoint now) {
  auto opened = envelope_.open(datagram);
  auto* message = std::get_if<PeerEnvelope::Message>(&opened);
  if (message == nullptr || message->payload.empty()) return opened;
  ByteView& payload = message->payload;
  const auto entry = peers_.find(message->sender);
  const bool is_known = entry != peers_.end() && message->sender_worker_index < entry->second.tunnels.size();
  Tunnel* const tunnel = is_known ? &entry->second.tunnels[message->sender_worker_index] : nullptr;
  if (is_known) tunnel->size_monitor.record_received_size(payload.size());
  if (payload.front() == TunnelProbe::type_byte) {
    if (is_known) handle_probe(*tunnel, payload, now);
    payload = {};
  }
  while (!payload.empty() && payload.front() == TunnelSizeReport::type_byte) {
    ByteReader reader(payload);
    TunnelSizeReport report;
    decode_value(reader, report);
    if (!reader.is_valid()) return DropReason::malformed;
    payload = reader.read_remaining();
    if (is_known) handle_size_report(*tunnel, report);
  }
  return opened;
}

void SiteTransport::handle_size_report(Tunnel& tunnel, const TunnelSizeReport& report) {
  if (report.is_answer) return tunnel.size_monitor.handle_answer(report);
  tunnel.size_answer = tunnel.size_monitor.answer_query(report);
  queue_tunnel(tunnel);
}

void SiteTransport::handle_probe(Tunnel& tunnel, ByteView payload, TimePoint now) {
  auto probe = decode_from_bytes<TunnelProbe>(payload);
  if (!probe) return;
  if (probe->is_answer) return loss_monitor_.handle_answer(tunnel.destination.server_id, *probe);
  if (is_congested()) probe->requests_measurement = false;
  send_probe(tunnel, loss_monitor_.answer_probe(tunnel.destination.server_id, *probe, now));
}

void SiteTransport::send_full_payloads(Tunnel& tunnel) {
  for (size_t index = 0; index < tunnel.full_count; ++index)
    send_payload(tunnel, ByteView(tunnel.buffer).subspan(index * max_payload_size_, max_payload_size_));
}

void SiteTransport::flush_tunnel(Tunnel& tunnel) {
  send_full_payloads(tunnel);
  const size_t offset = std::exchange(tunnel.full_count, 0) * max_payload_size_;
  if (tunnel.size > 0) send_payload(tunnel, ByteView(tunnel.buffer).subspan(offset, std::exchange(tunnel.size, 0)));
}

// The reports need a datagram that any path carries. As the last one of the GSO batch, it needs no write of its own.
void SiteTransport::write_tunnel(Tunnel& tunnel, TimePoint now) {
  tunnel.is_queued = false;
  TunnelSizeMonitor& monitor = tunnel.size_monitor;
  monitor.record_sent_size(tunnel.full_count > 0 ? std::max(max_payload_size_, tunnel.size) : tunnel.size);
  const bool is_query_due = monitor.is_query_due(now);
  if (!is_query_due && !tunnel.size_answer) return flush_tunnel(tunnel);
  // The first datagram of a GSO batch may have any size.
  if (tunnel.size + max_reports_size > TunnelSizeMonitor::safe_size)
    monitor.is_limited() || tunnel.full_count == 0 ? flush_tunnel(tunnel) : finish_payload(tunnel);
  send_full_payloads(tunnel);
  if (is_query_due && monitor.is_limited()) send_payload(tunnel, Bytes(max_payload_size_, tunnel_padding_byte));

  std::array<uint8_t, TunnelSizeMonitor::safe_size> payload;
  ByteWriter writer(payload);
  if (is_query_due) encode_value(writer, monitor.start_query(now));
  if (tunnel.size_answer) encode_value(writer, *std::exchange(tunnel.size_answer, std::nullopt));
  const size_t offset = std::exchange(tunnel.full_count, 0) * max_payload_size_;
  writer.write_bytes(ByteView(tunnel.buffer).subspan(offset, std::exchange(tunnel.size, 0)));
  send_payload(tunnel, writer.get_written());
}

void SiteTransport::send_payload(Tunnel& tunnel, ByteView payload) {
  tunnel.size_monitor.record_sent_size(payload.size());
  envelope_.seal(tunnel.destination, payload,
                 tunnel_sender_.append_datagram({options_.tunnel_address, tunnel.address},
                                                payload.size() + peer_envelope_overhead));
}

}  // namespace stackbond

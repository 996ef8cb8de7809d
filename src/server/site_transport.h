#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/write_coalescer.h"
#include "server/server_options.h"
#include "server/tunnel_loss_monitor.h"
#include "server/tunnel_size_monitor.h"
#include "server/worker_messages.h"
#include "wire/peer_envelope.h"
#include "wire/tunnel.h"

namespace stackbond {

// How the owner reaches one channel of a site.
struct ChannelPath {
  ServerId ingress_id{};
  // As seen by the ingress server.
  DatagramPath path;
  // Datagrams go back through the ingress server instead of straight to the site.
  bool is_relayed = false;
  STACKBOND_FIELDS(ingress_id, path, is_relayed);
};

// A worker's outputs towards sites: directly, or in the tunnels to the workers of other servers.
class SiteTransport {
 public:
  SiteTransport(const ServerOptions& options, uint16_t worker_index, DatagramSender& site_sender,
                DatagramSender& tunnel_sender, RandomSource& random, Counters<WorkerCounter>& counters);

  void set_routes(const RoutingTable& table);
  void set_congestion(const NetworkCongestion& congestion) { congestion_ = congestion; }
  [[nodiscard]] bool is_congested() const { return congestion_.level > 0; }
  [[nodiscard]] bool draw_admission() const { return congestion_.draw_admission(random_); }
  [[nodiscard]] bool is_active_peer(ServerId server_id) const;
  [[nodiscard]] bool is_published(const SocketAddress& address) const;
  // Chooses between direct and relayed return for a channel whose datagram arrived as described.
  [[nodiscard]] ChannelPath select_path(ServerId ingress_id, const DatagramPath& path, bool requests_relay) const;
  // Returns the size of the largest datagram of `path` that a tunnel carries without IP fragments. Those would double
  // the fabric's loss, and the incomplete ones fill the receiver's reassembly memory until it drops them all.
  [[nodiscard]] size_t get_max_tunneled_size(const DatagramPath& path) const;

  // The caller fills the result before its next call.
  MutableByteView append_site_datagram(BundleId bundle_id, const ChannelPath& channel, size_t size);
  // Sends a datagram for which this server is the ingress.
  void send_from_ingress(const DatagramPath& path, ByteView datagram);
  void send_record(ServerId destination, BundleId bundle_id, const TunnelRecord& record);
  // Handles each TunnelSizeReport or TunnelProbe itself, and returns the rest of the payload.
  std::variant<PeerEnvelope::Message, DropReason> open_tunnel_datagram(ByteView datagram, TimePoint now);
  // Seals and sends the probes and the partly filled tunnel datagrams that are due. Returns when the next one is.
  TimePoint flush(TimePoint now);
  [[nodiscard]] bool has_held_writes() const { return !queued_tunnels_.empty(); }
  // Only the first worker uses it, because the tunnels of all workers have the same addresses and ports.
  [[nodiscard]] TunnelLossMonitor& get_loss_monitor() { return loss_monitor_; }

 private:
  struct Tunnel {
    PeerThread destination;
    SocketAddress address;
    // It has `full_count` payloads of the largest size, and then `size` bytes of the next.
    Bytes buffer;
    size_t full_count = 0;
    size_t size = 0;
    bool is_queued = false;
    TunnelSizeMonitor size_monitor;
    // It leaves with the next write.
    std::optional<TunnelSizeReport> size_answer;
  };

  struct Peer {
    bool is_active = false;
    // One per worker of the peer.
    std::vector<Tunnel> tunnels;
  };

  // Ignores record.datagram.
  MutableByteView append_record(ServerId destination, BundleId bundle_id, const TunnelRecord& record,
                                size_t datagram_size);
  void handle_size_report(Tunnel& tunnel, const TunnelSizeReport& report);
  void handle_probe(Tunnel& tunnel, ByteView payload, TimePoint now);
  void send_probe(Tunnel& tunnel, const TunnelProbe& probe);
  void send_payload(Tunnel& tunnel, ByteView payload);
  void queue_tunnel(Tunnel& tunnel);
  // Starts the tunnel's next payload.
  void finish_payload(Tunnel& tunnel);
  void send_full_payloads(Tunnel& tunnel);
  void flush_tunnel(Tunnel& tunnel);
  // Also sends the size reports that are due.
  void write_tunnel(Tunnel& tunnel, TimePoint now);

  const ServerOptions& options_;
  DatagramSender& site_sender_;
  DatagramSender& tunnel_sender_;
  RandomSource& random_;
  Counters<WorkerCounter>& counters_;
  NetworkCongestion congestion_;
  PeerEnvelope envelope_;
  size_t max_payload_size_;
  absl::flat_hash_map<ServerId, Peer> peers_;
  WriteCoalescer<Tunnel*> queued_tunnels_;
  TunnelLossMonitor loss_monitor_;
  // Receives the datagrams for servers that are not in the routing table.
  Bytes discard_buffer_;
};

}  // namespace stackbond

#pragma once

#include <map>

#include "server/site_loss_meter.h"

namespace stackbond {

// What one server has measured of the datagrams that arrive at it.
struct ArrivalLoss {
  SiteLossCounts sites;
  // See TunnelLossMonitor::has_loss_from_only_peer().
  bool has_loss_from_only_peer = false;
};

// Blames this server for a loss that TunnelLossMonitor cannot attribute, by comparing the sites' datagrams here and at
// the peers. Loss that all servers see is that of the sites' channels.
class LossAttribution {
 public:
  explicit LossAttribution(ServerId self_id) : self_id_(self_id) {}

  void handle_peer_report(ServerId peer_id, const ArrivalLoss& loss, TimePoint now) { peers_[peer_id] = {loss, now}; }
  void update(const ArrivalLoss& own, TimePoint now);

  // Most sites lose datagrams to this server's published port, and few to those of its peers. Subscribers can
  // forge that, so it is only reported.
  [[nodiscard]] bool has_ingress_loss() const { return has_ingress_loss_; }
  // Like has_ingress_loss(), but one site suffices. The cause may then be that site's own line.
  [[nodiscard]] bool has_lossy_site() const { return has_lossy_site_; }
  // The tunnel of a group of two loses datagrams, and the sites' datagrams point to this server.
  [[nodiscard]] bool has_tunnel_loss() const { return has_tunnel_loss_; }

 private:
  struct PeerReport {
    ArrivalLoss loss;
    TimePoint time;
  };

  bool attribute_tunnel_loss(const ArrivalLoss& own, ServerId peer_id, const ArrivalLoss& peer, TimePoint now);

  ServerId self_id_;
  std::map<ServerId, PeerReport> peers_;
  // Since when only this server's output can explain the peer's loss.
  TimePoint output_loss_time_ = no_deadline;
  TimePoint ingress_loss_time_ = distant_past;
  TimePoint site_loss_time_ = distant_past;
  bool has_ingress_loss_ = false;
  bool has_lossy_site_ = false;
  bool has_tunnel_loss_ = false;
};

}  // namespace stackbond

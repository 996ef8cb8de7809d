#pragma once

#include <map>
#include <set>

#include "group/control_context.h"
#include "wire/control.pb.h"

namespace stackbond {

// A server that loses many bundles to stalls has a fault that its heartbeats do not show. For a hold-down time it is
// demoted: it wins an auction only if no other server can, and its route is a backup if its peers can take the
// channels.
class Demotion {
 public:
  explicit Demotion(ControlContext& context) : context_(context) {}

  // `owned_count` is the number of bundles that this server still has.
  void handle_lost_bundle(BundleId bundle_id, size_t owned_count);
  void handle_peer_heartbeat(ServerId sender, const control::HeartbeatResponse& response);

  [[nodiscard]] bool is_demoted() const { return context_.now < end_time_; }
  [[nodiscard]] bool must_yield_channels() const;

 private:
  struct Peer {
    TimePoint report_time;
    bool is_available = false;
    bool has_ingress_traffic = false;
  };

  ControlContext& context_;
  // The bundles lost since window_start_time_.
  std::set<BundleId> lost_ids_;
  TimePoint window_start_time_ = distant_past;
  TimePoint end_time_ = distant_past;
  Duration hold_down_{};
  // The members that this server monitors.
  std::map<ServerId, Peer> peers_;
};

}  // namespace stackbond

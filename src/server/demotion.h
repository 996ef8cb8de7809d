#pragma once

#include <map>
#include <set>

#include "base/timing.h"
#include "group/control_context.h"
#include "wire/control.pb.h"

namespace stackbond {

// A server whose tunnels lose datagrams, or that loses many bundles to stalls, has a fault that its
// heartbeats do not show. Until a hold-down after the fault it is demoted: it wins an auction only if no other server
// can, and its route is a backup if its peers can take the channels.
class Demotion {
 public:
  // A server whose fault persists stalls the bundles that it wins after each hold-down, so the hold-down doubles if a
  // demotion follows the previous one within the maximum.
  static constexpr Duration min_demotion_time = 5 * timing::stall_timeout;
  static constexpr Duration max_demotion_time = 64 * min_demotion_time;

  explicit Demotion(ControlContext& context) : context_(context) {}

  // `owned_count` is the number of bundles that this server still has.
  void handle_lost_bundle(BundleId bundle_id, size_t owned_count);
  // Call it with each status report of a worker.
  void handle_measured_loss(bool has_loss);
  void handle_peer_heartbeat(ServerId sender, const control::HeartbeatResponse& response);

  [[nodiscard]] bool is_demoted() const { return context_.now < end_time_; }
  [[nodiscard]] bool must_yield_channels() const;
  // Returns whether at least half of the monitored members answer, and neither drain nor are demoted.
  [[nodiscard]] bool has_available_peers() const;

 private:
  struct Peer {
    TimePoint report_time;
    bool is_available = false;
    bool has_ingress_traffic = false;
  };

  void start_hold_down();
  [[nodiscard]] bool is_available(const Peer& peer) const;

  ControlContext& context_;
  // A loss has been measured in the present demotion.
  bool is_loss_measured_ = false;
  bool has_loss_ = false;
  // The bundles lost since window_start_time_.
  std::set<BundleId> lost_ids_;
  TimePoint window_start_time_ = distant_past;
  TimePoint end_time_ = distant_past;
  Duration hold_down_{};
  // The members that this server monitors.
  std::map<ServerId, Peer> peers_;
};

}  // namespace stackbond

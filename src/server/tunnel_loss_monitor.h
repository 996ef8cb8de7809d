#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "base/ids.h"
#include "base/timing.h"
#include "wire/tunnel.h"

namespace stackbond {

// Detects that this server's link loses datagrams, in either direction. It probes a few peers, and blames this server
// only if most of them lose its probes while they lose none of each other's. A probe counts as lost when a later one is
// answered, so neither delay nor silence is loss.
class TunnelLossMonitor {
 public:
  static constexpr size_t max_peer_count = 4;
  // A round has one probe per peer, or fast_probe_count after a loss.
  static constexpr Duration round_interval = timing::heartbeat_interval;
  static constexpr int fast_probe_count = 16;

  struct Peer {
    ServerId server_id{};
    // The highest answered number, now and at the start of the round. 0 before the first answer.
    uint64_t answered_number = 0;
    uint64_t round_start_number = 0;
    uint64_t answer_count = 0;
    int silent_round_count = 0;
    // From its latest answer.
    bool has_lossless_tunnels = false;
    // The result of the latest round.
    bool is_lossless = false;
  };

  explicit TunnelLossMonitor(ServerId self_id) : self_id_(self_id) {}

  // `active_ids` are the other active members, in ascending order.
  void select_peers(std::span<const ServerId> active_ids);
  [[nodiscard]] std::span<const Peer> get_peers() const { return {peers_.data(), peers_.size()}; }
  [[nodiscard]] bool has_loss() const { return has_loss_; }
  // A single peer has no other tunnel to compare with, so in a group of two this only tells that its probes get lost.
  [[nodiscard]] bool has_loss_from_only_peer() const { return arrivals_.has_loss; }

  // Call it once per round_interval. If `is_overloaded`, this server may have dropped the round's answers itself.
  void finish_round(bool is_overloaded, TimePoint now);
  [[nodiscard]] TimePoint get_probe_time() const { return probe_time_; }
  // Returns the probe to send to each of get_peers().
  TunnelProbe start_probe(TimePoint now);
  TunnelProbe answer_probe(ServerId sender, const TunnelProbe& probe, TimePoint now);
  void handle_answer(ServerId sender, const TunnelProbe& answer);

 private:
  // A sender gives up a packet after 800 ms, and the bundles must have moved by then.
  static constexpr int detection_round_count = 4;
  static constexpr int recovery_round_count = 20;
  static constexpr double min_faulty_loss = 0.25;
  static constexpr double max_normal_loss = 0.1;
  static constexpr Duration measurement_duration = 2 * detection_round_count * round_interval;

  // The probes of the only peer.
  struct Arrivals {
    // Of the current round.
    uint64_t first_number = 0;
    uint64_t last_number = 0;
    uint64_t count = 0;
    int contrary_round_count = 0;
    bool has_loss = false;
  };

  void judge_arrivals(bool is_overloaded);
  void update_verdict(size_t answering_count, size_t lossy_count, size_t accusing_count);

  ServerId self_id_;
  boost::container::static_vector<Peer, max_peer_count> peers_;
  uint64_t probe_number_ = 0;
  TimePoint probe_time_ = no_deadline;
  // Until when this server asks its peers for fast probes, and until when a peer has asked it.
  TimePoint own_measurement_end_ = distant_past;
  TimePoint requested_measurement_end_ = distant_past;
  bool has_loss_ = false;
  // The consecutive rounds that contradict has_loss_.
  int contrary_round_count_ = 0;
  Arrivals arrivals_;
};

}  // namespace stackbond

#include "server/tunnel_loss_monitor.h"

#include <algorithm>
#include <utility>

namespace stackbond {

void TunnelLossMonitor::select_peers(std::span<const ServerId> active_ids) {
  const auto previous_peers = std::exchange(peers_, {});
  const auto first_index = static_cast<size_t>(std::ranges::upper_bound(active_ids, self_id_) - active_ids.begin());
  const size_t count = std::min(active_ids.size(), max_peer_count);
  for (size_t offset = 0; offset < count; ++offset) {
    const ServerId server_id = active_ids[(first_index + offset) % active_ids.size()];
    const auto previous = std::ranges::find(previous_peers, server_id, &Peer::server_id);
    peers_.push_back(previous != previous_peers.end() ? *previous : Peer{server_id});
  }
  if (peers_.size() < 2) has_loss_ = false;
  if (peers_.size() != 1) arrivals_ = {};
}

void TunnelLossMonitor::finish_round(bool is_overloaded, TimePoint now) {
  size_t answering_count = 0;
  size_t lossy_count = 0;
  size_t accusing_count = 0;
  judge_arrivals(is_overloaded);
  bool needs_measurement = has_loss_ || arrivals_.has_loss;
  for (Peer& peer : peers_) {
    const uint64_t probe_count = peer.answered_number - std::exchange(peer.round_start_number, peer.answered_number);
    const auto answer_count = static_cast<double>(std::exchange(peer.answer_count, 0));
    const double loss = probe_count == 0 ? 1 : 1 - answer_count / static_cast<double>(probe_count);
    const bool is_lossy = loss >= min_faulty_loss;
    peer.silent_round_count = probe_count == 0 ? std::min(peer.silent_round_count + 1, recovery_round_count) : 0;
    peer.is_lossless = !is_overloaded && 2 * probe_count >= fast_probe_count && loss <= max_normal_loss;
    if (is_lossy && peer.answered_number != 0 && peer.silent_round_count < recovery_round_count)
      needs_measurement = true;
    if (probe_count == 0) continue;
    ++answering_count;
    lossy_count += is_lossy ? 1 : 0;
    accusing_count += is_lossy && peer.has_lossless_tunnels ? 1 : 0;
  }
  if (is_overloaded) {
    contrary_round_count_ = 0;
  } else {
    update_verdict(answering_count, lossy_count, accusing_count);
    if (needs_measurement) own_measurement_end_ = now + measurement_duration;
  }
  probe_time_ = peers_.empty() ? no_deadline : now;
}

// A round spans the numbers from the previous round's last arrival to its own.
void TunnelLossMonitor::judge_arrivals(bool is_overloaded) {
  const uint64_t first_number = std::exchange(arrivals_.first_number, arrivals_.last_number);
  const uint64_t count = std::exchange(arrivals_.count, 0);
  if (is_overloaded) arrivals_.contrary_round_count = 0;
  // A lower number comes from a new process.
  if (is_overloaded || first_number == 0 || arrivals_.last_number <= first_number) return;
  const double loss = 1 - static_cast<double>(count) / static_cast<double>(arrivals_.last_number - first_number);
  const bool is_contrary = (loss >= min_faulty_loss) != arrivals_.has_loss;
  arrivals_.contrary_round_count = is_contrary ? arrivals_.contrary_round_count + 1 : 0;
  if (arrivals_.contrary_round_count < (arrivals_.has_loss ? recovery_round_count : detection_round_count)) return;
  arrivals_.has_loss = !arrivals_.has_loss;
  arrivals_.contrary_round_count = 0;
}

void TunnelLossMonitor::update_verdict(size_t answering_count, size_t lossy_count, size_t accusing_count) {
  const auto is_majority = [this](size_t count) { return 2 * count > peers_.size(); };
  if (peers_.size() < 2 || !is_majority(answering_count)) return;
  const bool is_contrary = has_loss_ ? is_majority(answering_count - lossy_count) : is_majority(accusing_count);
  contrary_round_count_ = is_contrary ? contrary_round_count_ + 1 : 0;
  if (contrary_round_count_ < (has_loss_ ? recovery_round_count : detection_round_count)) return;
  has_loss_ = !has_loss_;
  contrary_round_count_ = 0;
}

TunnelProbe TunnelLossMonitor::start_probe(TimePoint now) {
  // Probes that left together would share one GSO batch or one burst of loss.
  const bool is_fast = now < std::max(own_measurement_end_, requested_measurement_end_);
  probe_time_ = is_fast ? now + round_interval / fast_probe_count : no_deadline;
  return {.number = ++probe_number_, .requests_measurement = now < own_measurement_end_};
}

TunnelProbe TunnelLossMonitor::answer_probe(ServerId sender, const TunnelProbe& probe, TimePoint now) {
  if (probe.requests_measurement && !peers_.empty()) {
    requested_measurement_end_ = now + measurement_duration;
    if (probe_time_ == no_deadline) probe_time_ = now;
  }
  if (peers_.size() == 1 && peers_.front().server_id == sender) {
    arrivals_.last_number = probe.number;
    ++arrivals_.count;
  }
  size_t other_count = 0;
  size_t lossless_count = 0;
  for (const Peer& peer : peers_) {
    if (peer.server_id == sender) continue;
    ++other_count;
    lossless_count += peer.is_lossless ? 1 : 0;
  }
  return {.is_answer = true, .number = probe.number, .has_lossless_tunnels = 2 * lossless_count > other_count};
}

void TunnelLossMonitor::handle_answer(ServerId sender, const TunnelProbe& answer) {
  const auto peer = std::ranges::find(peers_, sender, &Peer::server_id);
  // A higher number answers an earlier process of this server.
  if (peer == peers_.end() || answer.number == 0 || answer.number > probe_number_) return;
  if (peer->answered_number == 0) peer->round_start_number = answer.number - 1;
  ++peer->answer_count;
  if (answer.number < peer->answered_number) return;
  peer->answered_number = answer.number;
  peer->has_lossless_tunnels = answer.has_lossless_tunnels;
}

}  // namespace stackbond

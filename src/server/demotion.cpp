#include "server/demotion.h"

#include <spdlog/spdlog.h>

#include "base/timing.h"

namespace stackbond {
namespace {

// One subscriber's reports never demote a server.
constexpr size_t min_lost_bundle_count = 2;
constexpr Duration loss_window = 10 * timing::stall_timeout;

}  // namespace

void Demotion::handle_lost_bundle(BundleId bundle_id, size_t owned_count) {
  const TimePoint now = context_.now;
  if (is_demoted()) return;
  if (lost_ids_.empty() || now - window_start_time_ >= loss_window) {
    lost_ids_.clear();
    window_start_time_ = now;
  }
  lost_ids_.insert(bundle_id);
  if (lost_ids_.size() < std::max(min_lost_bundle_count, owned_count)) return;
  start_hold_down();
  spdlog::warn("this server is demoted, because its bundles made no progress and moved: lost_bundles={} hold_down_s={}",
               lost_ids_.size(), hold_down_ / 1s);
  lost_ids_.clear();
}

void Demotion::handle_measured_loss(bool has_loss) {
  const bool is_change = std::exchange(has_loss_, has_loss) != has_loss;
  if (has_loss) {
    if (!is_demoted()) start_hold_down();
    end_time_ = context_.now + hold_down_;
    is_loss_measured_ = true;
  }
  if (!is_change) return;
  spdlog::warn("{}: hold_down_s={}",
               has_loss ? "this server is demoted, because it loses datagrams while its peers do not"
                        : "this server no longer measures a loss of datagrams",
               hold_down_ / 1s);
}

void Demotion::start_hold_down() {
  const bool is_repeated = context_.now - end_time_ < max_demotion_time;
  hold_down_ = is_repeated ? std::min(2 * hold_down_, max_demotion_time) : min_demotion_time;
  end_time_ = context_.now + hold_down_;
  is_loss_measured_ = false;
  ++context_.counters[ControlCounter::own_demotions];
}

void Demotion::handle_peer_heartbeat(ServerId sender, const control::HeartbeatResponse& response) {
  peers_[sender] = {context_.now, !response.is_unavailable(), response.has_ingress_traffic()};
  std::erase_if(peers_,
                [this](const auto& entry) { return context_.now - entry.second.report_time >= timing::stall_timeout; });
}

// The channels must not go to a minority of the servers, or to peers that drop what the sites send. Lost bundles can
// have that cause, and measured loss cannot.
bool Demotion::must_yield_channels() const {
  const auto is_ingress = [this](const auto& entry) {
    return is_available(entry.second) && entry.second.has_ingress_traffic;
  };
  return is_demoted() && (is_loss_measured_ || std::ranges::any_of(peers_, is_ingress)) && has_available_peers();
}

bool Demotion::has_available_peers() const {
  return 2 * std::ranges::count_if(peers_, [this](const auto& entry) { return is_available(entry.second); }) >=
         std::ssize(peers_);
}

bool Demotion::is_available(const Peer& peer) const {
  return peer.is_available && context_.now - peer.report_time < timing::stall_timeout;
}

}  // namespace stackbond

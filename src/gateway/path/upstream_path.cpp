#include "gateway/path/upstream_path.h"

#include <utility>

namespace stackbond {
namespace {

// After so many rounds without a write, no packet on another path overtakes one on the previous path.
constexpr int path_change_round_count = count_rounds(timing::progress_timeout) - WriteConfirmer::suspicion_round_count;

}  // namespace

// A pool without an IPv6 prefix has no address for IPv6 probes, although a routed prefix may be IPv6.
uint64_t UpstreamPath::request_probe(bool is_ipv4) {
  idle_round_count_ = 0;
  const bool uses_ipv4 = is_ipv4 || !get_path(/*is_ipv4=*/false).get_primary_target();
  return 2 * confirmers_[uses_ipv4].request_probe() + (uses_ipv4 ? 1 : 0);
}

// A packet meets the deadline filter and the qdisc before its probe does, so the count includes its drop.
void UpstreamPath::record_return(const ProbeLabel& label, uint64_t silent_drop_count) {
  if (std::exchange(silent_drop_count_, silent_drop_count) != silent_drop_count) {
    for (WriteConfirmer& confirmer : confirmers_) confirmer.reject_pending_probes();
  }
  confirmers_[label.is_ipv4].record_return(label);
  has_new_return_ = has_new_return_ || label.is_ipv4;
}

UpstreamPath::RouterRank UpstreamPath::rank_router(uint32_t router_index) const {
  const RouterPath& ipv4 = paths_[get_path_number(router_index, /*is_ipv4=*/true)];
  const RouterPath& ipv6 = paths_[get_path_number(router_index, /*is_ipv4=*/false)];
  if (!ipv4.is_working()) return RouterRank::silent;
  if (ipv4.has_silent_flows() || ipv6.has_silent_flows()) return RouterRank::partial;
  if (ipv6.has_route_failure() && !ipv6.is_working()) return RouterRank::without_ipv6;
  return ipv4.lacks_default_route() ? RouterRank::stale : RouterRank::full;
}

// With Geneve, another tunnel to the same router can be better than a silent one.
std::optional<ProbeLabel> UpstreamPath::find_better_path() const {
  RouterRank best_rank = confirmers_[true].is_returning() ? rank_router(label_.router_index) : RouterRank::silent;
  std::optional<ProbeLabel> best_label;
  for (const RouterPath& path : paths_) {
    const std::optional<ProbeTarget> target = path.find_confirmation_target();
    const bool is_returning = path.get_primary_series().is_returning() || path.get_link_series().is_returning();
    if (!path.get_label().is_ipv4 || !target || !is_returning) continue;
    const uint32_t router_index = path.get_label().router_index;
    if (router_index == label_.router_index && confirmers_[true].is_returning()) continue;
    if (writer_.get_path_index(target->label) == get_path_index() || rank_router(router_index) <= best_rank) continue;
    best_rank = rank_router(router_index);
    best_label = target->label;
  }
  return best_label;
}

void UpstreamPath::advance_round() {
  is_round_due_ = true;
  for (WriteConfirmer& confirmer : confirmers_) confirmer.advance_round();
  idle_round_count_ = std::min(idle_round_count_ + 1, path_change_round_count);
  const std::optional<ProbeLabel> label = find_better_path();
  is_leaving_router_ = label && confirmers_[true].is_returning();
  unusable_round_count_ = is_usable() ? 0 : std::min(unusable_round_count_ + 1, path_change_round_count);
  // A new path, too, gets the time for its first probes.
  if (!label || idle_round_count_ < path_change_round_count ||
      unusable_round_count_ < (is_leaving_router_ ? 0 : WriteConfirmer::suspicion_round_count)) {
    return;
  }
  label_ = *label;
  is_leaving_router_ = false;
  unusable_round_count_ = 0;
  for (WriteConfirmer& confirmer : confirmers_) confirmer.discard_probes();
}

void UpstreamPath::poll(TimePoint now) {
  if (std::exchange(has_new_return_, false)) round_trip_time_ = now - confirmers_[true].get_returned_send_time();
  const bool is_round_due = std::exchange(is_round_due_, false);
  // Both families share the queues, so a return of one dates the losses of the other.
  const TimePoint returned_time =
      std::max(confirmers_[true].get_returned_send_time(), confirmers_[false].get_returned_send_time());
  const TimePoint loss_time =
      (confirmers_[true].has_timed_out() ? now : returned_time) - WriteConfirmer::max_reordering;
  for (const bool is_ipv4 : {false, true}) {
    WriteConfirmer& confirmer = confirmers_[is_ipv4];
    const RouterPath& path = get_path(is_ipv4);
    if (!path.get_primary_target()) {
      confirmer.discard_probes();
    } else if (is_round_due || confirmer.is_requested()) {
      ProbeTarget target = path.find_confirmation_target().value();
      target.label.flow.tunnel_index = label_.flow.tunnel_index;
      confirmer.write_probe(target, /*is_proof=*/!path.has_silent_flows(), now, writer_);
    }
    confirmer.declare_losses(loss_time);
  }
}

}  // namespace stackbond

#include "gateway/path/router_path.h"

namespace stackbond {
namespace {

constexpr int lasting_failure_round_count = count_rounds(timing::stall_timeout);
// A router may need 2 s for a new standby's route.
constexpr int new_route_round_count = count_rounds(2500ms);
// A longer silence ends a path's stability. A grant thus reports a router's failure before the holder reacts to it.
constexpr int unstable_round_count = count_rounds(2 * timing::heartbeat_interval) - 1;
// A thread without a role cannot test its routes. After their failure it takes a role again, and forgets the failure
// if it gets none.
constexpr int route_retry_round_count = count_rounds(10s);
constexpr int route_expiry_round_count = 3 * route_retry_round_count;
constexpr int max_route_silence = count_rounds(std::chrono::days(1));
// In rounds.
constexpr uint64_t idle_sweep_interval = 4;

static_assert((unstable_round_count + 1) * probe_interval + 2 * timing::heartbeat_interval < timing::progress_timeout);

}  // namespace

void RouterPath::set_primary_target(const std::optional<ProbeTarget>& target,
                                    const std::optional<ProbeAddresses>& held_block) {
  held_block_ = held_block;
  primary_target_ = target;
  // Without link probes, nothing could show the repair of a dead flow.
  if (!held_block && !link_.has_ever_returned()) sweep_ = {};
  if (target) return;
  primary_ = {};
  stable_round_count_ = 0;
}

void RouterPath::advance_round(bool was_stalled) {
  primary_.advance_round();
  link_.advance_round();
  silent_flow_rounds_ = silent_flow_rounds_ << 1 | (has_silent_flows() ? 1 : 0);
  // The router, or a firewall, drops only the link probes.
  if (is_link_down() && stable_round_count_ > failure_round_count) link_ = {};
  const bool is_steady = primary_.has_ever_returned() && primary_.get_silent_round_count() < unstable_round_count;
  stable_round_count_ = is_steady && !was_stalled ? std::min(stable_round_count_ + 1, max_route_silence) : 0;
  if (primary_.get_silent_round_count() > 0) route_silence_ = std::min(route_silence_ + 1, max_route_silence);
  idle_round_count_ = primary_target_ ? 0 : std::min(idle_round_count_ + 1, route_expiry_round_count);
  off_round_count_ = lacks_default_route() && !is_working() ? std::min(off_round_count_ + 1, max_off_round_count) : 0;
  retry_failed_route();
}

// A lost link or BGP session explains the silence of the routes, so its return is a reason for a new trial.
void RouterPath::retry_failed_route() {
  const bool has_lost_link = is_link_down() || core_port_.has_lost_default_route();
  const bool has_recovered = std::exchange(had_lost_link_, has_lost_link) && !has_lost_link;
  if (!primary_target_ && (has_recovered || idle_round_count_ == route_expiry_round_count)) route_silence_ = 0;
  if (has_recovered || idle_round_count_ >= route_retry_round_count) earlier_route_silence_ = route_silence_;
}

void RouterPath::write_probes(uint64_t round, const std::optional<IpAddress>& idle_source, bool needs_sweep,
                              ProbeWriter& writer) {
  if (primary_target_) {
    ProbeTarget target = *primary_target_;
    target.label.is_primary = true;
    target.label.sequence = round;
    written_target_ = {target.shard_id, target.label.kind};
    writer.write_probe(target);
    primary_.record_send();
  }
  const std::optional<IpAddress> link_address = core_port_.find_link_address(label_.router_index, label_.is_ipv4);
  const std::optional<IpAddress> source = primary_target_ ? primary_target_->source : idle_source;
  if (!link_address || !source) {
    link_ = {};
    link_target_.reset();
  } else {
    link_target_ = {*source, *link_address, {}, label_};
    link_target_->label.kind = ProbeKind::link;
    link_target_->label.flow = link_.select_flow(round);
    link_target_->label.sequence = round;
    writer.write_probe(*link_target_);
    link_.record_send();
  }
  write_sweep_probes(needs_sweep || round % idle_sweep_interval == 0, writer);
}

// Two gateways can announce a standby's address with equal ranks. A router then divides its flows among them, which
// would look like a dead member.
void RouterPath::write_sweep_probes(bool adds_flows, ProbeWriter& writer) {
  const bool has_held_route = held_block_ && primary_.has_ever_returned() && !primary_.has_failed();
  const bool has_link = link_.has_ever_returned() && !link_.has_failed();
  const ProbeSeries& control = has_link ? link_ : primary_;
  if (!has_link && !has_held_route) return sweep_.record_path_failure();
  if (control.get_silent_round_count() > 0) return;
  ProbeTarget target = has_link ? link_target_.value() : primary_target_.value();
  target.label.flow = control.get_flow();
  sweep_.write_round(target, control, has_held_route ? held_block_ : std::nullopt, adds_flows, writer);
}

void RouterPath::record_return(const ProbeLabel& label, uint64_t age) {
  has_ever_returned_ = true;
  if (label.kind == ProbeKind::sweep || label.kind == ProbeKind::sweep_control) return sweep_.record_return(label);
  if (label.kind == ProbeKind::link && link_.is_sent(age)) link_.record_return(age, label.flow);
  if (!label.is_primary || !primary_.is_sent(age)) return;
  primary_.record_return(age, label.flow);
  route_silence_ = earlier_route_silence_ = 0;
}

void RouterPath::count_round(uint64_t age) {
  // The silence of a route that may not have reached the router is no loss.
  const ProbeSeries& series = link_.has_ever_returned() ? link_ : primary_;
  if (!series.has_ever_returned() || !series.is_sent(age)) return;
  ++sent_count_;
  if (!series.is_returned(age)) ++lost_count_;
}

PathState RouterPath::get_state() const {
  if (primary_.has_ever_returned() && !has_route_failure()) {
    if (has_silent_flows()) return PathState::partial;
    return lacks_default_route() ? PathState::stale : PathState::up;
  }
  if (is_link_down()) return PathState::down;
  if (has_route_failure() || route_silence_ >= lasting_failure_round_count ||
      (!primary_target_ && core_port_.has_lost_default_route())) {
    return PathState::unrouted;
  }
  if (!link_.has_ever_returned()) return PathState::unknown;
  return has_silent_flows() ? PathState::partial : PathState::reachable;
}

bool RouterPath::has_lasting_failure(bool holds_shard) const {
  if (primary_.has_ever_returned() && !has_route_failure()) return false;
  if (link_.has_ever_returned() && link_.get_silent_round_count() >= lasting_failure_round_count) return true;
  if (!primary_target_ && core_port_.has_lost_default_route()) return true;
  return route_silence_ - earlier_route_silence_ >= (holds_shard ? lasting_failure_round_count : new_route_round_count);
}

bool RouterPath::is_suspected() const {
  return sweep_.has_suspected_flow() ||
         (!is_stable() && link_.has_ever_returned() && link_.get_silent_round_count() >= unstable_round_count);
}

bool RouterPath::is_working() const {
  return (primary_.has_ever_returned() && !primary_.has_failed()) || (link_.has_ever_returned() && !link_.has_failed());
}

bool RouterPath::has_outlasted_bfd() const {
  const int silence = link_.has_ever_returned() ? link_.get_silent_round_count() : route_silence_;
  return !is_working() && silence >= 2 * failure_round_count;
}

bool RouterPath::prefers_link() const {
  if (!link_.has_ever_returned()) return false;
  return link_.is_returning() || !primary_.has_ever_returned() ||
         link_.get_silent_round_count() <= primary_.get_silent_round_count();
}

std::optional<ProbeTarget> RouterPath::find_confirmation_target() const {
  if (!primary_target_) return std::nullopt;
  ProbeTarget target = prefers_link() ? link_target_.value() : *primary_target_;
  target.label.flow = prefers_link() ? link_.get_flow() : primary_.get_flow();
  return target;
}

}  // namespace stackbond

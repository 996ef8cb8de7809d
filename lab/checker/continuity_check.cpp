#include "lab/checker/continuity_check.h"

#include <algorithm>

#include "lab/checker/shard_history.h"

namespace stackbond::lab {
namespace {

// A shorter stall meets any limit, so its excuses are not examined.
constexpr Duration min_examined_stall = 250ms;
// The limits after a single fault, for a site with a channel of at most max_fast_channel_delay: a gateway's failure,
// and a gateway or an owner that fails only in part.
constexpr Duration takeover_limit = 1s;
constexpr Duration partial_failure_limit = 2s;
constexpr Duration max_fast_channel_delay = 150ms;
constexpr Duration stall_window = 10s;
constexpr Duration settle_duration = 2500ms;
// Fewer packets than this may all be lost without any defect.
constexpr size_t min_silent_offer_count = 5;
// So may those of a shorter interval at the end of the traffic.
constexpr Duration min_final_stall = 1s;

bool stops_owner(const Scenario& scenario, const Fault& fault) {
  return fault.kind == FaultKind::server_crash || fault.kind == FaultKind::zone_crash ||
         (fault.kind == FaultKind::server_pause && get_fault_interval(scenario, fault).get_length() > max_stall_limit);
}

bool has_server_fault_near(const Scenario& scenario, Duration time) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return fault.is_server_fault() && abs(fault.start - time) < max_stall_limit;
  });
}

Duration get_lowest_delay(const SitePlan& site) {
  return std::ranges::min(site.channels, {}, &ChannelPlan::delay).delay;
}

bool is_selected(size_t fault_index, const CheckContext& context) {
  return std::ranges::count(context.plan.site_faults[context.site_index], fault_index, &SiteFault::fault_index) > 0;
}

}  // namespace

void ContinuityCheck::handle_offer(const PacketOffered& event, const CheckContext& context) {
  if (Flow& flow = flows_[event.direction]; event.flow == interactive_flow) {
    flow = {std::min(flow.gap_start, context.time), std::min(flow.offer_time, context.time)};
  }
  UnansweredOffers& offers = unanswered_offers_[event.direction];
  offers = {offers.count + 1, offers.count == 0 ? context.time : offers.first_time, context.time};
  if (undelivered_offer_count_ && ++*undelivered_offer_count_ == min_silent_offer_count) {
    silence_start_time_ = context.time;
  }
}

void ContinuityCheck::handle_delivery(Direction direction, const MissingPacket& packet, const CheckContext& context) {
  undelivered_offer_count_.reset();
  unanswered_offers_[direction] = {};
  is_resumption_refused_ = false;
  if (packet.flow != interactive_flow) return;
  const Scenario& scenario = context.plan.scenario;
  if (flows_[direction].gap_start != Duration::max()) {
    close_gap(direction, context.time, context);
    flows_[direction].gap_start = context.time;
  }
  if (packet.offer_time < scenario.warmup) return;
  const Duration delay = context.time - packet.offer_time - get_lowest_delay(context.get_site());
  Findings& findings = context.findings;
  findings.interactive_delays.add(delay);
  findings.interactive_delays_by_second[packet.offer_time / 1s].add(delay);
  if (scenario.faults.empty() || !context.plan.site_faults[context.site_index].empty()) return;
  const bool is_fault_active = std::ranges::any_of(
      scenario.faults, [&](const Fault& fault) { return get_fault_interval(scenario, fault).contains(context.time); });
  (is_fault_active ? findings.unaffected_delays_during_faults : findings.unaffected_delays_outside_faults).add(delay);
}

void ContinuityCheck::handle_event(const SessionStarted& /*event*/, const CheckContext& context) {
  has_session_ = true;
  undelivered_offer_count_ = 0;
  ++context.findings.sites[SiteCounter::sessions];
}

void ContinuityCheck::handle_event(const SessionEnded& /*event*/, const CheckContext& context) {
  owners_.add_session_end(context.time);
  close_session(context.time);
}

void ContinuityCheck::handle_event(const PowerLost& /*event*/, const CheckContext& context) {
  close_session(context.time);
  close_gaps(context);
  owners_.add_power_loss(context.time);
  owner_changes_.push_back({context.time, no_server});
}

void ContinuityCheck::handle_event(const TermStarted& event, const CheckContext& context) {
  const ServerId previous_owner = owner_changes_.empty() ? no_server : owner_changes_.back().owner;
  if (previous_owner != no_server && previous_owner != event.owner) {
    ++context.findings.sites[SiteCounter::owner_changes];
    if (context.time >= context.plan.scenario.warmup) ++context.findings.sites[SiteCounter::moves];
  }
  is_resumption_refused_ = false;
  owner_changes_.push_back({context.time, event.owner});
  owners_.add_term(event, context.time);
}

void ContinuityCheck::handle_event(const ResumptionRefused& event, const CheckContext& context) {
  refusal_times_.push_back(context.time);
  is_resumption_refused_ = true;
  if (is_valid_enumerator(event.reason)) ++context.findings.resumption_refusals[event.reason];
}

void ContinuityCheck::handle_event(const TcpDataRead& event, const CheckContext& context) {
  if (context.is_measured()) tcp_bytes_[event.direction] += event.size;
}

bool ContinuityCheck::has_service() const {
  const auto is_stalled = [&](Direction direction) {
    const UnansweredOffers& offers = unanswered_offers_[direction];
    return offers.count >= min_silent_offer_count && offers.last_time - offers.first_time >= min_final_stall;
  };
  return has_session_ && !is_resumption_refused_ && std::ranges::none_of(both_directions, is_stalled);
}

void ContinuityCheck::close_gap(Direction direction, Duration end, const CheckContext& context) {
  const Scenario& scenario = context.plan.scenario;
  const Flow flow = std::exchange(flows_[direction], {});
  if (flow.gap_start >= end) return;
  longest_stalls_.resize(scenario.faults.size());
  for (size_t index = 0; index < scenario.faults.size(); ++index) {
    const Duration start = scenario.faults[index].start;
    if (!Interval{flow.gap_start, end}.overlaps({start, start + stall_window})) continue;
    longest_stalls_[index] = std::max(longest_stalls_[index], end - flow.gap_start);
  }
  if (flow.offer_time >= end) return;
  const Interval stall{std::max(flow.offer_time, scenario.warmup), end};
  if (stall.get_length() >= min_examined_stall) {
    stalls_.emplace_back(direction, stall);
  } else {
    context.findings.longest_stall = std::max(context.findings.longest_stall, stall.get_length());
  }
}

void ContinuityCheck::close_gaps(const CheckContext& context) {
  for (const Direction direction : both_directions) {
    close_gap(direction, std::min(context.time, context.plan.scenario.duration), context);
  }
}

void ContinuityCheck::close_session(Duration time) {
  if (undelivered_offer_count_ >= min_silent_offer_count) {
    // The downstream packets have ended with their term, and a later owner that is offered none has nothing to deliver.
    if (unanswered_offers_.up.count == 0)
      time = std::min(time, owners_.find_lasting_term_time(unanswered_offers_.down.last_time));
    silent_sessions_.push_back({silence_start_time_, time});
  }
  undelivered_offer_count_.reset();
  has_session_ = false;
}

bool ContinuityCheck::is_settled(const DeploymentHistory& history, const CheckContext& context) const {
  if (!has_session_) return false;
  if (!owner_changes_.empty() && owner_changes_.back().time > context.time - settle_duration) return false;
  const Interval recent{context.time - settle_duration - max_stall_limit, context.time};
  const auto is_recent = [&](const Interval& outage) { return outage.overlaps(recent); };
  return find_site_outages(recent, history, context).empty() &&
         std::ranges::none_of(select_intervals(history.outages), is_recent) &&
         std::ranges::none_of(find_shard_outages(history, shard_), is_recent);
}

// Returns the index in owner_changes_ of the term whose owner the fault selected.
std::optional<size_t> ContinuityCheck::find_faulted_term(size_t fault_index, const DeploymentHistory& history,
                                                         const Scenario& scenario) const {
  Interval window = get_fault_interval(scenario, scenario.faults[fault_index]);
  window.end = std::min(window.end, window.begin + max_flight_time);
  for (size_t index = 0; index < owner_changes_.size(); ++index) {
    const Duration end = index + 1 < owner_changes_.size() ? owner_changes_[index + 1].time : Duration::max();
    const auto is_owner = [&](const ServerFaulted& faulted) {
      return faulted.fault_index == fault_index && faulted.server == owner_changes_[index].owner;
    };
    if (window.overlaps({owner_changes_[index].time, end}) && std::ranges::any_of(history.server_faults, is_owner)) {
      return index;
    }
  }
  return std::nullopt;
}

std::vector<Interval> ContinuityCheck::find_counted_parts(Interval stall, const DeploymentHistory& history,
                                                          const CheckContext& context) const {
  stall.begin = std::max(stall.begin, context.plan.scenario.warmup);
  return split_interval(stall, owners_.find_excuses(stall, shard_, history, context));
}

// Returns the fault of the site's owner if it leaves the process running and is the only fault near `stall`, or null.
const Fault* ContinuityCheck::find_single_partial_fault(Interval stall, const DeploymentHistory& history,
                                                        const Scenario& scenario) const {
  const Interval window{stall.begin - max_stall_limit, stall.end};
  const auto is_near = [&](const Interval& interval) { return interval.overlaps(window); };
  const auto is_fault_near = [&](const Fault& fault) { return is_near(get_fault_interval(scenario, fault)); };
  if (std::ranges::count_if(scenario.faults, is_fault_near) != 1) return nullptr;
  const auto fault = std::ranges::find_if(scenario.faults, is_fault_near);
  if (fault->kind != FaultKind::server_partition && !fault->is_filter_fault()) return nullptr;
  const std::optional<size_t> term_index = find_faulted_term(fault - scenario.faults.begin(), history, scenario);
  if (!term_index) return nullptr;
  const auto is_other_fault = [&](const auto& impairment) {
    return is_near(impairment.second) &&
           (impairment.first != owner_changes_[*term_index].owner || impairment.second.begin != fault->start);
  };
  const bool has_other_fault = std::ranges::any_of(history.server_impairments, is_other_fault) ||
                               std::ranges::any_of(select_intervals(history.gateway_impairments), is_near) ||
                               std::ranges::any_of(select_intervals(history.outages), is_near);
  return has_other_fault ? nullptr : &*fault;
}

Duration ContinuityCheck::find_stall_limit(Interval stall, const DeploymentHistory& history,
                                           const CheckContext& context) const {
  const Scenario& scenario = context.plan.scenario;
  if (stall.get_length() <= takeover_limit || get_lowest_delay(context.get_site()) > max_fast_channel_delay)
    return scenario.stall_limit;
  const Interval early_part{stall.begin, std::min(stall.end, stall.begin + partial_failure_limit)};
  // Service that resumes just after an offer shows only at the next one.
  Duration limit = takeover_limit + std::min<Duration>(scenario.traffic.interactive_interval, 500ms);
  const Fault* fault =
      find_single_gateway_fault(history, shard_, {stall.begin, stall.begin + takeover_limit}, scenario);
  if (fault == nullptr || fault->is_filter_fault()) {
    limit = partial_failure_limit + scenario.traffic.interactive_interval;
    fault = find_single_gateway_fault(history, shard_, early_part, scenario);
  }
  if (fault == nullptr) fault = find_single_partial_fault(early_part, history, scenario);
  if (fault == nullptr) return scenario.stall_limit;
  return std::min(scenario.stall_limit, std::max(fault->start - stall.begin, Duration{}) + limit);
}

// Returns the violations that it has reported.
std::vector<Interval> ContinuityCheck::judge_stalls(const DeploymentHistory& history,
                                                    const CheckContext& context) const {
  std::vector<Interval> violations;
  for (const auto& [direction, stall] : stalls_) {
    const Duration limit = find_stall_limit(stall, history, context);
    for (const Interval& part : find_counted_parts(stall, history, context)) {
      context.findings.longest_stall = std::max(context.findings.longest_stall, part.get_length());
      if (part.get_length() <= limit) continue;
      violations.push_back(part);
      CheckContext{context.plan, context.findings, context.site_index, part.begin}.report_miss(
          ViolationKind::resume_time, part.get_length(),
          "no {} packet arrived for {:.0f} ms without an excuse; the limit is {:.0f} ms", get_name(direction),
          to_milliseconds(part.get_length()), to_milliseconds(limit));
    }
  }
  return violations;
}

// A site that cannot get a new owner must be told why within the limit. One stall of each site is reported.
void ContinuityCheck::judge_refusals(const DeploymentHistory& history, const CheckContext& context) const {
  for (const auto& [direction, stall] : stalls_) {
    if (stall.get_length() <= max_stall_limit) continue;
    const auto refusal = std::ranges::lower_bound(refusal_times_, stall.begin);
    const Interval silence{stall.begin, refusal == refusal_times_.end() ? stall.end : std::min(*refusal, stall.end)};
    for (const Interval& part : owners_.find_unplaced_intervals(silence, shard_, history, context)) {
      if (part.get_length() <= max_stall_limit) continue;
      return CheckContext{context.plan, context.findings, context.site_index, part.begin}.report_miss(
          ViolationKind::silent_refusal, part.get_length(),
          "no new owner was possible, and no refusal arrived for {:.0f} ms", to_milliseconds(part.get_length()));
    }
  }
}

// Adds the longest interval between deliveries after the fault to the distribution of its StallClass.
void ContinuityCheck::classify_stall(size_t fault_index, const DeploymentHistory& history,
                                     const CheckContext& context) const {
  if (fault_index >= longest_stalls_.size() || longest_stalls_[fault_index] == 0s) return;
  const Scenario& scenario = context.plan.scenario;
  const Fault& fault = scenario.faults[fault_index];
  const bool is_target = is_selected(fault_index, context);
  // A site without power has no flow that could stall.
  if (is_target && fault.kind == FaultKind::site_power_loss) return;
  StallClass stall_class = is_target ? StallClass::channel_affected : StallClass::unaffected;
  if (fault.is_gateway_fault() &&
      find_shard_holder(history, shard_, fault.start) == static_cast<GatewayId>(fault.gateway_index + 1)) {
    stall_class = has_server_fault_near(scenario, fault.start) ? StallClass::gateway_and_server_faulted
                                                               : StallClass::gateway_faulted;
  }
  if (find_faulted_term(fault_index, history, scenario)) stall_class = StallClass::owner_faulted;
  context.findings.stalls[to_underlying(stall_class)].add(longest_stalls_[fault_index]);
}

// A bundle needs a new term after its owner has stopped, even if it has no interactive flow that could stall.
void ContinuityCheck::judge_orphan(size_t fault_index, std::span<const Interval> reported_stalls,
                                   const DeploymentHistory& history, const CheckContext& context) const {
  const Scenario& scenario = context.plan.scenario;
  const Fault& fault = scenario.faults[fault_index];
  if (!stops_owner(scenario, fault)) return;
  const std::optional<size_t> term_index = find_faulted_term(fault_index, history, scenario);
  if (!term_index) return;
  const bool has_successor = *term_index + 1 < owner_changes_.size();
  Interval orphaned{fault.start, has_successor ? owner_changes_[*term_index + 1].time : context.time};
  // An owner that could not be replaced during its pause, as without a quorum, continues its term afterwards.
  if (fault.kind == FaultKind::server_pause) {
    orphaned.end = std::min(orphaned.end, get_fault_interval(scenario, fault).end);
  }
  if (!has_successor || owner_changes_[*term_index + 1].owner != no_server) {
    context.findings.orphan_term_times.add(orphaned.get_length());
  }
  for (const Interval& part : find_counted_parts(orphaned, history, context)) {
    const auto overlaps_part = [&](const Interval& stall) { return stall.overlaps(part); };
    if (part.get_length() <= max_stall_limit || std::ranges::any_of(reported_stalls, overlaps_part)) continue;
    CheckContext{context.plan, context.findings, context.site_index, part.begin}.report_miss(
        ViolationKind::resume_time, part.get_length(), "no new term for {:.0f} ms after {} of its owner, server-{}",
        to_milliseconds(part.get_length()), get_name(fault.kind), to_underlying(owner_changes_[*term_index].owner) - 1);
  }
}

void ContinuityCheck::record_tcp_goodput(const CheckContext& context) const {
  const Scenario& scenario = context.plan.scenario;
  const SitePlan& site = context.get_site();
  for (const Direction direction : both_directions) {
    if (!site.has_bulk_tcp[direction]) continue;
    double summed_mbps = 0;
    double fastest_mbps = 0;
    for (const ChannelPlan& channel : site.channels) {
      summed_mbps += channel.rate_mbps[direction];
      fastest_mbps = std::max(fastest_mbps, channel.rate_mbps[direction]);
    }
    const double mbps =
        static_cast<double>(tcp_bytes_[direction]) * 8e-6 / to_seconds(scenario.duration - scenario.warmup);
    context.findings.tcp_goodputs.push_back({site.group_index, mbps, mbps / summed_mbps, mbps / fastest_mbps});
  }
}

void ContinuityCheck::finish(const DeploymentHistory& history, const CheckContext& context) {
  if (!has_service()) ++context.findings.sites[SiteCounter::unserved];
  close_gaps(context);
  close_session(context.time);
  const std::vector<Interval> reported_stalls = judge_stalls(history, context);
  for (size_t index = 0; index < context.plan.scenario.faults.size(); ++index) {
    classify_stall(index, history, context);
    judge_orphan(index, reported_stalls, history, context);
  }
  judge_refusals(history, context);
  const auto is_long = [](const Interval& part) { return part.get_length() > max_stall_limit; };
  for (const Interval& session : silent_sessions_) {
    if (std::ranges::none_of(find_counted_parts(session, history, context), is_long)) continue;
    context.report_violation(ViolationKind::silent_refusal, 1,
                             "an accepted session delivered none of the packets offered from {:.3f} s to {:.3f} s",
                             to_seconds(session.begin), to_seconds(session.end));
  }
  record_tcp_goodput(context);
}

}  // namespace stackbond::lab

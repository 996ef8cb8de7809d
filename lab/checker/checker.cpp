#include "lab/checker/checker.h"

#include <deque>

#include "lab/checker/continuity_check.h"
#include "lab/checker/join_check.h"
#include "lab/checker/ownership_check.h"
#include "lab/checker/packet_check.h"
#include "lab/checker/rate_plan_meter.h"
#include "lab/checker/shard_history.h"
#include "lab/checker/usage_check.h"

namespace stackbond::lab {
namespace {

// Passes each event of one site to the checks that take it.
class SiteChecks {
 public:
  template <typename Data>
  void handle_event(const Data& event, const CheckContext& context) {
    const auto forward_event = [&](auto& check) {
      if constexpr (requires { check.handle_event(event, context); }) check.handle_event(event, context);
    };
    forward_event(upstream_);
    forward_event(downstream_);
    forward_event(joins_);
    forward_event(continuity_);
    forward_event(ownership_);
    forward_event(usage_);
    forward_event(rate_plan_);
  }

  void handle_event(const PacketOffered& event, const CheckContext& context) {
    event.direction == Direction::up ? upstream_.handle_offer(event, context)
                                     : downstream_.handle_offer(event, context);
    continuity_.handle_offer(event, context);
  }

  void handle_event(const PacketDelivered& event, const CheckContext& context) {
    const std::optional<MissingPacket> packet = event.direction == Direction::up
                                                    ? upstream_.handle_delivery(event, context)
                                                    : downstream_.handle_delivery(event, context);
    if (!packet) return;
    continuity_.handle_delivery(event.direction, *packet, context);
    if (event.direction == Direction::up) rate_plan_.add_delivery(*packet, event.packet.size, context.time);
  }

  void handle_event(const CountersRead& event, const CheckContext& context) {
    counters_[event.direction] = event;
    counter_read_time_ = context.time;
    Counters<TrafficCounter>& traffic = context.findings.traffic[event.direction];
    traffic[TrafficCounter::lost_packets] += event.lost_count;
    traffic[TrafficCounter::unconfirmed_packets] += event.unconfirmed_count;
    traffic[TrafficCounter::queue_dropped_packets] += event.queue_dropped_count;
    traffic[TrafficCounter::pending_packets] += event.pending_count;
    context.report_violation(ViolationKind::sequence_order, event.sequence_error_count,
                             "the gateway rejected {} packets that the owner sent out of sequence",
                             event.sequence_error_count);
  }

  void finish(const DeploymentHistory& history, const CheckContext& context) {
    if (continuity_.has_session()) {
      ++context.findings.sites[SiteCounter::connected];
    } else if (joins_.is_refused()) {
      ++context.findings.sites[SiteCounter::refused];
    }
    const bool is_unreadable =
        !counter_read_time_ && !is_shard_readable(history, continuity_.get_shard(), context.time);
    if (!history.gateway_faults.empty() && is_unreadable) {
      ++context.findings.sites[SiteCounter::unchecked];
      upstream_.finish(UINT64_MAX, list_gateway_failures(history), context);
    } else {
      check_conservation(
          history, {context.plan, context.findings, context.site_index, counter_read_time_.value_or(context.time)});
    }
    joins_.finish(history, context);
    continuity_.finish(history, context);
  }

  void prefetch_state(Direction direction, uint32_t packet_id, int level) const {
    if (level == 0) continuity_.prefetch_state();
    direction == Direction::up ? upstream_.prefetch_state(packet_id, level)
                               : downstream_.prefetch_state(packet_id, level);
  }
  [[nodiscard]] std::span<const AddressLease> get_leases() const { return ownership_.get_leases(); }

 private:
  // Each extends to the site's next lasting term. No survivor may know which earlier packets have reached the core.
  [[nodiscard]] std::vector<Interval> list_gateway_failures(const DeploymentHistory& history,
                                                            std::span<const Interval> uncounted_intervals = {}) const {
    std::vector<Interval> failures = find_holder_impairments(history, continuity_.get_shard());
    std::ranges::copy(uncounted_intervals, std::back_inserter(failures));
    for (Interval& failure : failures) failure.end = continuity_.get_owners().find_lasting_term_time(failure.end);
    return failures;
  }

  void check_conservation(const DeploymentHistory& history, const CheckContext& context) {
    const bool has_lost_power = continuity_.has_lost_power();
    const bool has_gateway_fault = !history.gateway_faults.empty();
    // Only a gateway that has declared a failover may have left packets uncounted.
    const std::vector<Interval> intervals =
        counters_.down.failover_count > 0
            ? find_uncounted_intervals(history, continuity_.get_shard(), has_lost_power, context)
            : std::vector<Interval>();
    const LossExcuses excuses(history, continuity_.get_shard(), intervals, context.plan.scenario);
    const bool has_gateway_failed = has_gateway_fault || !intervals.empty();
    const bool may_lose_counts = continuity_.get_owners().may_lose_counts(continuity_.get_shard(), history);
    const CounterAllowance allowance{continuity_.is_settled(history, context), has_lost_power || has_gateway_failed,
                                     may_lose_counts && !excuses.get_failover_intervals().empty()};
    const LossBounds down = downstream_.compute_loss_bounds(excuses);
    for (const Direction direction : both_directions) {
      const auto& matcher = direction == Direction::up ? upstream_.get_matcher() : downstream_.get_matcher();
      context.findings.site_deliveries[direction].push_back(
          {context.get_site().bursts[direction].peak_rate, matcher.get_offered_bytes(), matcher.get_delivered_bytes()});
    }
    check_counters(counters_.down, down, allowance, context);
    // A dead link from the core excuses no upstream packet.
    const LossBounds up =
        upstream_.compute_loss_bounds(context.time, allowance.is_settled, excuses.get_failover_intervals());
    check_counters(counters_.up, up, allowance, context);
    usage_.finish(counters_.down, downstream_.get_matcher().get_byte_totals(), may_lose_counts, history, context);
    usage_.finish(counters_.up, upstream_.get_matcher().get_byte_totals(), may_lose_counts, history, context);
    upstream_.discard_early_skips(counters_.up.policed_count, rate_plan_.get_excesses());
    upstream_.finish(allowance.allows_uncounted_deliveries ? UINT64_MAX : counters_.up.unconfirmed_count,
                     list_gateway_failures(history, intervals), context);
  }

  UpstreamCheck upstream_;
  DownstreamCheck downstream_;
  JoinCheck joins_;
  ContinuityCheck continuity_;
  OwnershipCheck ownership_;
  UsageCheck usage_;
  RatePlanMeter rate_plan_;
  // Counters that an operator cannot read count nothing.
  PerDirection<CountersRead> counters_{{Direction::down}, {Direction::up}};
  std::optional<Duration> counter_read_time_;
};

class Sink final : public EventSink {
 public:
  Sink(const RunPlan& plan, std::vector<SiteChecks>& sites, DeploymentHistory& history)
      : plan_(plan), sites_(sites), history_(history) {}

  // Events are checked in batches, so that their cache misses overlap.
  void record_event(const Event& event) override {
    batch_.push_back(event);
    if (batch_.size() == batch_size) check_batch();
  }

  const Findings& finish() {
    check_batch();
    return findings_;
  }

 private:
  static constexpr size_t batch_size = 128;

  void check_batch() {
    run_prefetch_pipeline</*LevelCount=*/2>(
        batch_.size(), /*distance=*/16, [this](size_t index, int level) { prefetch_state(batch_[index], level); },
        [this](size_t index) {
          std::visit([&](const auto& data) { handle_event(batch_[index], data); }, batch_[index].data);
        });
    batch_.clear();
  }

  void prefetch_state(const Event& event, int level) const {
    if (const auto* offer = std::get_if<PacketOffered>(&event.data)) {
      sites_.at(event.site_index).prefetch_state(offer->direction, offer->packet.id, level);
    } else if (const auto* delivery = std::get_if<PacketDelivered>(&event.data)) {
      sites_.at(event.site_index).prefetch_state(delivery->direction, delivery->packet.id, level);
    }
  }

  template <typename Data>
  void handle_event(const Event& event, const Data& data) {
    sites_.at(event.site_index).handle_event(data, CheckContext{plan_, findings_, event.site_index, event.time});
  }

  void handle_event(const Event& /*event*/, const ServerFaulted& data) { history_.server_faults.push_back(data); }
  void handle_event(const Event& event, const ShardObserved& data) {
    history_.shard_records.emplace_back(event.time, data);
    std::erase_if(history_.open_outages, [&](const auto& outage) { return outage.first == data.shard; });
  }

  void handle_event(const Event& event, const CoreLinkFailed& data) {
    history_.core_link_failures.emplace_back(event.time, data);
  }

  void handle_event(const Event& event, const RoutesDelayed& data) {
    history_.route_delays.push_back({event.time, data.end});
  }

  void handle_event(const Event& event, const OutageListed& data) {
    if (data.is_open != 0) history_.open_outages.emplace_back(data.shard, event.time);
    const std::pair outage(data.shard, Interval{event.time, data.end});
    if (std::ranges::count(history_.listed_outages, outage) == 0) history_.listed_outages.push_back(outage);
  }

  void handle_event(const Event& event, const ServiceOutage& data) {
    history_.outages.emplace_back(data.kind, Interval{event.time, data.end});
  }

  void handle_event(const Event& event, const ServerImpaired& data) {
    history_.server_impairments.emplace_back(data.server, Interval{event.time, data.end});
    if (data.is_crash != 0) history_.server_crashes.push_back(history_.server_impairments.back());
  }

  void handle_event(const Event& event, const GatewayUnleased& data) {
    history_.gateway_lease_losses.emplace_back(data.gateway, Interval{event.time, data.end});
  }

  void handle_event(const Event& event, const GatewayImpaired& data) {
    history_.gateway_impairments.emplace_back(data.gateway, Interval{event.time, data.end});
  }

  void handle_event(const Event& event, const GatewayFaulted& data) {
    history_.gateway_faults.emplace_back(data.gateway, Interval{event.time, data.end});
    if (data.is_crash != 0) history_.gateway_crashes.push_back(history_.gateway_faults.back());
    if (data.is_pause != 0) history_.gateway_pauses.push_back(history_.gateway_faults.back());
  }

  void handle_event(const Event& event, const LimitExceeded& data) {
    findings_.add_violation(
        ViolationKind::silent_refusal, 1,
        fmt::format("server-{} at {:.3f} s: accepted {} with a limit of {}", to_underlying(data.server) - 1,
                    to_seconds(event.time), data.count, data.limit));
  }

  const RunPlan& plan_;
  std::vector<SiteChecks>& sites_;
  DeploymentHistory& history_;
  Findings findings_;
  std::vector<Event> batch_;
};

}  // namespace

struct Checker::State {
  const RunPlan& plan;
  std::vector<SiteChecks> sites;
  DeploymentHistory history;
  std::deque<Sink> sinks;
};

Checker::Checker(const RunPlan& plan, Duration time_tolerance)
    : state_(new State{plan, std::vector<SiteChecks>(plan.sites.size()), {.time_tolerance = time_tolerance}}) {}

Checker::~Checker() = default;

EventSink& Checker::add_sink() { return state_->sinks.emplace_back(state_->plan, state_->sites, state_->history); }

Findings Checker::finish() {
  Findings findings;
  for (Sink& sink : state_->sinks) findings += sink.finish();
  std::vector<AddressLease> leases;
  for (size_t index = 0; index < state_->sites.size(); ++index) {
    SiteChecks& site = state_->sites[index];
    site.finish(state_->history, {state_->plan, findings, index, get_run_end(state_->plan.scenario)});
    std::ranges::copy(site.get_leases(), std::back_inserter(leases));
  }
  check_address_reuse(std::move(leases), state_->plan, findings);
  return findings;
}

}  // namespace stackbond::lab

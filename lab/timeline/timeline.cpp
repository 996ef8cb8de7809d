#include "lab/timeline/timeline.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "lab/checker/check_context.h"

namespace stackbond::lab {
namespace {

constexpr int64_t max_interval_count = 300;
constexpr Duration interval_granularity = 100ms;
// A site is stalled while packets are offered at most this far apart, and none arrives for this long plus the delay of
// its fastest channel.
constexpr Duration stall_threshold = 200ms;

STACKBOND_NAMED_ENUM(Series, offered_down_mbps, delivered_down_mbps, offered_up_mbps, delivered_up_mbps,
                     accepted_joins_per_s, refused_joins_per_s, owner_changes_per_s, connected_sites,
                     stalled_sites_down, stalled_sites_up);

using Values = std::array<double, enumerator_count<Series>>;

Duration choose_interval(const Scenario& scenario) {
  return (get_run_end(scenario) / max_interval_count / interval_granularity + 1) * interval_granularity;
}

}  // namespace

class Timeline::Sink final : public EventSink {
 public:
  Sink(const RunPlan& plan, EventSink* next)
      : plan_(plan),
        next_(next),
        interval_(choose_interval(plan.scenario)),
        sites_(plan.sites.size()),
        values_(get_run_end(plan.scenario) / interval_) {}

  void record_event(const Event& event) override {
    if (next_ != nullptr) next_->record_event(event);
    std::visit([&](const auto& data) { handle_event(event, data); }, event.data);
  }

  const std::vector<Values>& finish() {
    for (size_t index = 0; index < sites_.size(); ++index) end_session(index, get_run_end(plan_.scenario));
    return values_;
  }

  // The names of the servers that each fault selected, by fault index.
  std::multimap<size_t, std::string> faulted_servers;

 private:
  struct Site {
    // From the first offer after the latest delivery to the latest offer.
    PerDirection<std::optional<Interval>> waits;
    std::optional<Duration> session_start_time;
    ServerId owner{};
  };

  void handle_event(const Event& /*event*/, const auto& /*data*/) {}

  void handle_event(const Event& event, const PacketOffered& data) {
    add_rate(data.direction == Direction::down ? Series::offered_down_mbps : Series::offered_up_mbps, event.time,
             8e-6 * data.packet.size);
    Site& site = sites_.at(event.site_index);
    if (!site.session_start_time) return;
    std::optional<Interval>& wait = site.waits[data.direction];
    if (wait && event.time - wait->end > stall_threshold) end_wait(event.site_index, data.direction);
    wait = {wait ? wait->begin : event.time, event.time};
  }

  void handle_event(const Event& event, const PacketDelivered& data) {
    add_rate(data.direction == Direction::down ? Series::delivered_down_mbps : Series::delivered_up_mbps, event.time,
             8e-6 * data.packet.size);
    end_wait(event.site_index, data.direction);
  }

  void handle_event(const Event& event, const JoinAccepted& /*data*/) {
    add_rate(Series::accepted_joins_per_s, event.time, 1);
  }
  void handle_event(const Event& event, const JoinRefused& /*data*/) {
    add_rate(Series::refused_joins_per_s, event.time, 1);
  }
  void handle_event(const Event& event, const SessionEnded& /*data*/) { end_session(event.site_index, event.time); }
  void handle_event(const Event& event, const PowerLost& /*data*/) { end_session(event.site_index, event.time); }

  void handle_event(const Event& event, const SessionStarted& /*data*/) {
    end_session(event.site_index, event.time);
    sites_.at(event.site_index).session_start_time = event.time;
  }

  void handle_event(const Event& event, const TermStarted& data) {
    const ServerId previous_owner = std::exchange(sites_.at(event.site_index).owner, data.owner);
    if (previous_owner != no_server && previous_owner != data.owner)
      add_rate(Series::owner_changes_per_s, event.time, 1);
  }

  void handle_event(const Event& /*event*/, const ServerFaulted& data) {
    faulted_servers.emplace(data.fault_index, fmt::format("server-{}", to_underlying(data.server) - 1));
  }

  void end_wait(size_t site_index, Direction direction) {
    const std::optional<Interval> wait = std::exchange(sites_.at(site_index).waits[direction], std::nullopt);
    if (!wait || wait->get_length() < stall_threshold) return;
    const Duration delay = std::ranges::min(plan_.sites[site_index].channels, {}, &ChannelPlan::delay).delay;
    if (wait->get_length() < stall_threshold + delay) return;
    add_site(direction == Direction::down ? Series::stalled_sites_down : Series::stalled_sites_up, *wait);
  }

  void end_session(size_t site_index, Duration time) {
    for (const Direction direction : both_directions) end_wait(site_index, direction);
    const std::optional<Duration> start_time = std::exchange(sites_.at(site_index).session_start_time, std::nullopt);
    if (start_time) add_site(Series::connected_sites, {*start_time, time});
  }

  void add_rate(Series series, Duration time, double amount) {
    const auto index = static_cast<size_t>(time / interval_);
    if (index < values_.size()) values_[index][to_underlying(series)] += amount / to_seconds(interval_);
  }

  // Adds the share of each interval that `period` covers, so that a value is a mean number of sites.
  void add_site(Series series, const Interval& period) {
    for (Duration begin = period.begin; begin < period.end;) {
      const Duration end = std::min(period.end, (begin / interval_ + 1) * interval_);
      add_rate(series, begin, to_seconds(end - begin));
      begin = end;
    }
  }

  const RunPlan& plan_;
  EventSink* next_;
  Duration interval_;
  std::vector<Site> sites_;
  std::vector<Values> values_;
};

Timeline::Timeline(const RunPlan& plan) : plan_(plan) {}

Timeline::~Timeline() = default;

EventSink& Timeline::add_sink(EventSink* next) { return *sinks_.emplace_back(std::make_unique<Sink>(plan_, next)); }

Report Timeline::finish() {
  const Scenario& scenario = plan_.scenario;
  std::array<std::vector<double>, enumerator_count<Series>> totals;
  std::vector<std::set<std::string>> servers(scenario.faults.size());
  for (const auto& sink : sinks_) {
    const std::vector<Values>& values = sink->finish();
    for (size_t series = 0; series < totals.size(); ++series) {
      totals[series].resize(values.size());
      for (size_t index = 0; index < values.size(); ++index) totals[series][index] += values[index][series];
    }
    for (const auto& [fault_index, name] : sink->faulted_servers) servers.at(fault_index).insert(name);
  }
  Report timeline{{"interval_s", to_seconds(choose_interval(scenario))}, {"faults", Report::array()}};
  for (size_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    timeline["faults"].push_back({{"kind", get_name(fault.kind)},
                                  {"at_s", to_seconds(fault.start)},
                                  {"duration_s", fault.duration ? Report(to_seconds(*fault.duration)) : Report()},
                                  {"servers", servers[index]}});
  }
  for (size_t series = 0; series < totals.size(); ++series) {
    timeline["series"][std::string(get_name(static_cast<Series>(series)))] = totals[series];
  }
  return timeline;
}

std::string format_active_faults(const Scenario& scenario, Duration time) {
  std::set<std::string_view> kinds;
  for (const Fault& fault : scenario.faults) {
    if (get_fault_interval(scenario, fault).contains(time)) kinds.insert(get_name(fault.kind));
  }
  return kinds.empty() ? "" : fmt::format(", faults: {}", fmt::join(kinds, " "));
}

}  // namespace stackbond::lab

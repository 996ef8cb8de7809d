#include "api/group_monitor.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include "api/http_service.h"
#include "api/subscriber_search.h"
#include "operations/bundle_inspection.h"
#include "operations/channel_history.h"
#include "operations/group_health.h"

namespace stackbond::ctl {
namespace {

// However many pages are open, the group is sampled at most this often.
constexpr Duration min_sample_interval = 1500ms;
// A rate over a longer time is not the current one.
constexpr Duration max_rate_interval = 30s;
constexpr size_t max_listed_bundle_count = 12;
constexpr size_t max_search_result_count = 50;
constexpr int max_history_point_count = 240;

}  // namespace

Subscriber GroupMonitor::get_subscriber(const std::string& id_text) const {
  uint32_t id = 0;
  if (!absl::SimpleAtoi(id_text, &id)) throw ApiError(400, "expected a subscriber's id, got " + quote_input(id_text));
  return mirror_.read_records([&](const LedgerMirror::Records& records) {
    const auto entry = records.find(BundleId{id});
    if (entry == records.end()) throw ApiError(404, "no subscriber has this id");
    return Subscriber{entry->first, entry->second};
  });
}

Json GroupMonitor::get_health() { return assess_group(get_observation()); }

Json GroupMonitor::get_overview() {
  const std::lock_guard lock(overview_mutex_);
  if (read_monotonic_clock() - overview_time_ < min_sample_interval) return overview_;
  const GroupLayout layout = mirror_.get_layout();
  if (!layout.is_known) throw std::runtime_error("the ledger has not answered yet");
  const GroupView& group = layout.group;
  GroupSample sample = take_group_sample(context_, group);
  if (sample.time - sample_.time > max_rate_interval) sample_ = {.time = distant_past};
  overview_ = describe_activity(group, sample_, sample, max_listed_bundle_count, "down_mbps");
  sample_ = std::move(sample);
  mirror_.read_records([&](const LedgerMirror::Records& records) {
    for (Json& row : overview_["bundles"]) {
      const auto entry = records.find(row["id"].get<BundleId>());
      if (entry != records.end()) row.update(group.describe_bundle({entry->first, entry->second}));
    }
  });
  overview_time_ = read_monotonic_clock();
  return overview_;
}

Json GroupMonitor::list_rows(decltype(list_sites)* list, const SiteFilter& filter) {
  const GroupView group = get_observed_group();
  return mirror_.read_records([&](const LedgerMirror::Records& records) { return list(group, records, filter); });
}

Json GroupMonitor::get_bundle(const Subscriber& subscriber) {
  const auto read_group = [this] { return mirror_.get_layout().group; };
  Report report = inspect_bundle(context_, read_group, subscriber, context_.query_timeout);
  if (!report.warnings.empty()) report.json["warnings"] = report.warnings;
  return std::move(report.json);
}

Json GroupMonitor::find_subscribers(const std::string& text) {
  const GroupView group = get_observed_group();
  return mirror_.read_records([&](const LedgerMirror::Records& records) {
    const SearchResult result = search_subscribers(records, text, max_search_result_count);
    Json json{{"match_count", result.match_count}, {"bundles", Json::array()}};
    for (const BundleId id : result.bundle_ids) json["bundles"].push_back(group.describe_bundle({id, records.at(id)}));
    return json;
  });
}

Json GroupMonitor::get_history(BundleId id, const std::string& from, const std::string& to) {
  if (!history_slots_.try_acquire()) throw std::runtime_error("Prometheus has not answered the earlier queries yet");
  const absl::Cleanup release = [this] { history_slots_.release(); };
  return read_channel_history(context_.prometheus, id, make_time_grid(from, to, max_history_point_count, absl::Now()));
}

GroupObservation GroupMonitor::get_observation() {
  const std::lock_guard lock(observation_mutex_);
  if (read_monotonic_clock() - observation_time_ < min_sample_interval) return observation_;
  const auto count_records = [this](const GroupView& group) {
    return mirror_.read_records([&](const LedgerMirror::Records& records) {
      Census census;
      for (const auto& [id, record] : records) census.add_record(record, group);
      return census;
    });
  };
  observation_ = observe_group(context_, mirror_.get_layout(), count_records);
  if (observation_.layout.is_known) observation_.ledger_age = mirror_.get_age();
  observation_time_ = read_monotonic_clock();
  return observation_;
}

GroupView GroupMonitor::get_observed_group() {
  GroupView group = mirror_.get_layout().group;
  GroupView observed = get_observation().layout.group;
  group.unreachable_ids = std::move(observed.unreachable_ids);
  group.silent_bundle_ids = std::move(observed.silent_bundle_ids);
  return group;
}

}  // namespace stackbond::ctl

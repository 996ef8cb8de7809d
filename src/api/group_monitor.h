#pragma once

#include <semaphore>

#include "api/ledger_mirror.h"
#include "net/group_key_watcher.h"
#include "operations/group_activity.h"
#include "operations/site_overview.h"

namespace stackbond::ctl {

// The state of the running group. It needs only a copy of the ledger, so it answers during an outage of that. Every
// function but follow_ledger() is thread-safe.
class GroupMonitor {
 public:
  explicit GroupMonitor(Context& context) : context_(context), mirror_(context) {}

  void follow_ledger() { mirror_.follow_ledger(); }
  [[nodiscard]] const LedgerMirror& get_mirror() const { return mirror_; }

  // Throws ApiError if no subscriber has the identifier.
  [[nodiscard]] Subscriber get_subscriber(const std::string& id_text) const;

  // The JSON of `status`, of `top`, of `show sites` or `show channels`, and of `show bundle`.
  Json get_health();
  Json get_overview();
  Json list_rows(decltype(list_sites)* list, const SiteFilter& filter);
  Json get_bundle(const Subscriber& subscriber);
  Json find_subscribers(const std::string& text);
  Json get_history(BundleId id, const std::string& from, const std::string& to);

 private:
  // A Prometheus that does not answer must leave threads for the other requests.
  static constexpr int max_history_query_count = 4;

  GroupObservation get_observation();
  // Returns the present records of the group, with what its servers have answered last.
  GroupView get_observed_group();

  const Context& context_;
  GroupKeyWatcher key_watcher_{context_.group_key_path, context_.group_key};
  LedgerMirror mirror_;
  std::counting_semaphore<> history_slots_{max_history_query_count};
  std::mutex observation_mutex_;
  GroupObservation observation_;
  TimePoint observation_time_ = distant_past;
  std::mutex overview_mutex_;
  GroupSample sample_{.time = distant_past};
  Json overview_;
  TimePoint overview_time_ = distant_past;
};

}  // namespace stackbond::ctl

#pragma once

#include <filesystem>

#include "agent/agent.h"
#include "base/config_file.h"

namespace stackbond {

// What an agent must remember of the group's decisions through a reboot.
struct OutageRecord {
  OutagePolicy policy;
  // The group's latest answer was that the subscriber is suspended, removed or unknown.
  bool is_refused = false;
  // That of the latest session, with which the LAN keeps its addresses during a fallback. See SubscriberAddresses.
  uint64_t ipv6_prefix = 0;
  // `is_refused` is set, and its reason was suspended_subscriber.
  bool is_suspended = false;

  friend bool operator==(const OutageRecord&, const OutageRecord&) = default;
};

// Throws ConfigError.
OutageRecord parse_outage_record(const ConfigFile& file);
// A file that is missing, damaged or another subscriber's allows no fallback. A failure is logged.
OutageRecord load_outage_record(const std::filesystem::path& path, BundleId bundle_id);
// Returns the IPv6 prefix in the file, whichever subscriber it belongs to, or 0.
uint64_t load_lan_prefix(const std::filesystem::path& path);
// Throws std::system_error, after an attempt to delete the outdated file.
void save_outage_record(const std::filesystem::path& path, BundleId bundle_id, const OutageRecord& record);

// Decides when a site falls back to its uplinks. An outage starts with the agent, or with the latest datagram from an
// owner. It does no I/O.
class OutageTimer {
 public:
  OutageTimer(const OutageRecord& record, TimePoint now) : record_(record), last_answer_time_(now) {}

  void handle_contact(const OwnerContact& contact);
  void handle_refusal(RefusalReason reason, TimePoint now);
  void restart_delay(TimePoint now) { last_answer_time_ = now; }
  void set_ipv6_prefix(uint64_t prefix) { record_.ipv6_prefix = prefix; }

  // Returns no_deadline if the site must not fall back.
  [[nodiscard]] TimePoint get_fallback_time() const;
  [[nodiscard]] const OutageRecord& get_record() const { return record_; }

 private:
  OutageRecord record_;
  // Of an owner, of a refusal that set `is_refused`, or of restart_delay().
  TimePoint last_answer_time_;
  // For how long owners have been heard without a policy.
  Duration time_without_policy_{};
};

}  // namespace stackbond

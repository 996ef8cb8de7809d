#include "ledger/history_records.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/address.h"
#include "ledger/keys.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

// Keys of one subject or binding sort by time, and then an end before a start.
std::string make_key_suffix(const ChangeStamp& stamp, const char* kind, BundleId id) {
  return fmt::format("{:014x}-{}-{}", to_stored_time(stamp.time), kind, to_underlying(id));
}

provisioning::AuditRecord make_audit_record(const std::string& action, const std::vector<std::string>& details,
                                            const ChangeStamp& stamp) {
  provisioning::AuditRecord record;
  record.set_time(to_stored_time(stamp.time));
  record.set_backup_time(to_stored_time(stamp.earliest_time));
  record.set_actor(stamp.actor);
  record.set_action(action);
  record.mutable_details()->Add(details.begin(), details.end());
  return record;
}

// Returns the name and the value of each setting. A value is empty by default.
std::vector<std::pair<const char*, std::string>> list_settings(const ledger::BundleRecord& record) {
  const auto format_rate = [](uint32_t kbps) { return kbps == 0 ? "" : fmt::format("{}", kbps / 1000.0); };
  return {{"public_key", absl::Base64Escape(record.public_key())},
          {"next_public_key", absl::Base64Escape(record.next_public_key())},
          {"address", record.ipv4_address() == 0 ? "" : IpAddress::from_ipv4(record.ipv4_address()).to_string()},
          {"routed_prefixes", fmt::format("{}", fmt::join(record.routed_prefixes(), ","))},
          {"down_mbps", format_rate(record.down_rate_kbps())},
          {"up_mbps", format_rate(record.up_rate_kbps())},
          {"profile", record.profile()},
          {"labels", fmt::format("{}", fmt::join(record.labels(), ";"))},
          {"suspended", record.is_suspended() ? "yes" : ""},
          {"restricted", record.is_restricted() ? "yes" : ""},
          {"token", !record.has_enrolment() ? ""
                    : record.enrolment().is_used()
                        ? "used"
                        : "valid until " + format_wall_time(to_wall_time(record.enrolment().expiry_time()))}};
}

std::vector<std::string> describe_differences(const ledger::BundleRecord& previous,
                                              const ledger::BundleRecord& current) {
  const auto previous_settings = list_settings(previous);
  std::vector<std::string> details;
  auto previous_setting = previous_settings.begin();
  for (const auto& [name, value] : list_settings(current)) {
    const std::string& previous_value = (previous_setting++)->second;
    if (value == previous_value) continue;
    details.push_back(fmt::format("{}={}{}", name, value.empty() ? "none" : value,
                                  previous_value.empty() ? "" : fmt::format(" (was {})", previous_value)));
  }
  return details;
}

}  // namespace

std::string format_wall_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(to_stored_time(time)), absl::UTCTimeZone());
}

std::string format_ipv6_prefix(const ledger::BundleRecord& record) {
  return record.ipv6_prefix() != 0 ? get_ipv6_prefix(record).to_string() : "";
}

std::vector<std::string> list_active_bindings(const ledger::BundleRecord& record) {
  std::vector<std::string> bindings(record.routed_prefixes().begin(), record.routed_prefixes().end());
  if (record.ipv4_address() != 0) bindings.push_back(IpAddress::from_ipv4(record.ipv4_address()).to_string());
  return bindings;
}

std::vector<Transaction::Write> make_history_writes(BundleId id, const ledger::BundleRecord& previous,
                                                    const ledger::BundleRecord& current, const ChangeStamp& stamp) {
  const std::vector<std::string> details = describe_differences(previous, current);
  const bool is_removal = current.is_removed() && !previous.is_removed();
  if (details.empty() && !is_removal) return {};
  const char* const action = is_removal ? "remove" : previous.name().empty() ? "add" : "change";
  std::vector writes{make_audit_write(current.name(), action, details, stamp, id)};

  provisioning::BindingEvent event;
  event.set_subscriber_id(to_underlying(id));
  event.set_subscriber_name(current.name());
  event.set_time(to_stored_time(stamp.time));
  event.set_earliest_time(to_stored_time(stamp.earliest_time));
  for (const bool is_start : {false, true}) {
    event.set_is_start(is_start);
    const std::string suffix = make_key_suffix(stamp, is_start ? "start" : "end", id);
    const std::vector<std::string> other_bindings = list_active_bindings(is_start ? previous : current);
    const ledger::BundleRecord& holder = is_start ? current : previous;
    for (const std::string& binding : list_active_bindings(holder)) {
      if (std::ranges::count(other_bindings, binding) > 0) continue;
      event.clear_ipv6_prefix();
      if (!is_routed_prefix(binding)) event.set_ipv6_prefix(format_ipv6_prefix(holder));
      writes.push_back({fmt::format("{}{}@{}", binding_history_prefix, binding, suffix), event.SerializeAsString()});
    }
  }
  return writes;
}

Transaction::Write make_audit_write(std::string_view subject, const std::string& action,
                                    const std::vector<std::string>& details, const ChangeStamp& stamp, BundleId id) {
  provisioning::AuditRecord record = make_audit_record(action, details, stamp);
  record.set_subscriber_id(to_underlying(id));
  if (id != BundleId{}) record.set_subscriber_name(std::string(subject));
  return {fmt::format("{}{}/{}", audit_prefix, subject, make_key_suffix(stamp, "change", id)),
          record.SerializeAsString()};
}

}  // namespace stackbond

#include "operations/subscriber_results.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <thread>

#include "ledger/keys.h"
#include "operations/fence_confirmation.h"
#include "operations/provisioning_commands.h"
#include "provisioning/group_records.h"

namespace stackbond::ctl {
namespace {

Json describe_rate(uint32_t kbps) { return kbps == 0 ? Json() : Json(kbps / 1000.0); }

// An owner clears has_unapplied_change with the commit after which it applies a change. Returns an error text or none.
std::string wait_for_owners(LedgerClient& client, std::vector<std::string> keys) {
  // It covers an owner's eviction.
  constexpr Duration owner_timeout = 5s;
  constexpr Duration owner_poll_interval = 25ms;
  for (const TimePoint deadline = read_monotonic_clock() + owner_timeout; !keys.empty();) {
    std::this_thread::sleep_for(owner_poll_interval);
    std::vector<ledger::BundleRecord> records;
    for (const KeyValue& entry : client.read_keys(std::exchange(keys, {}))) {
      auto record = parse_ledger_record<ledger::BundleRecord>(entry);
      if (!record.has_unapplied_change()) continue;
      keys.push_back(entry.key);
      records.push_back(std::move(record));
    }
    if (read_monotonic_clock() < deadline) continue;
    // The next owner reads the record with its award.
    const GroupRecords group(client);
    for (const ledger::BundleRecord& record : records) {
      const ledger::MemberRecord* const owner = group.find_owner(record);
      if (owner == nullptr) continue;
      return fmt::format("the change is stored, but {} has not applied it to {}; repeat the command to check again",
                         owner->name(), record.name());
    }
    break;
  }
  return "";
}

}  // namespace

Json describe_settings(const Subscriber& subscriber) {
  const ledger::BundleRecord& record = subscriber.record;
  Json row = describe_subscriber(subscriber);
  // Growing an ordered object copies its members.
  row.get_ref<Json::object_t&>().reserve(18);
  row["public_key"] = absl::Base64Escape(record.public_key());
  row["next_public_key"] =
      record.next_public_key().empty() ? Json() : Json(absl::Base64Escape(record.next_public_key()));
  row["routed_prefixes"] = record.routed_prefixes();
  row["down_mbps"] = describe_rate(record.down_rate_kbps());
  row["up_mbps"] = describe_rate(record.up_rate_kbps());
  row["profile"] = to_nullable(record.profile());
  row["labels"] = get_labels(record);
  row["suspended"] = record.is_suspended();
  row["restricted"] = record.is_restricted();
  row["removed"] = record.is_removed();
  row["quarantined"] = record.quarantined_bindings();
  return row;
}

std::vector<std::string> make_address_warnings(const std::vector<Subscriber>& subscribers) {
  const auto unbound_count = std::ranges::count_if(
      subscribers, [](const Subscriber& row) { return row.record.ipv4_address() == 0 && !row.record.is_removed(); });
  if (unbound_count == 0) return {};
  return {fmt::format(
      "no pool has a free address: {} of {} subscribers are stored without one, and their joins are refused with "
      "no_address; add a pool, or wait for the quarantine of a removed address, and repeat this command",
      unbound_count, subscribers.size())};
}

std::string confirm_subscriber_fences(Context& context, const std::vector<Subscriber>& subscribers) {
  // It covers a gateway's takeover.
  constexpr Duration confirmation_timeout = 3s;
  const std::string error = confirm_fences(context, subscribers, confirmation_timeout);
  return error.empty() ? "" : fmt::format("the change is stored, but {}; repeat the command to check again", error);
}

std::string confirm_changes(Context& context, const std::vector<SubscriberChange>& changes,
                            const std::vector<Subscriber>& subscribers) {
  std::vector<Subscriber> stopped_subscribers;
  std::vector<Subscriber> resumed_subscribers;
  std::vector<std::string> unapplied_keys;
  for (size_t index = 0; index < changes.size(); ++index) {
    const SubscriberChange& change = changes[index];
    if (change.is_suspended.value_or(false) || change.revokes_current_key || change.ipv4_address || change.pool)
      stopped_subscribers.push_back(subscribers[index]);
    if (!change.is_suspended.value_or(true)) resumed_subscribers.push_back(subscribers[index]);
    // The servers pace the changes of an import, which can take minutes.
    const bool limits_traffic = change.is_restricted.value_or(false) || change.down_rate_kbps || change.up_rate_kbps;
    if (limits_traffic && !change.is_imported && subscribers[index].record.has_unapplied_change())
      unapplied_keys.push_back(make_bundle_key(subscribers[index].id));
  }
  // This replaces the suspension in the FencedRecords of the processes that have confirmed it. A failure is no error.
  confirm_fences(context, resumed_subscribers, 0s);
  const std::string error = confirm_subscriber_fences(context, stopped_subscribers);
  return error.empty() ? wait_for_owners(context.ledger, std::move(unapplied_keys)) : error;
}

ledger::Enrolment make_enrolment(const EnrolmentSecret& secret, WallTime expiry_time) {
  ledger::Enrolment enrolment;
  enrolment.set_secret_hash(to_byte_string(hash_enrolment_secret(secret)));
  enrolment.set_expiry_time(to_stored_time(expiry_time));
  return enrolment;
}

}  // namespace stackbond::ctl

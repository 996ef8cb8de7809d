#include "operations/subscriber_results.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "operations/fence_confirmation.h"
#include "operations/provisioning_commands.h"

namespace stackbond::ctl {
namespace {

Json describe_rate(uint32_t kbps) { return kbps == 0 ? Json() : Json(kbps / 1000.0); }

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
  for (size_t index = 0; index < changes.size(); ++index) {
    const SubscriberChange& change = changes[index];
    if (change.is_suspended.value_or(false) || change.revokes_current_key || change.ipv4_address || change.pool)
      stopped_subscribers.push_back(subscribers[index]);
    if (!change.is_suspended.value_or(true)) resumed_subscribers.push_back(subscribers[index]);
  }
  // This replaces the suspension in the FencedRecords of the processes that have confirmed it. A failure is no error.
  confirm_fences(context, resumed_subscribers, 0s);
  return confirm_subscriber_fences(context, stopped_subscribers);
}

ledger::Enrolment make_enrolment(const EnrolmentSecret& secret, WallTime expiry_time) {
  ledger::Enrolment enrolment;
  enrolment.set_secret_hash(to_byte_string(hash_enrolment_secret(secret)));
  enrolment.set_expiry_time(to_stored_time(expiry_time));
  return enrolment;
}

}  // namespace stackbond::ctl

#pragma once

// How answers, CoA requests and the ends of sessions change a subscriber. Each change applies only to the state that it
// derives from, so the caller reads and plans again if apply_changes() reports it as outdated.

#include "ledger/radius.pb.h"
#include "provisioning/provisioning.h"

namespace stackbond::radius {

// What the ledger holds about one subscriber.
struct SubscriberSnapshot {
  BundleId id{};
  ledger::BundleRecord record;
  Revision revision = 0;
  KeyValue authorization_entry;
  Authorization authorization;
  SubscriberState state;
};

std::vector<SubscriberSnapshot> read_snapshots(LedgerClient& ledger, const std::vector<BundleId>& ids);

// Returns whether `state` has a CoA whose session has ended.
bool has_expired_coa(const ledger::BundleRecord& record, const SubscriberState& state);

// Each of these updates snapshot.state, and returns the change of the settings.
SubscriberChange plan_expiry(SubscriberSnapshot& snapshot);
// `is_coa_newer` means that a CoA has followed the Access-Request, so that it outlasts this answer.
SubscriberChange plan_answer(SubscriberSnapshot& snapshot, const Settings& answer, bool is_coa_newer, WallTime now);
SubscriberChange plan_coa(SubscriberSnapshot& snapshot, const Settings& settings, bool is_permanent);

// Returns `change` with the state and the authorization of `snapshot`, and with the conditions on its revisions.
SubscriberChange attach_snapshot(SubscriberChange change, const SubscriberSnapshot& snapshot);

// Ends the expired CoAs of `ids`. Returns an error message if one cannot be ended yet.
std::string end_expired_coas(LedgerClient& ledger, const std::vector<BundleId>& ids);

}  // namespace stackbond::radius

#pragma once

// How answers, CoA requests and the ends of sessions change a subscriber. Each change applies only to the state that it
// derives from, so the caller reads and plans again if apply_changes() reports it as outdated.

#include <google/protobuf/util/message_differencer.h>

#include "ledger/radius.pb.h"
#include "provisioning/default_rates.h"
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

inline bool is_equal(const google::protobuf::Message& first, const google::protobuf::Message& second) {
  return google::protobuf::util::MessageDifferencer::Equals(first, second);
}

// Returns the change that applies `settings`. A rate or routed prefixes that only `previous` has are removed. A
// subscriber is suspended, restricted or freed of either only if the two differ in that, so a new rate does not undo an
// operator's suspension.
SubscriberChange make_change(const std::string& name, const Settings& previous, const Settings& settings);

std::vector<SubscriberSnapshot> read_snapshots(LedgerClient& ledger, const std::vector<BundleId>& ids);

// Returns whether `state` has a CoA whose session has ended.
bool has_expired_coa(const ledger::BundleRecord& record, const SubscriberState& state);

// Each of these updates snapshot.state, and returns the change of the settings.
SubscriberChange plan_expiry(SubscriberSnapshot& snapshot);
// For a rejection or a block. The subscriber keeps its other settings.
SubscriberChange plan_suspension(SubscriberSnapshot& snapshot, WallTime now);
// For a block that restricts. It ends a suspension by RADIUS, and applies the rates of `settings` that are lower.
SubscriberChange plan_restriction(SubscriberSnapshot& snapshot, const Settings& settings, WallTime now);
// `is_coa_newer` means that a CoA has followed the Access-Request, so that it outlasts this answer.
SubscriberChange plan_acceptance(SubscriberSnapshot& snapshot, Settings answer, const DefaultRates& default_rates,
                                 bool is_coa_newer, WallTime now);
// For an answer that is not fully understood. It applies only the address and the rates that are lower.
SubscriberChange plan_partial_acceptance(SubscriberSnapshot& snapshot, const Settings& settings, WallTime now);
SubscriberChange plan_coa(SubscriberSnapshot& snapshot, const Settings& settings, bool is_permanent);

// Returns `change` with the state and the authorization of `snapshot`, and with the conditions on its revisions.
SubscriberChange attach_snapshot(SubscriberChange change, const SubscriberSnapshot& snapshot);

// Ends the expired CoAs of `ids`. Returns the cause for each that cannot be ended yet.
std::map<BundleId, std::string> end_expired_coas(LedgerClient& ledger, std::vector<BundleId> ids);

}  // namespace stackbond::radius

#pragma once

// What the owners know of the sites' routers. Nothing of it is in the ledger, except the steps of the data caps.

#include "ledger/profile_table.h"
#include "provisioning/group_records.h"
#include "provisioning/provisioning.h"

namespace stackbond {

// What has become of a subscriber's current profile. Beside those of ProfileState:
//   pending      Also a site that has not received it yet.
//   unsupported  The agent is of release 0.3.0 or an earlier one.
//   offline      The site has no owner, or is silent.
//   unknown      Its owner has not answered.
STACKBOND_NAMED_ENUM(RolloutState, applied, pending, failed, rolled_back, unsupported, offline, unknown);

struct SiteView {
  RolloutState state = RolloutState::offline;
  // Why the profile is not applied, or empty.
  std::string error;
  // These two are untrusted, and are empty if the owner has no report.
  std::string agent_version;
  std::optional<SiteStatus> status;
  // What the owner enforces.
  bool is_restricted = false;
};

// `bundle` is the owner's description of the subscriber with `record`.
SiteView make_site_view(const ledger::BundleRecord& record, const ProfileTable& profiles,
                        const management::OwnedBundle& bundle);

// Asks the owners, and returns one element for each of `subscribers`. An owner that does not answer adds to `warnings`.
std::vector<SiteView> query_sites(const QueryOptions& options, const GroupRecords& group,
                                  const std::vector<Subscriber>& subscribers, std::vector<std::string>& warnings);

struct ChannelUsageRow {
  QuotaCount count;
  // Nothing if `count` is only the ledger's.
  std::optional<QuotaState> state;
};

// Returns the higher of the reported and the saved count for each interface with a data cap.
std::vector<ChannelUsageRow> list_channel_usage(const ledger::BundleRecord& record, const SiteView& site);

}  // namespace stackbond

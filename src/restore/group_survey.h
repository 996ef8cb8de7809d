#pragma once

#include <functional>
#include <set>

#include "base/address.h"
#include "restore/merge_copies.h"

namespace stackbond {

struct SurveyOptions {
  // Management addresses to ask in addition to those of the backup.
  std::set<SocketAddress> extra_addresses;
  // The operator states that no server or gateway runs at these addresses.
  std::set<IpAddress> stopped_hosts;
  // Returns a function that sends requests to one process. Both throw std::runtime_error.
  std::function<std::function<management::Response(const management::Request&)>(const SocketAddress&)> connect;
};

// Adds to `copies` those of every server and gateway that one of `copies` or of those processes knows. Throws
// std::runtime_error if one does not answer and is not among the stopped hosts, and std::invalid_argument if one uses
// another ledger.
GroupState survey_group(const SurveyOptions& options, CopySet& copies);
// Throws as survey_group() does, but reads no records. Returns `copies` and those of the processes.
std::vector<GroupCopy> check_group_reachable(const std::vector<GroupCopy>& copies, const SurveyOptions& options);
// Adds the counters of the gateways at `addresses` to `accounts`, as far as they answer.
void survey_accounts(const std::set<SocketAddress>& addresses, const SurveyOptions& options, AccountMerge& accounts);

}  // namespace stackbond

#pragma once

#include <functional>
#include <set>

#include "base/address.h"
#include "restore/reconciliation.h"

namespace stackbond {

struct SurveyOptions {
  // Management addresses to ask in addition to those of the backup.
  std::set<SocketAddress> extra_addresses;
  // The operator states that no server or gateway runs at these addresses.
  std::set<IpAddress> stopped_hosts;
  // Returns a function that sends requests to one process. Both throw std::runtime_error.
  std::function<std::function<management::Response(const management::Request&)>(const SocketAddress&)> connect;
  // Whether to ask the processes that the answers name, too.
  bool follows_peers = true;
};

// Reads the records of every server and gateway that `backup` or one of those processes knows. Throws
// std::runtime_error if one does not answer and is not among the stopped hosts.
GroupKnowledge survey_group(const LedgerContents& backup, const SurveyOptions& options);
// Throws as survey_group() does, but reads no records.
void check_group_reachable(const LedgerContents& backup, const SurveyOptions& options);

}  // namespace stackbond

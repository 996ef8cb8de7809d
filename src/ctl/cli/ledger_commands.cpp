#include "ctl/cli/ledger_commands.h"

#include <fmt/ranges.h>

#include "supervisor/member_client.h"

namespace stackbond::ctl {

Report run_ledger_force_start(const GroupAccess& access) {
  supervisor::Request request;
  request.set_forces_start(true);
  std::vector<std::string> endpoints;
  for (const auto& [endpoint, status] :
       supervisor::MemberClient(access.config.ledger).call_supervisors(request, access.query_timeout)) {
    if (status.state() == "waiting_for_peers") endpoints.push_back(endpoint);
  }
  if (endpoints.empty()) throw std::runtime_error("no member that answers is in the state waiting_for_peers");
  return {{{"started", endpoints}}, fmt::format("started {}\n", fmt::join(endpoints, ", "))};
}

}  // namespace stackbond::ctl

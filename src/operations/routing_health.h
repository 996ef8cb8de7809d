#pragma once

// The BGP and BFD sessions of the servers' and the gateways' hosts.

#include "operations/report.h"
#include "wire/management.pb.h"

namespace stackbond::ctl {

struct RoutingProblem {
  std::string subject;
  std::string message;

  friend bool operator==(const RoutingProblem&, const RoutingProblem&) = default;
};

// Returns the value of the key "routing" in a row of describe_servers() or describe_gateways().
Json describe_routing(const management::RoutingStatus& status);

// Takes the results of those two functions. One problem names all hosts that have the same fault with a router.
std::vector<RoutingProblem> list_routing_problems(const Json& servers, const Json& gateways);

}  // namespace stackbond::ctl

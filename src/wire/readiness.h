#pragma once

// Whether one process should get traffic. /readyz, the `ready` metrics and stackbondctl all take it from here.

#include <optional>
#include <string_view>

#include "wire/management.pb.h"

namespace stackbond {

inline constexpr std::string_view slow_host_cause =
    "has drained itself, because its threads stall for over 10% of the time; check what else uses its CPUs";

// These two return a predicate for the subject "the server" or "the gateway", or nothing if the process is ready. One
// unreachable shard leaves a server ready, because it still forwards every channel and owns the other shards' bundles.
inline std::optional<std::string_view> find_unreadiness_cause(const management::ServerStatus& status) {
  if (!status.is_healthy()) return "has a worker that makes no progress";
  if (status.is_slow()) return slow_host_cause;
  if (status.is_draining()) return "is draining";
  if (status.has_tunnel_loss()) return "loses over 25% of its datagrams to or from the other servers; check its link";
  if (status.has_ingress_loss())
    return "loses over 25% of its datagrams from the sites; check its link and its firewall";
  if (status.is_demoted()) return "is demoted, because its bundles made no progress and moved to other servers";
  if (!status.has_quorum()) return "does not reach the ledger, or the ledger has no quorum";
  if (!status.is_member()) return "is not a member of the group yet";
  if (status.reachable_shard_count() == 0) return "reaches no gateway";
  return std::nullopt;
}

inline std::optional<std::string_view> find_unreadiness_cause(const management::GatewayStatus& status) {
  if (status.is_slow()) return slow_host_cause;
  if (status.is_draining()) return "is draining";
  if (!status.silent_drop_cause().empty()) return status.silent_drop_cause();
  if (!status.is_ready()) return "does not serve its shards yet";
  if (status.is_core_path_down()) return "has got none of its latest path probes back from the core";
  if (status.lacks_quorum()) return "does not reach the ledger, or the ledger has no quorum";
  // A gateway keeps its shards only if no other has IPv6, and must then serve their IPv4.
  if (status.lacks_ipv6() && status.shards().empty())
    return "has got none of its latest IPv6 path probes back from the core";
  return std::nullopt;
}

// For those that wait for the start of a whole group.
inline bool is_fully_connected(const management::ServerStatus& status) {
  return status.is_ready() && status.unreachable_shard_ids().empty();
}

}  // namespace stackbond

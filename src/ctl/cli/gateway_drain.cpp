#include "ctl/cli/gateway_drain.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <thread>

#include "ctl/maintenance.h"
#include "ledger/keys.h"
#include "operations/group_view.h"

namespace stackbond::ctl {
namespace {

constexpr Duration shard_poll_interval = 100ms;
constexpr Duration drain_timeout = 20s;
constexpr Duration forwarding_timeout = 5s;
// A router's hold time for the removed gateway's routes, and the successor's proof.
constexpr Duration removal_timeout = 20s;
// A gateway that may acquire a shard has begun to within this time.
constexpr Duration acquisition_timeout = 3s;

using Gateways = std::map<GatewayId, ledger::GatewayRecord>;

std::optional<management::GatewayStatus> query_gateway(const Context& context, const Gateways::value_type& gateway,
                                                       std::vector<std::string>& warnings) {
  const auto& [id, record] = gateway;
  const auto response = query_targets(context, {{record.name(), record.trunk_address(), id}}, {}, warnings).front();
  return response ? std::optional(response->gateway()) : std::nullopt;
}

// A gateway that has got a new id leaves a record with its name. Among several, this selects by `is_running`.
Gateways::const_iterator find_gateway(const Context& context, const Gateways& gateways, const std::string& name,
                                      bool is_running) {
  std::vector<Gateways::const_iterator> matches;
  for (auto gateway = gateways.begin(); gateway != gateways.end(); ++gateway) {
    if (gateway->second.name() == name) matches.push_back(gateway);
  }
  if (matches.size() <= 1) return matches.empty() ? gateways.end() : matches.front();
  const std::string error = fmt::format("the gateways with the ids {} and {} are both named {}; rename or remove one",
                                        to_underlying(matches[0]->first), to_underlying(matches[1]->first), name);
  std::vector<std::string> ignored_warnings;
  std::erase_if(matches, [&](const auto& gateway) {
    return query_gateway(context, *gateway, ignored_warnings).has_value() != is_running;
  });
  if (matches.empty() || (is_running && matches.size() > 1)) throw std::runtime_error(error);
  return matches.front();
}

// Returns the number of shards that the gateway still forwards.
uint32_t wait_until_drained(const Context& context, const Gateways::value_type& gateway) {
  TimePoint forwarding_deadline = no_deadline;
  for (const TimePoint deadline = read_monotonic_clock() + drain_timeout;;
       std::this_thread::sleep_for(shard_poll_interval)) {
    std::vector<std::string> warnings;
    const auto status = query_gateway(context, gateway, warnings);
    if (!status) throw std::runtime_error(warnings.front() + "; it stays drained");
    const TimePoint now = read_monotonic_clock();
    if (status->is_drained()) {
      forwarding_deadline = std::min(forwarding_deadline, now + forwarding_timeout);
      if (status->forwarded_shard_count() == 0 || now >= forwarding_deadline) return status->forwarded_shard_count();
    } else if (now >= deadline) {
      throw std::runtime_error(fmt::format("{} still serves {} shards after {} s; it keeps trying",
                                           gateway.second.name(), status->shards_size(), to_seconds(drain_timeout)));
    }
  }
}

bool is_shard_holder(LedgerClient& client, GatewayId gateway_id) {
  return std::ranges::any_of(GroupView(client).shards,
                             [&](const auto& entry) { return entry.second.holder_id() == to_underlying(gateway_id); });
}

bool has_lease_with(const ledger::ShardRecord& shard, GatewayId gateway_id) {
  const auto is_holder = [id = to_underlying(gateway_id)](const auto& lease) { return lease.holder_id() == id; };
  return is_holder(shard) || std::ranges::any_of(shard.earlier_leases(), is_holder);
}

void declare_stopped(LedgerClient& client, const GroupRecords& group, GatewayId gateway_id) {
  for (const auto& [shard_id, listed_shard] : group.shards) {
    const std::string key = make_shard_key(shard_id);
    for (bool is_done = !has_lease_with(listed_shard, gateway_id); !is_done;) {
      const KeyValue entry = client.read_keys({key}).front();
      auto shard = parse_ledger_record<ledger::ShardRecord>(entry);
      if (std::ranges::count(shard.stopped_gateway_ids(), to_underlying(gateway_id)) > 0) break;
      shard.add_stopped_gateway_ids(to_underlying(gateway_id));
      is_done =
          client.commit_transactions({{{{key, entry.revision}}, {{key, shard.SerializeAsString()}}}})[0].is_applied;
    }
  }
}

std::optional<GatewayId> find_removed_gateway(const GroupRecords& group, const std::string& text) {
  uint32_t number = 0;
  if (!absl::SimpleAtoi(text, &number) || number == 0 || number > UINT16_MAX) return std::nullopt;
  const auto id = static_cast<GatewayId>(number);
  const auto has_lease = [id](const auto& entry) { return has_lease_with(entry.second, id); };
  return !group.gateways.contains(id) && std::ranges::any_of(group.shards, has_lease) ? std::optional(id)
                                                                                      : std::nullopt;
}

struct TakeoverProgress {
  std::set<ShardId> unserved_ids;
  bool has_running_gateway = false;
  bool is_awaiting_proof = false;
  bool is_awaiting_votes = false;
  std::set<std::string> unproven_routers;
};

TakeoverProgress query_takeovers(const Context& context, const GroupRecords& group, GatewayId removed_id) {
  TakeoverProgress progress;
  for (const auto& [shard_id, shard] : group.shards) {
    if (has_lease_with(shard, removed_id)) progress.unserved_ids.insert(shard_id);
  }
  std::vector<std::string> ignored_warnings;
  for (const auto& response : query_targets(context, group.list_gateway_targets(), {}, ignored_warnings)) {
    if (!response) continue;
    const management::GatewayStatus& status = response->gateway();
    progress.has_running_gateway = true;
    if (status.unproven_shard_count() > 0) progress.is_awaiting_proof = true;
    if (status.unvoted_shard_count() > 0) progress.is_awaiting_votes = true;
    for (const auto& shard : status.shards()) progress.unserved_ids.erase(static_cast<ShardId>(shard.shard_id()));
    uint32_t router_index = 0;
    for (const management::PathStatus& path : status.paths()) {
      if (!path.is_ipv6() && std::ranges::count(status.unproven_router_indexes(), router_index++) > 0)
        progress.unproven_routers.insert(path.router());
    }
  }
  return progress;
}

// Returns the number of shards that no gateway tries to take.
size_t wait_for_takeovers(Context& context, GatewayId removed_id, const std::string& name) {
  const GroupRecords group(context.ledger);
  for (const TimePoint start_time = read_monotonic_clock();; std::this_thread::sleep_for(shard_poll_interval)) {
    const TakeoverProgress progress = query_takeovers(context, group, removed_id);
    const Duration duration = read_monotonic_clock() - start_time;
    if (progress.unserved_ids.empty() || !progress.has_running_gateway ||
        (!progress.is_awaiting_proof && !progress.is_awaiting_votes && duration >= acquisition_timeout)) {
      return progress.unserved_ids.size();
    }
    if (duration < removal_timeout) continue;
    const std::string routers =
        progress.unproven_routers.empty() ? "a router" : "router " + absl::StrJoin(progress.unproven_routers, " and ");
    const std::string cause = progress.is_awaiting_votes ? "two thirds of their servers do not answer"
                                                         : routers + " does not send them to another gateway";
    throw std::runtime_error(
        fmt::format("removed {}, but {} shards wait because {}, so it may still run. If its host is off, run "
                    "`stackbondctl gateway remove --stopped {}`",
                    name, progress.unserved_ids.size(), cause, to_underlying(removed_id)));
  }
}

}  // namespace

std::optional<Report> drain_gateway(Context& context, const std::string& name, DrainOptions options) {
  const Gateways gateways = context.ledger.list_gateways();
  const auto gateway = find_gateway(context, gateways, name, /*is_running=*/true);
  if (gateway == gateways.end()) return std::nullopt;
  Report report;
  bool is_running = false;
  bool is_unconfirmed = false;
  commit_drain(context.ledger, make_drain_key(gateway->first), [&] {
    report.warnings.clear();
    is_running = query_gateway(context, *gateway, report.warnings).has_value();
    is_unconfirmed = !is_running && is_shard_holder(context.ledger, gateway->first);
    if (is_unconfirmed && !options.is_forced)
      throw std::runtime_error(fmt::format("{} holds shards and does not answer; --force drains it anyway", name));
    if (!is_running || options.is_forced) return;
    const std::set<std::string> drain_keys = list_drain_keys(context.ledger);
    const auto is_successor = [&](const auto& entry) {
      if (entry.first == gateway->first || drain_keys.contains(make_drain_key(entry.first))) return false;
      const auto status = query_gateway(context, entry, report.warnings);
      return status && status->is_ready() && !status->is_draining();
    };
    if (std::ranges::any_of(gateways, is_successor)) return;
    throw std::runtime_error(
        fmt::format("no other gateway is ready to take the shards of {}; --force drains it once one is", name));
  });
  const uint32_t forwarded_count = is_running && options.should_wait ? wait_until_drained(context, *gateway) : 0;
  if (forwarded_count > 0) {
    report.warnings.push_back(
        fmt::format("a router still sends {} shards to {}, which forwards their packets; repair that router before you "
                    "stop the gateway",
                    forwarded_count, name));
  }
  const char* state = is_unconfirmed || (is_running && !options.should_wait) ? "draining" : "drained";
  report.json = {{"name", name}, {"state", state}};
  report.text = fmt::format("{} is {}\n", name, state);
  return report;
}

std::optional<Report> undrain_gateway(Context& context, const std::string& name) {
  const Gateways gateways = context.ledger.list_gateways();
  const auto gateway = find_gateway(context, gateways, name, /*is_running=*/true);
  if (gateway == gateways.end()) return std::nullopt;
  set_gateway_drained(context.ledger, gateway->first, false);
  return Report{{{"name", name}, {"state", "undrained"}}, fmt::format("{} is no longer drained\n", name)};
}

Report run_gateway_remove(Context& context, const std::string& name, bool is_stopped) {
  const GroupRecords group(context.ledger);
  const auto gateway = find_gateway(context, group.gateways, name, /*is_running=*/false);
  const bool is_registered = gateway != group.gateways.end();
  const std::optional<GatewayId> id = is_registered ? gateway->first : find_removed_gateway(group, name);
  if (!id) throw std::runtime_error(fmt::format("no gateway is named {}", absl::CHexEscape(name)));
  std::vector<std::string> query_errors;
  if (is_registered && query_gateway(context, *gateway, query_errors))
    throw std::runtime_error(fmt::format("gateway {} is running: stop it first", name));
  if (is_stopped) declare_stopped(context.ledger, group, *id);
  if (is_registered) remove_gateway(context.ledger, *id);
  Report report{{{"removed", name}}, fmt::format("removed {}\n", name)};
  if (const size_t shard_count = wait_for_takeovers(context, *id, name); shard_count > 0)
    report.warnings.push_back(fmt::format("no gateway serves {} of its shards yet", shard_count));
  return report;
}

}  // namespace stackbond::ctl

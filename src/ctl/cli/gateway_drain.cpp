#include "ctl/cli/gateway_drain.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <thread>

#include "ctl/cli/group_view.h"
#include "ctl/maintenance.h"
#include "ledger/keys.h"

namespace stackbond::ctl {
namespace {

constexpr Duration shard_poll_interval = 100ms;
constexpr Duration drain_timeout = 20s;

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

void wait_until_drained(const Context& context, const Gateways::value_type& gateway) {
  for (const TimePoint deadline = read_monotonic_clock() + drain_timeout;;
       std::this_thread::sleep_for(shard_poll_interval)) {
    std::vector<std::string> warnings;
    const auto status = query_gateway(context, gateway, warnings);
    if (!status) throw std::runtime_error(warnings.front() + "; it stays drained");
    if (status->is_drained()) return;
    if (read_monotonic_clock() < deadline) continue;
    throw std::runtime_error(fmt::format("{} still serves {} shards after {} s; it keeps trying", gateway.second.name(),
                                         status->shards_size(), to_seconds(drain_timeout)));
  }
}

bool is_shard_holder(LedgerClient& client, GatewayId gateway_id) {
  return std::ranges::any_of(GroupView(client).shards,
                             [&](const auto& entry) { return entry.second.holder_id() == to_underlying(gateway_id); });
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
  if (is_running && options.should_wait) wait_until_drained(context, *gateway);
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

// The other gateways acquire a removed holder's shards even without its voters, so it must not be running.
Report run_gateway_remove(Context& context, const std::string& name) {
  const Gateways gateways = context.ledger.list_gateways();
  const auto gateway = find_gateway(context, gateways, name, /*is_running=*/false);
  if (gateway == gateways.end())
    throw std::runtime_error(fmt::format("no gateway is named {}", absl::CHexEscape(name)));
  std::vector<std::string> query_errors;
  if (query_gateway(context, *gateway, query_errors)) {
    throw std::runtime_error(fmt::format("gateway {} is running: stop it first", name));
  }
  remove_gateway(context.ledger, gateway->first);
  return {{{"removed", name}}, fmt::format("removed {}\n", name)};
}

}  // namespace stackbond::ctl

#include "ctl/cli/maintenance_commands.h"
#include "ledger/keys.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <thread>

#include "ctl/cli/gateway_drain.h"
#include "ctl/maintenance.h"
#include "operations/group_view.h"

namespace stackbond::ctl {
namespace {

constexpr Duration poll_interval = 100ms;
// Longer than one move can take.
constexpr Duration progress_timeout = 6s;

using Members = std::map<ServerId, ledger::MemberRecord>;
using Statuses = std::map<ServerId, management::ServerStatus>;

// A server that has got a new id leaves an evicted record with its name.
ServerId find_server(const Members& members, const std::string& name) {
  std::vector<ServerId> active_ids;
  std::vector<ServerId> evicted_ids;
  for (const auto& [server_id, member] : members) {
    if (member.name() == name) (member.is_evicted() ? evicted_ids : active_ids).push_back(server_id);
  }
  const std::vector<ServerId>& server_ids = active_ids.empty() ? evicted_ids : active_ids;
  if (server_ids.empty())
    throw std::runtime_error(fmt::format("no server or gateway is named {}", absl::CHexEscape(name)));
  if (server_ids.size() > 1) {
    throw std::runtime_error(fmt::format("the servers with the ids {} and {} are both named {}; rename or remove one",
                                         to_underlying(server_ids[0]), to_underlying(server_ids[1]), name));
  }
  return server_ids.front();
}

// Leaves out the members that are evicted or do not answer.
Statuses query_servers(const Context& context, const Members& members, std::vector<std::string>& warnings) {
  std::vector<ServerId> server_ids;
  std::vector<QueryTarget> targets;
  for (const auto& [server_id, member] : members) {
    if (member.is_evicted()) continue;
    server_ids.push_back(server_id);
    targets.push_back({member.name(), member.control_address()});
  }
  Statuses statuses;
  const auto responses = query_targets(context, targets, {}, warnings);
  for (size_t index = 0; index < responses.size(); ++index) {
    if (const auto& response = responses[index]) statuses[server_ids[index]] = response->server();
  }
  return statuses;
}

// Returns the last value of `count_remaining`: 0, or one that has not fallen for progress_timeout.
uint64_t wait_for_moves(const std::function<uint64_t()>& count_remaining) {
  uint64_t lowest_count = UINT64_MAX;
  for (TimePoint deadline = no_deadline;; std::this_thread::sleep_for(poll_interval)) {
    const uint64_t count = count_remaining();
    if (count < lowest_count) deadline = read_monotonic_clock() + progress_timeout;
    lowest_count = std::min(lowest_count, count);
    if (count == 0 || read_monotonic_clock() >= deadline) return count;
  }
}

void check_free_slots(const Members& members, const Statuses& statuses, const std::set<std::string>& drain_keys,
                      ServerId drained_id) {
  uint64_t slot_count = 0;
  uint64_t pending_move_count = 0;
  size_t ready_count = 0;
  for (const auto& [server_id, status] : statuses) {
    if (server_id == drained_id) continue;
    if (status.is_draining() || drain_keys.contains(make_drain_key(server_id))) {
      pending_move_count += status.bundle_count();
    } else if (status.is_ready()) {
      ++ready_count;
      if (members.at(server_id).seed_bid() != "forward-only")
        slot_count += status.max_bundles() - std::min(status.max_bundles(), status.bundle_count());
    }
  }
  slot_count -= std::min(slot_count, pending_move_count);
  const uint32_t bundle_count = statuses.at(drained_id).bundle_count();
  if (ready_count > 0 && slot_count >= bundle_count) return;
  throw std::runtime_error(
      fmt::format("{} owns {} bundles, and the {} other ready servers have {} free slots; --force drains it anyway",
                  members.at(drained_id).name(), bundle_count, ready_count, slot_count));
}

void wait_until_drained(const Context& context, ServerId server_id, const ledger::MemberRecord& member) {
  const uint64_t remaining_count = wait_for_moves([&]() -> uint64_t {
    std::vector<std::string> warnings;
    const Statuses statuses = query_servers(context, {{server_id, member}}, warnings);
    if (statuses.empty()) throw std::runtime_error(warnings.front() + "; it stays drained");
    const management::ServerStatus& status = statuses.at(server_id);
    return std::max<uint64_t>(status.bundle_count(), status.is_draining() ? 0 : 1);
  });
  if (remaining_count == 0) return;
  throw std::runtime_error(fmt::format("{} still owns {} bundles and has moved none for {} s; it keeps trying",
                                       member.name(), remaining_count, to_seconds(progress_timeout)));
}

uint64_t count_completed_moves(const Statuses& statuses) {
  uint64_t count = 0;
  for (const auto& [server_id, status] : statuses) {
    if (const auto entry = status.counters().find("moves_completed"); entry != status.counters().end()) {
      count += entry->second;
    }
  }
  return count;
}

void apply_rebalance(Context& context, const ledger::RebalanceRecord& record, uint64_t move_count,
                     const Members& members, const Statuses& initial_statuses) {
  const uint64_t final_count = count_completed_moves(initial_statuses) + move_count;
  set_rebalance(context.ledger, record);
  const uint64_t remaining_count = wait_for_moves([&] {
    std::vector<std::string> warnings;
    return final_count - std::min(final_count, count_completed_moves(query_servers(context, members, warnings)));
  });
  set_rebalance(context.ledger, std::nullopt);
  if (remaining_count == 0) return;
  throw std::runtime_error(
      fmt::format("the rebalance stopped after {} s without a move, with up to {} of {} moves left",
                  to_seconds(progress_timeout), std::min(remaining_count, move_count), move_count));
}

// A separation in progress would make the plan of a rebalance obsolete.
void wait_for_separations(const Context& context, const Members& members) {
  wait_for_moves([&] {
    std::vector<std::string> warnings;
    uint64_t count = 0;
    for (const auto& [server_id, status] : query_servers(context, members, warnings))
      count += status.is_moving_bundles() ? status.colocated_bundle_count() : 0;
    return count;
  });
}

}  // namespace

Report run_drain(Context& context, const std::string& name, DrainOptions options) {
  if (auto report = drain_gateway(context, name, options)) return std::move(*report);
  const Members members = context.ledger.list_members();
  const ServerId server_id = find_server(members, name);
  Report report;
  bool is_running = false;
  bool is_unconfirmed = false;
  commit_drain(context.ledger, make_drain_key(server_id), [&] {
    report.warnings.clear();
    const Statuses statuses = query_servers(context, members, report.warnings);
    is_running = statuses.contains(server_id);
    is_unconfirmed = !is_running && !members.at(server_id).is_evicted();
    if (is_unconfirmed && !options.is_forced) {
      throw std::runtime_error(
          fmt::format("{} is a member and does not answer, so it may own bundles; --force drains it anyway", name));
    }
    if (is_running && !options.is_forced)
      check_free_slots(members, statuses, list_drain_keys(context.ledger), server_id);
  });
  if (is_running && options.should_wait) wait_until_drained(context, server_id, members.at(server_id));
  const char* state = is_unconfirmed || (is_running && !options.should_wait) ? "draining" : "drained";
  report.json = {{"name", name}, {"state", state}};
  report.text = fmt::format("{} is {}\n", name, state);
  return report;
}

Report run_undrain(Context& context, const std::string& name) {
  if (auto report = undrain_gateway(context, name)) return std::move(*report);
  set_server_drained(context.ledger, find_server(context.ledger.list_members(), name), false);
  return {{{"name", name}, {"state", "undrained"}}, fmt::format("{} is no longer drained\n", name)};
}

Report run_rebalance(Context& context, bool is_dry_run) {
  if (!is_dry_run) wait_for_separations(context, context.ledger.list_members());
  const GroupView group(context.ledger);
  const Members& members = group.members;
  Report report;
  const Statuses statuses = query_servers(context, members, report.warnings);
  std::vector<ServerLoad> loads;
  size_t absent_bidder_count = 0;
  for (const auto& [server_id, member] : members) {
    const auto entry = statuses.find(server_id);
    if (entry == statuses.end() || !entry->second.is_ready()) {
      if (member.seed_bid() != "forward-only") ++absent_bidder_count;
      continue;
    }
    loads.push_back({server_id, member});
    for (const auto& [shard_id, count] : entry->second.bundle_counts_by_shard())
      loads.back().bundle_counts[static_cast<ShardId>(shard_id)] = count;
    // A reload does not change the member record.
    loads.back().member.set_max_bundles(entry->second.max_bundles());
    loads.back().member.set_seed_bid(entry->second.seed_bid());
  }
  const ledger::RebalanceRecord record =
      plan_rebalance(loads, locate_shards(group.shards, group.gateways), absent_bidder_count);
  Json rows = Json::array();
  uint64_t move_count = 0;
  for (const ledger::RebalanceRecord::Transfer& transfer : record.transfers()) {
    rows.push_back({{"from", members.at(static_cast<ServerId>(transfer.source_id())).name()},
                    {"to", members.at(static_cast<ServerId>(transfer.destination_id())).name()},
                    {"bundles", transfer.bundle_count()}});
    move_count += transfer.bundle_count();
  }
  if (!is_dry_run && move_count > 0) apply_rebalance(context, record, move_count, members, statuses);
  report.json = {{"transfers", rows}, {"move_count", move_count}};
  if (move_count > 0) report.text = format_table(rows, {"from", "to", "bundles"});
  report.text += fmt::format("{} {} bundles\n", is_dry_run ? "would move" : "moved", move_count);
  return report;
}

}  // namespace stackbond::ctl

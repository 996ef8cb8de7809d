#include "ctl/cli/ledger_commands.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <thread>

#include "ledger/restore_keys.h"
#include "monitoring/management_client.h"
#include "provisioning/address_allocator.h"
#include "restore/backup_path.h"
#include "restore/cluster_creation.h"
#include "restore/ledger_identity.h"
#include "restore/ledger_restore.h"
#include "supervisor/member_client.h"

namespace stackbond::ctl {
namespace {

template <typename Address>
std::set<Address> parse_addresses(const std::vector<std::string>& texts, const char* expected_form) {
  std::set<Address> addresses;
  for (const std::string& text : texts) {
    const std::optional<Address> address = Address::parse(text);
    if (!address)
      throw std::invalid_argument(
          fmt::format(R"(invalid address "{}": expected {})", absl::CHexEscape(text), expected_form));
    addresses.insert(*address);
  }
  return addresses;
}

SurveyOptions make_survey_options(const GroupAccess& access, const RestoreArguments& arguments) {
  const auto stopped_hosts = parse_addresses<IpAddress>(arguments.stopped_hosts, "an IP address");
  const auto connect = [&access, stopped_hosts](const SocketAddress& address) {
    // A process that should run gets the longer timeout, because its silence ends the restore.
    const Duration timeout = stopped_hosts.contains(address.address) ? access.query_timeout : access.ledger_timeout;
    const auto connection = std::make_shared<ManagementConnection>(address, access.config.group_key, timeout);
    return [connection](const management::Request& request) { return connection->send_request(request); };
  };
  return {parse_addresses<SocketAddress>(arguments.extra_addresses, "IP_ADDRESS:PORT"), stopped_hosts, connect};
}

Json describe_etcd_status(const etcd_cluster::StatusResponse& status) {
  const bool is_leader = status.leader_id() == status.header().member_id();
  const char* role = status.leader_id() == 0 ? "no_leader"
                     : status.is_learner()   ? "learner"
                     : is_leader             ? "leader"
                                             : "follower";
  return {{"role", role},
          {"version", status.version()},
          {"raft_index", status.raft_index()},
          {"database_mib", static_cast<double>(status.database_size()) / (1 << 20)}};
}

// Such a member counts toward the quorum.
void warn_of_unlisted_members(supervisor::MemberClient& client, const std::string& voter_endpoint,
                              const EtcdOptions& options, Report& report) {
  try {
    for (const std::string& endpoint : client.list_member_endpoints(voter_endpoint)) {
      if (std::ranges::count(options.endpoints, endpoint) > 0) continue;
      report.warnings.push_back(fmt::format(
          "{} is a member, but is not in ledger.endpoints: install the current files, or run `ledger remove-member`",
          endpoint));
    }
  } catch (const std::runtime_error& error) {
    report.warnings.emplace_back(error.what());
  }
}

// The member that has just stopped may have been the leader. After `timeout`, the next request reports the cause.
void wait_for_leader(supervisor::MemberClient& client, Duration timeout) {
  for (const TimePoint deadline = read_monotonic_clock() + timeout;
       !client.has_quorum() && read_monotonic_clock() < deadline;)
    std::this_thread::sleep_for(50ms);
}

void write_ledger_id(const EtcdOptions& options, Duration timeout) {
  EtcdStore store(options);
  LedgerClient(store, timeout)
      .commit_transactions({make_replacement({std::string(ledger_id_key)}, create_ledger_id(read_wall_clock()))});
}

}  // namespace

Report run_ledger_bootstrap(const GroupAccess& access) {
  ClusterCreation creation(access.config.ledger, access.ledger_timeout);
  if (creation.has_cluster(supervisor::OPEN)) {
    creation.wait_for_quorum();
  } else {
    if (creation.has_cluster(supervisor::RESTORING)) throw std::runtime_error("a restore was interrupted: repeat it");
    if (creation.has_waiting_client()) {
      throw std::runtime_error(
          "running servers or gateways have used an earlier ledger, whose addresses an empty one would bind again: run "
          "`ledger restore`, or stop them to start a new group");
    }
    creation.stage_cluster(supervisor::BOOTSTRAPPING);
    write_ledger_id(creation.get_staging_options(), access.ledger_timeout);
    creation.open_cluster();
  }
  return run_ledger_status(access);
}

Report run_ledger_status(const GroupAccess& access) {
  supervisor::MemberClient client(access.config.ledger);
  const auto supervisors = client.call_supervisors({}, access.query_timeout);
  const auto etcd_statuses = client.query_etcd_statuses(access.query_timeout);
  Report report;
  Json rows = Json::array();
  for (const std::string& endpoint : access.config.ledger.endpoints) {
    const auto entry = supervisors.find(endpoint);
    const auto status = etcd_statuses.find(endpoint);
    const std::string state = entry != supervisors.end()      ? entry->second.state()
                              : status != etcd_statuses.end() ? "unsupervised"
                                                              : "unreachable";
    Json& row = rows.emplace_back(Json{{"endpoint", endpoint}, {"state", state}});
    if (entry != supervisors.end() && !entry->second.warning().empty())
      report.warnings.push_back(fmt::format("{}: {}", endpoint, entry->second.warning()));
    if (status == etcd_statuses.end()) {
      report.warnings.push_back(
          state == "empty" ? endpoint + " has no data: run `ledger bootstrap` for a new group, or `ledger restore`"
                           : "etcd at " + client.describe_failure(endpoint, supervisor::Port::client));
      continue;
    }
    row.update(describe_etcd_status(status->second));
    for (const std::string& error : status->second.errors())
      report.warnings.push_back(fmt::format("{}: {}", endpoint, error));
  }
  report.json = {{"members", rows}};
  const auto voter = std::ranges::find_if(supervisors, [&](const auto& entry) {
    return entry.second.state() == "voter" && etcd_statuses.contains(entry.first);
  });
  if (voter != supervisors.end()) warn_of_unlisted_members(client, voter->first, access.config.ledger, report);
  report.text = format_table(rows, {"endpoint", "state", "role", "version", "raft_index", "database_mib"});
  return report;
}

Report run_ledger_backup(const GroupAccess& access, std::filesystem::path path, bool is_monthly) {
  if (is_monthly) {
    EtcdStore store(access.config.ledger);
    LedgerClient client(store, access.ledger_timeout);
    path = choose_monthly_backup_path(path, client);
  }
  BackupResult result = back_up_ledger(access.config.ledger, access.ledger_timeout, path);
  return {{{"path", path.string()}, {"key_count", result.key_count}},
          fmt::format("wrote {} keys to {}\n", result.key_count, path.string()),
          std::move(result.warnings)};
}

Report run_ledger_restore(const GroupAccess& access, const RestoreArguments& arguments) {
  const RestoreResult result = restore_ledger(access.config.ledger, access.ledger_timeout, arguments.path,
                                              make_survey_options(access, arguments));
  const backup::RestoreReport& summary = result.report;
  const std::string backup_time = format_wall_time(result.backup_time);
  Report report{{{"subscriber_count", summary.subscriber_count()},
                 {"recovered_count", summary.recovered_count()},
                 {"resumed_key_count", result.resumed_key_count},
                 {"is_complete", summary.is_complete() && !summary.lacks_history()},
                 {"missing_interval", nullptr}},
                fmt::format("restored {} subscribers: the backup of {}, and {} newer ones from the running hosts\n",
                            summary.subscriber_count(), backup_time, summary.recovered_count()),
                {summary.warnings().begin(), summary.warnings().end()}};
  if (summary.is_complete() && !summary.lacks_history()) return report;
  const std::string restore_time = format_wall_time(result.restore_time);
  report.json["missing_interval"] = {{"start", backup_time}, {"end", restore_time}};
  if (!summary.is_complete()) {
    report.warnings.push_back(fmt::format(
        "not every server and gateway took part with its memory, so changes and usage from {} to {} may be missing",
        backup_time, restore_time));
  }
  if (summary.lacks_history()) {
    report.warnings.push_back(
        fmt::format("no ledger member had the latest data, so the audit log, the address history, the sites' outages, "
                    "the usage snapshots and the idempotency keys from {} to {} may be missing",
                    backup_time, restore_time));
  }
  return report;
}

Report run_ledger_confirm_restore(LedgerClient& client) {
  const bool is_released = release_withheld_addresses(client);
  return {{{"released", is_released}}, is_released ? "released the withheld addresses\n" : "no address is withheld\n"};
}

Report run_ledger_remove_member(const GroupAccess& access, const std::string& endpoint) {
  if (std::ranges::count(access.config.ledger.endpoints, endpoint) > 0) {
    throw std::invalid_argument(fmt::format("{} is still in ledger.endpoints of the configuration", endpoint));
  }
  supervisor::MemberClient client(access.config.ledger);
  wait_for_leader(client, access.ledger_timeout);
  // A learner that has failed may have left etcd, and could still join again.
  if (!client.has_member(endpoint) && client.read_admission(endpoint).empty())
    throw std::runtime_error(fmt::format("the ledger has no member at {}", endpoint));
  client.write_admission(endpoint, supervisor::removed_value);
  client.remove_member(endpoint);
  return {{{"removed", endpoint}}, fmt::format("removed {}\n", endpoint)};
}

Report run_ledger_add_member(const GroupAccess& access, const std::string& endpoint) {
  if (std::ranges::count(access.config.ledger.endpoints, endpoint) == 0) {
    throw std::invalid_argument(fmt::format("{} is not in ledger.endpoints of the configuration", endpoint));
  }
  supervisor::MemberClient client(access.config.ledger);
  wait_for_leader(client, access.ledger_timeout);
  client.write_admission(endpoint, supervisor::admitted_value);
  return {{{"admitted", endpoint}}, fmt::format("{} joins when its stackbond-ledger runs\n", endpoint)};
}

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

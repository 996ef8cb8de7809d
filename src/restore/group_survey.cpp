#include "restore/group_survey.h"

#include <fmt/ranges.h>

#include <span>

#include "ledger/keys.h"
#include "provisioning/ledger_client.h"
#include "restore/lineage.h"

namespace stackbond {
namespace {

// Adds to a server's `records` the accounts of the bundles that it owns.
void read_owner_accounts(const std::function<management::Response(const management::Request&)>& send_request,
                         std::span<management::CachedRecord> records) {
  if (records.empty()) return;
  std::map<uint32_t, management::CachedRecord*> records_by_id;
  management::Request request;
  for (management::CachedRecord& cached : records) {
    if (records_by_id.emplace(cached.bundle_id(), &cached).second) request.add_bundle_ids(cached.bundle_id());
  }
  const management::Response response = send_request(request);
  for (const management::OwnedBundle& bundle : response.owned_bundles()) {
    const auto entry = records_by_id.find(bundle.bundle_id());
    if (entry == records_by_id.end()) continue;
    management::CachedRecord& cached = *entry->second;
    cached.set_account(bundle.account());
    cached.set_shard_id(
        parse_ledger_record<ledger::BundleRecord>({make_bundle_key(BundleId{cached.bundle_id()}), cached.record()})
            .gateway_id());
  }
}

void assign_generation(const management::CachedSettings& settings, std::span<management::CachedRecord> records) {
  if (!settings.has_lineage()) return;
  const uint64_t generation = parse_lineage(settings.lineage()).generation();
  for (management::CachedRecord& cached : records) cached.set_generation(generation);
}

class Survey {
 public:
  Survey(const SurveyOptions& options, uint32_t first_bundle_id)
      : options_(options), first_bundle_id_(first_bundle_id) {
    for (const SocketAddress& address : options.extra_addresses) add_address(address.to_string(), true);
  }

  // A process that is not `is_required` may have been decommissioned, so its silence need not be an error.
  void add_address(const std::string& text, bool is_required) {
    const std::optional<SocketAddress> address = SocketAddress::parse(text);
    if (!address) return;
    const auto [entry, is_new] = processes_.try_emplace(*address);
    entry->second.is_required |= is_required;
    if (is_new) pending_addresses_.push_back(*address);
  }

  // Ignores a `key` of anything but a server or a gateway.
  void add_process_record(const std::string& key, const std::string& value) {
    if (key.starts_with(member_prefix)) {
      const auto member = parse_ledger_record<ledger::MemberRecord>({key, value});
      add_address(member.control_address(), !member.is_evicted());
    } else if (key.starts_with(gateway_prefix)) {
      add_address(parse_ledger_record<ledger::GatewayRecord>({key, value}).trunk_address(), true);
    }
  }

  GroupKnowledge query_processes() {
    while (!pending_addresses_.empty()) {
      const SocketAddress address = pending_addresses_.back();
      pending_addresses_.pop_back();
      try {
        read_records(address);
      } catch (const std::runtime_error& error) {
        processes_[address].error = error.what();
      }
    }
    check_silent_processes();
    return std::move(knowledge_);
  }

 private:
  struct Process {
    bool is_required = false;
    std::string error;
  };

  void read_records(const SocketAddress& address) {
    const auto send_request = options_.connect(address);
    management::Request request;
    request.mutable_record_request()->set_first_bundle_id(first_bundle_id_);
    do {
      const management::Response response = send_request(request);
      if (!response.has_record_page() && (response.has_server() || response.gateway().bundle_count() > 0)) {
        throw std::runtime_error(address.to_string() + ": its version exports no records");
      }
      const management::RecordPage& page = response.record_page();
      has_empty_server_ |= response.has_server() && page.peer_addresses().empty();
      if (response.has_gateway()) knowledge_.gateway_addresses.insert(address);
      record_shards(address, response.gateway());
      if (response.has_server()) knowledge_.server_addresses.insert(address);
      if (page.has_settings() && page.next_bundle_id() == 0) knowledge_.settings.push_back(page.settings());
      const auto first_record =
          knowledge_.records.insert(knowledge_.records.end(), page.records().begin(), page.records().end());
      assign_generation(page.settings(), {first_record, knowledge_.records.end()});
      if (response.has_server()) read_owner_accounts(send_request, {first_record, knowledge_.records.end()});
      if (options_.follows_peers) add_peers(page);
      request.mutable_record_request()->set_first_bundle_id(page.next_bundle_id());
    } while (request.record_request().first_bundle_id() != 0);
  }

  void add_peers(const management::RecordPage& page) {
    has_member_list_ |= !page.peer_addresses().empty() || !page.settings().process_records().empty();
    for (const std::string& peer_address : page.peer_addresses()) add_address(peer_address, true);
    for (const auto& [key, value] : page.settings().process_records()) add_process_record(key, value);
  }

  void record_shards(const SocketAddress& address, const management::GatewayStatus& gateway) {
    const auto& threads = gateway.thread_addresses();
    for (const auto& [index, thread_address] : threads) {
      if (index != 0) thread_addresses_.insert(thread_address);
    }
    for (const management::ShardStatus& status : gateway.shards()) {
      ledger::ShardRecord& shard = knowledge_.shards[static_cast<ShardId>(status.shard_id())];
      shard.set_holder_id(gateway.gateway_id());
      // A gateway of release 0.2.0 reports no threads.
      const auto thread = threads.find(status.shard_id() % std::max<uint32_t>(threads.size(), 1));
      shard.set_trunk_address(thread != threads.end() ? thread->second : address.to_string());
      shard.set_is_takeover_allowed(status.is_takeover_allowed());
      // Without witnesses, which a gateway of 15c68c6 does not report, no other gateway can end the holder's lease.
      *shard.mutable_witness_ids() = status.witness_ids();
      shard.clear_earlier_leases();
      // A successor waits for the standby's vote too. A named standby would delay the holder's own restart.
      ledger::ShardLease& lease = *shard.add_earlier_leases();
      lease.set_holder_id(gateway.gateway_id());
      lease.set_standby_id(status.standby_id());
      *lease.mutable_witness_ids() = status.witness_ids();
    }
  }

  void check_silent_processes() {
    std::vector<std::string> errors;
    knowledge_.is_complete = !knowledge_.records.empty() && !knowledge_.server_addresses.empty() && !has_empty_server_;
    knowledge_.are_all_servers_stopped = knowledge_.server_addresses.empty();
    for (const auto& [address, process] : processes_) {
      if (process.error.empty()) continue;
      const bool is_stopped = options_.stopped_hosts.contains(address.address);
      if (is_stopped) knowledge_.stopped_addresses.insert(address);
      knowledge_.are_all_servers_stopped &= is_stopped;
      // Without a newer list of the members, one that is evicted in the backup may have returned.
      if ((!process.is_required && has_member_list_) || thread_addresses_.contains(address.to_string())) continue;
      knowledge_.is_complete = false;
      if (!is_stopped) errors.push_back(process.error);
    }
    if (errors.empty()) return;
    throw std::runtime_error(
        fmt::format("these servers or gateways may use epochs and addresses that the backup lacks:\n  {}\nMake them "
                    "reachable, or stop them and name each IP address with --stopped",
                    fmt::join(errors, "\n  ")));
  }

  const SurveyOptions& options_;
  uint32_t first_bundle_id_;
  std::map<SocketAddress, Process> processes_;
  std::vector<SocketAddress> pending_addresses_;
  // The further threads of the gateways that have answered. Servers name them as peers, but they take no query.
  std::set<std::string> thread_addresses_;
  GroupKnowledge knowledge_;
  bool has_empty_server_ = false;
  bool has_member_list_ = false;
};

GroupKnowledge run_survey(const LedgerContents& backup, const SurveyOptions& options, uint32_t first_bundle_id) {
  Survey survey(options, first_bundle_id);
  for (const auto& [key, value] : backup) survey.add_process_record(key, value);
  return survey.query_processes();
}

}  // namespace

GroupKnowledge survey_group(const LedgerContents& backup, const SurveyOptions& options) {
  return run_survey(backup, options, 0);
}

void check_group_reachable(const LedgerContents& backup, const SurveyOptions& options) {
  run_survey(backup, options, UINT32_MAX);
}

}  // namespace stackbond

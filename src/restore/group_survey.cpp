#include "restore/group_survey.h"

#include <fmt/ranges.h>

#include "ledger/keys.h"
#include "provisioning/ledger_client.h"
#include "restore/ledger_identity.h"

namespace stackbond {
namespace {

using RequestSender = std::function<management::Response(const management::Request&)>;

// Adds to a server's `records` the accounts of the bundles that it owns.
void read_owner_accounts(const RequestSender& send_request,
                         google::protobuf::RepeatedPtrField<management::CachedRecord>& records) {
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

void read_pages(const RequestSender& send_request, uint32_t first_bundle_id,
                const std::function<void(management::Response&)>& handle_page) {
  management::Request request;
  do {
    request.mutable_record_request()->set_first_bundle_id(first_bundle_id);
    management::Response response = send_request(request);
    first_bundle_id = response.record_page().next_bundle_id();
    handle_page(response);
    request.mutable_record_request()->set_omits_settings(true);
  } while (first_bundle_id != 0);
}

class Survey {
 public:
  // Reads the records from `first_bundle_id` on.
  Survey(const SurveyOptions& options, uint32_t first_bundle_id, CopySet& copies)
      : options_(options), first_bundle_id_(first_bundle_id), copies_(copies) {
    for (const SocketAddress& address : options.extra_addresses) add_address(address.to_string(), true);
    for (const GroupCopy& copy : copies.groups) add_processes(copy);
  }

  GroupState query_processes() {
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
    return std::move(state_);
  }

 private:
  struct Process {
    bool is_required = false;
    std::string error;
  };

  // A process that is not `is_required` may have been decommissioned, so its silence need not be an error.
  void add_address(const std::string& text, bool is_required) {
    const std::optional<SocketAddress> address = SocketAddress::parse(text);
    if (!address) return;
    const auto [entry, is_new] = processes_.try_emplace(*address);
    entry->second.is_required |= is_required;
    if (is_new) pending_addresses_.push_back(*address);
  }

  void add_processes(const GroupCopy& copy) {
    for (const auto& [key, entry] : copy.entries) {
      if (key.starts_with(member_prefix)) {
        const auto member = parse_ledger_record<ledger::MemberRecord>(entry);
        add_address(member.control_address(), !member.is_evicted());
      } else if (key.starts_with(gateway_prefix)) {
        add_address(parse_ledger_record<ledger::GatewayRecord>(entry).trunk_address(), true);
      }
    }
  }

  void read_records(const SocketAddress& address) {
    const RequestSender send_request = options_.connect(address);
    std::optional<uint64_t> generation;
    read_pages(send_request, first_bundle_id_, [&](management::Response& response) {
      if (!generation) generation = record_process(address, response);
      auto& records = *response.mutable_record_page()->mutable_records();
      if (response.has_server()) read_owner_accounts(send_request, records);
      has_records_ |= !records.empty();
      for (const management::CachedRecord& cached : records) copies_.add_cached_record(cached, *generation);
    });
  }

  // Returns the generation of the ledger that the process has read.
  uint64_t record_process(const SocketAddress& address, const management::Response& response) {
    const management::RecordPage& page = response.record_page();
    has_empty_server_ |= response.has_server() && page.peer_addresses().empty();
    if (response.has_gateway()) state_.gateway_addresses.insert(address);
    if (response.has_server()) state_.server_addresses.insert(address);
    record_shards(address, response.gateway());
    for (const std::string& peer_address : page.peer_addresses()) add_address(peer_address, true);
    if (!page.has_settings()) return 0;
    has_member_list_ = true;
    GroupCopy& copy = copies_.groups.emplace_back(make_group_copy(page.settings()));
    copy.name = "the process at " + address.to_string();
    check_process_ledger(copies_.groups.front(), copy);
    add_processes(copy);
    return copy.generation;
  }

  void record_shards(const SocketAddress& address, const management::GatewayStatus& gateway) {
    const auto& threads = gateway.thread_addresses();
    for (const auto& [index, thread_address] : threads) {
      if (index != 0) thread_addresses_.insert(thread_address);
    }
    for (const management::ShardStatus& status : gateway.shards()) {
      ledger::ShardRecord& shard = state_.shards[static_cast<ShardId>(status.shard_id())];
      // A holder that is cut off has not seen its replacement.
      if (status.takeover_number() < shard.takeover_number()) continue;
      shard.set_holder_id(gateway.gateway_id());
      shard.set_restored_tenure(status.has_lease() ? status.tenure() : 0);
      const auto thread = threads.find(status.shard_id() % std::max<uint32_t>(threads.size(), 1));
      shard.set_trunk_address(thread != threads.end() ? thread->second : address.to_string());
      shard.set_takeover_number(status.takeover_number());
      shard.set_is_takeover_allowed(status.is_takeover_allowed());
      *shard.mutable_witness_ids() = status.witness_ids();
      shard.set_lease_fallback(static_cast<ledger::LeaseFallback>(status.lease_fallback()));
    }
  }

  void check_silent_processes() {
    std::vector<std::string> errors;
    state_.is_complete = has_records_ && !state_.server_addresses.empty() && !has_empty_server_;
    state_.are_all_servers_stopped = state_.server_addresses.empty();
    for (const auto& [address, process] : processes_) {
      if (process.error.empty()) continue;
      const bool is_stopped = options_.stopped_hosts.contains(address.address);
      if (is_stopped) state_.stopped_addresses.insert(address);
      state_.are_all_servers_stopped &= is_stopped;
      // Without a newer list of the members, one that is evicted in the backup may have returned.
      if ((!process.is_required && has_member_list_) || thread_addresses_.contains(address.to_string())) continue;
      state_.is_complete = false;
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
  CopySet& copies_;
  std::map<SocketAddress, Process> processes_;
  std::vector<SocketAddress> pending_addresses_;
  // The further threads of the gateways that have answered. Servers name them as peers, but they take no query.
  std::set<std::string> thread_addresses_;
  GroupState state_;
  bool has_records_ = false;
  bool has_empty_server_ = false;
  bool has_member_list_ = false;
};

}  // namespace

GroupState survey_group(const SurveyOptions& options, CopySet& copies) {
  return Survey(options, 0, copies).query_processes();
}

std::vector<GroupCopy> check_group_reachable(const std::vector<GroupCopy>& copies, const SurveyOptions& options) {
  CopySet all_copies{.groups = copies};
  Survey(options, UINT32_MAX, all_copies).query_processes();
  return std::move(all_copies.groups);
}

void survey_accounts(const std::set<SocketAddress>& addresses, const SurveyOptions& options, AccountMerge& accounts) {
  for (const SocketAddress& address : addresses) {
    try {
      read_pages(options.connect(address), 0, [&](const management::Response& response) {
        for (const management::CachedRecord& cached : response.record_page().records())
          accounts.add_cached_account(cached);
      });
    } catch (const std::runtime_error&) {
      // The survey has its earlier counters. If it still runs, it stores the later ones itself.
      continue;
    }
  }
}

}  // namespace stackbond

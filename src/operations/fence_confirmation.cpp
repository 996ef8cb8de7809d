#include "operations/fence_confirmation.h"

#include <fmt/ranges.h>

#include <thread>

#include "ledger/keys.h"
#include "operations/subscriber_usage.h"
#include "wire/secure_stream.h"

namespace stackbond::ctl {
namespace {

// A server's limit.
constexpr int max_request_bundle_count = 500;
constexpr size_t max_request_size = max_stream_message_size / 2;
constexpr Duration retry_interval = 100ms;

Exchange make_fence_exchange(LedgerClient& client, const BundleRecords& records) {
  std::vector<std::string> keys;
  for (const auto& [id, record] : records) keys.push_back(make_bundle_key(id));
  const std::vector<KeyValue> entries = client.read_keys(keys);
  auto entry = entries.begin();
  std::vector<management::Request> requests;
  size_t request_size = 0;
  for (const auto& [id, record] : records) {
    if (requests.empty() || requests.back().bundle_ids_size() == max_request_bundle_count ||
        request_size > max_request_size) {
      requests.emplace_back();
      request_size = 0;
    }
    requests.back().add_bundle_ids(to_underlying(id));
    management::Fence& fence = *requests.back().add_fences();
    fence.set_bundle_id(to_underlying(id));
    fence.set_epoch(record.epoch());
    fence.set_ipv4_address(record.ipv4_address());
    fence.set_ipv6_prefix(record.ipv6_prefix());
    fence.set_record(entry->value);
    fence.set_revision(entry->revision);
    request_size += fence.ByteSizeLong();
    ++entry;
  }
  return [requests = std::move(requests)](ManagementConnection& connection) {
    management::Response response;
    for (const management::Request& request : requests) response.MergeFrom(connection.send_request(request));
    return response;
  };
}

// Removes from `records` those whose holder has confirmed the fence.
void confirm_at_gateways(Context& context, const GroupView& group, BundleRecords& records,
                         std::vector<std::string>& causes) {
  std::map<std::pair<std::string, std::string>, BundleRecords> records_by_gateway;
  for (const auto& [id, record] : records) {
    if (const auto gateway = group.find_gateway_target(record))
      records_by_gateway[{gateway->name, gateway->address}][id] = record;
  }
  for (const auto& [gateway, held_records] : records_by_gateway) {
    const OptionalResponse response = run_exchanges(context, {{gateway.first, gateway.second}},
                                                    make_fence_exchange(context.ledger, held_records), causes)
                                          .front();
    if (!response) continue;
    for (const management::BundleCounters& counters : response->bundle_counters()) {
      const auto entry = held_records.find(BundleId{counters.bundle_id()});
      if (entry != held_records.end() && counters.epoch() >= entry->second.epoch()) records.erase(entry->first);
    }
    if (std::ranges::any_of(held_records, [&](const auto& entry) { return records.contains(entry.first); }))
      causes.push_back(gateway.first + " has not applied the change");
  }
}

// Removes from `records` those of which no server can have an earlier epoch. Any server may, because the gateway's
// fence is all that stops an owner that was replaced. An evicted server may still run.
void confirm_at_servers(Context& context, const GroupView& group, BundleRecords& records,
                        std::vector<std::string>& causes) {
  std::vector<QueryTarget> targets;
  for (const auto& [id, member] : group.members) {
    if (!member.has_left()) targets.push_back({member.name(), member.control_address()});
  }
  const std::vector<OptionalResponse> responses =
      run_exchanges(context, targets, make_fence_exchange(context.ledger, records), causes);
  std::set<BundleId> held_ids;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (!responses[index]) return;
    std::set<BundleId> ids;
    for (const uint32_t id : responses[index]->awarded_bundle_ids()) ids.insert(BundleId{id});
    for (const management::OwnedBundle& bundle : responses[index]->owned_bundles()) {
      const auto entry = records.find(BundleId{bundle.bundle_id()});
      if (entry != records.end() && bundle.epoch() < entry->second.epoch()) ids.insert(entry->first);
    }
    if (!ids.empty()) causes.push_back(targets[index].name + " has not applied the change");
    held_ids.merge(ids);
  }
  std::erase_if(records, [&](const auto& entry) {
    const ServerId owner_id(static_cast<ServerId>(entry.second.fenced_owner_id()));
    if (group.members.contains(owner_id)) return !held_ids.contains(entry.first);
    causes.push_back(fmt::format("the ledger has no address of server {}", to_underlying(owner_id)));
    return false;
  });
}

}  // namespace

std::string confirm_fences(Context& context, const std::vector<Subscriber>& subscribers, Duration timeout) {
  BundleRecords records;
  for (const auto& [id, record] : subscribers) {
    if (record.owner_id() == 0 && record.fenced_owner_id() != 0) records[id] = record;
  }
  if (records.empty()) return "";
  for (const TimePoint deadline = read_monotonic_clock() + timeout;; std::this_thread::sleep_for(retry_interval)) {
    const GroupView group(context.ledger);
    std::vector<std::string> causes;
    confirm_at_gateways(context, group, records, causes);
    if (!records.empty()) confirm_at_servers(context, group, records, causes);
    if (records.empty()) return "";
    if (read_monotonic_clock() < deadline) continue;
    const std::string others = records.size() > 1 ? fmt::format(" and {} other subscribers", records.size() - 1) : "";
    return fmt::format("the traffic of {}{} may continue: {}", records.begin()->second.name(), others,
                       fmt::join(std::set(causes.begin(), causes.end()), "; "));
  }
}

}  // namespace stackbond::ctl

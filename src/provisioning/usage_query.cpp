#include "provisioning/usage_query.h"

#include <fmt/core.h>

#include "provisioning/saved_counters.h"

namespace stackbond {
namespace {

constexpr Duration usage_save_timeout = 5s;

struct UsageQuery {
  QueryTarget gateway;
  bool accepts_checkpoint = false;
  std::vector<BundleId> bundle_ids;
};

void run_usage_query(const QueryOptions& options, const UsageQuery& query, UsageResult& result,
                     std::vector<std::string>& errors) {
  const OptionalResponse response =
      query.accepts_checkpoint
          ? query_targets(options, {query.gateway}, query.bundle_ids, errors).front()
          : query_saved_counters(options, query.gateway, query.bundle_ids, usage_save_timeout, errors);
  if (!response) return;
  if (response->bundle_counters_size() != std::ssize(query.bundle_ids)) {
    result.lacks_counters = true;
    errors.push_back(fmt::format("{} has the counters of {} of {} subscribers", query.gateway.name,
                                 response->bundle_counters_size(), query.bundle_ids.size()));
  }
  size_t unsaved_count = 0;
  for (const management::BundleCounters& counters : response->bundle_counters()) {
    if (query.accepts_checkpoint ? counters.is_checkpoint_unknown() : !is_saved(counters)) {
      ++unsaved_count;
    } else {
      result.totals[BundleId{counters.bundle_id()}] = get_saved_usage(counters);
    }
  }
  if (unsaved_count > 0)
    errors.push_back(fmt::format("{} has not saved the counters of {} subscribers in the ledger", query.gateway.name,
                                 unsaved_count));
}

void read_unserved_usage(LedgerClient& client, const GroupRecords& group,
                         const std::map<ShardId, std::vector<BundleId>>& unserved_ids, UsageMap& totals,
                         std::vector<std::string>& errors) {
  try {
    for (const auto& [shard_id, bundle_ids] : unserved_ids) {
      auto stored_totals = group.shards.contains(shard_id) ? std::nullopt : read_lost_shard_usage(client, shard_id);
      if (!stored_totals) {
        errors.push_back(fmt::format("no gateway serves shard {}", to_underlying(shard_id)));
        continue;
      }
      for (const BundleId id : bundle_ids) totals[id] = (*stored_totals)[id];
    }
  } catch (const std::runtime_error& error) {
    errors.emplace_back(error.what());
  }
}

}  // namespace

UsageResult query_usage(LedgerClient& client, const QueryOptions& options, const GroupRecords& group,
                        const BundleRecords& records, std::vector<std::string>& errors,
                        const std::set<BundleId>& periodic_ids) {
  UsageResult result;
  std::map<std::pair<std::string, bool>, UsageQuery> queries;
  std::map<ShardId, std::vector<BundleId>> unserved_ids;
  for (const auto& [id, record] : records) {
    if (record.gateway_id() == 0 || record.epoch() == 0) {
      // The bundle has never carried a packet.
      result.totals.try_emplace(id);
    } else if (const std::optional<QueryTarget> gateway = group.find_gateway_target(record)) {
      const bool is_periodic = periodic_ids.contains(id);
      queries.try_emplace({gateway->address, is_periodic}, UsageQuery{*gateway, is_periodic})
          .first->second.bundle_ids.push_back(id);
    } else {
      unserved_ids[static_cast<ShardId>(record.gateway_id())].push_back(id);
    }
  }
  read_unserved_usage(client, group, unserved_ids, result.totals, errors);
  for (const auto& [key, query] : queries) run_usage_query(options, query, result, errors);
  return result;
}

}  // namespace stackbond

#include "operations/group_activity.h"

#include <future>
#include <mutex>

#include "ledger/keys.h"
#include "operations/process_list.h"

namespace stackbond::ctl {
namespace {

constexpr std::array rate_keys{"down_mbps", "up_mbps", "lost_pps", "dropped_pps"};

// In the order of rate_keys.
struct Rates {
  std::array<double, rate_keys.size()> values{};

  Rates& operator+=(const Rates& other) {
    std::ranges::transform(values, other.values, values.begin(), std::plus());
    return *this;
  }

  [[nodiscard]] Json to_json(bool is_known = true) const {
    Json json;
    for (size_t index = 0; index < values.size(); ++index)
      json[rate_keys[index]] = is_known ? Json(values[index]) : Json();
    return json;
  }
};

Rates compute_rates(const BundleTotals& first, const BundleTotals& second, Duration duration) {
  const auto compute_rate = [&](uint64_t BundleTotals::*counter) {
    return static_cast<double>(second.*counter - std::min(first.*counter, second.*counter)) / to_seconds(duration);
  };
  // The downstream bytes arrive in steps.
  const Duration down_duration = std::max<Duration>(duration + first.down_age - second.down_age, duration / 2);
  const double down_scale = to_seconds(duration) / to_seconds(down_duration);
  return {{8e-6 * down_scale * compute_rate(&BundleTotals::down_bytes), 8e-6 * compute_rate(&BundleTotals::up_bytes),
           compute_rate(&BundleTotals::lost_packets), compute_rate(&BundleTotals::queue_dropped_packets)}};
}

void add_rows(const management::BundleRows& rows, GroupSample& sample) {
  for (int index = 0; index < rows.bundle_ids_size(); ++index) {
    sample.bundles[BundleId{rows.bundle_ids(index)}] = {
        rows.owner_incarnations().at(index),
        rows.down_bytes().at(index),
        rows.up_bytes().at(index),
        rows.delivered_packets().at(index),
        rows.lost_packets().at(index),
        rows.queue_dropped_packets().at(index),
        index < rows.down_age_ms_size() ? rows.down_age_ms(index) * 1ms : Duration{}};
  }
}

Json list_top_bundles(std::vector<std::pair<BundleId, Rates>> bundles, size_t max_count, const std::string& sort_key) {
  const size_t key_index = std::ranges::find(rate_keys, sort_key) - rate_keys.begin();
  const auto end = bundles.begin() + static_cast<ptrdiff_t>(std::min(max_count, bundles.size()));
  std::ranges::partial_sort(
      bundles, end, {}, [&](const auto& entry) { return std::pair(-entry.second.values.at(key_index), entry.first); });
  Json rows = Json::array();
  for (auto entry = bundles.begin(); entry != end; ++entry) {
    rows.emplace_back(entry->second.to_json())["id"] = to_underlying(entry->first);
  }
  return rows;
}

}  // namespace

GroupSample take_group_sample(const Context& context, const GroupView& group) {
  GroupSample sample;
  auto servers = std::async(std::launch::async, [&] {
    std::vector<std::string> errors;
    const auto responses = query_targets(context, group.list_server_targets(), {}, errors);
    return std::pair(describe_servers(group, responses, errors), errors);
  });
  sample.time = read_monotonic_clock();
  std::mutex mutex;
  std::set<uint32_t> scanned_ids;
  const auto scan = [&](ManagementConnection& connection) {
    std::vector<management::BundleScan> pages;
    management::Response response = scan_gateway(connection, /*includes_rows=*/true,
                                                 [&](const management::BundleScan& page) { pages.push_back(page); });
    const std::lock_guard lock(mutex);
    // The record of a replaced gateway may have the same address.
    const uint32_t id = response.gateway().gateway_id();
    if (!scanned_ids.insert(id).second) return response;
    for (const management::BundleScan& page : pages) {
      add_scan_totals(page, sample.totals);
      add_rows(page.rows(), sample);
    }
    return response;
  };
  const auto responses = run_exchanges(context, group.list_gateway_targets(), scan, sample.warnings);
  sample.gateways = describe_gateways(group, responses, sample.warnings);
  for (const Json& gateway : sample.gateways) {
    for (const Json& shard_id : gateway["shards"]) sample.shard_ids.insert(shard_id.get<uint32_t>());
  }
  auto [server_rows, errors] = servers.get();
  sample.servers = std::move(server_rows);
  sample.warnings.insert(sample.warnings.begin(), errors.begin(), errors.end());
  return sample;
}

Json describe_activity(const GroupView& group, const GroupSample& first, const GroupSample& second, size_t max_count,
                       const std::string& sort_key) {
  Rates total;
  absl::flat_hash_map<uint64_t, Rates> rates_by_incarnation;
  std::vector<std::pair<BundleId, Rates>> bundles;
  for (const auto& [bundle_id, totals] : second.bundles) {
    const auto previous = first.bundles.find(bundle_id);
    if (previous == first.bundles.end()) continue;
    const Rates rates = compute_rates(previous->second, totals, second.time - first.time);
    total += rates;
    rates_by_incarnation[totals.owner_incarnation] += rates;
    if (totals.owner_incarnation != 0 || rates.values != Rates().values) bundles.emplace_back(bundle_id, rates);
  }
  const auto shard_count =
      std::ranges::count_if(second.shard_ids, [&](uint32_t id) { return first.shard_ids.contains(id); });
  Json json{{"interval_s", to_seconds(second.time - first.time)},
            {"measured_shards", shard_count},
            {"total_shards", group.shards.size()},
            {"total", total.to_json(shard_count > 0)},
            {"servers", second.servers},
            {"gateways", second.gateways},
            {"bundles", list_top_bundles(std::move(bundles), max_count, sort_key)}};
  const auto owned_count =
      std::ranges::count_if(second.bundles, [](const auto& entry) { return entry.second.owner_incarnation != 0; });
  json["total"]["bundles"] = second.shard_ids.empty() ? Json() : Json(owned_count);
  for (Json& server : json["servers"]) {
    server.update(
        rates_by_incarnation[group.members.at(server["id"].get<ServerId>()).incarnation()].to_json(shard_count > 0));
  }
  return json;
}

void add_bundle_names(LedgerClient& client, const GroupView& group, Json& rows) {
  std::vector<std::string> keys;
  for (const Json& row : rows) keys.push_back(make_bundle_key(row["id"].get<BundleId>()));
  const std::vector<KeyValue> entries = client.read_keys(keys);
  for (size_t index = 0; index < entries.size(); ++index) {
    const auto record = parse_ledger_record<ledger::BundleRecord>(entries[index]);
    const ledger::MemberRecord* owner = group.find_owner(record);
    rows[index]["name"] = record.name();
    rows[index]["owner"] = owner != nullptr ? Json(owner->name()) : Json();
  }
}

}  // namespace stackbond::ctl

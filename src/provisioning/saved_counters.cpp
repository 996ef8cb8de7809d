#include "provisioning/saved_counters.h"

#include <thread>

namespace stackbond {
namespace {

constexpr Duration save_poll_interval = 10ms;

// Clears the saved_usage of `counters` if the checkpoint in the `later` counters has their totals.
void confirm_saved_usage(const management::BundleCounters& later, management::BundleCounters& counters) {
  management::BundleCounters confirmed = counters;
  confirmed.clear_saved_usage();
  if (!later.is_checkpoint_unknown() &&
      subtract_usage(get_saved_usage(confirmed), get_saved_usage(later)).ByteSizeLong() == 0)
    counters = std::move(confirmed);
}

management::Response read_saved_counters(const QueryOptions& options, const SocketAddress& address,
                                         const std::vector<BundleId>& bundle_ids, TimePoint deadline) {
  const auto query_counters = [&](const std::vector<BundleId>& ids, bool saves_usage) {
    return query_management(address, options.group_key, ids, options.query_timeout, saves_usage);
  };
  management::Response response = query_counters(bundle_ids, /*saves_usage=*/true);
  const auto wait_for_retry = [&] {
    if (response.gateway().lacks_quorum() || read_monotonic_clock() >= deadline) return false;
    std::this_thread::sleep_for(save_poll_interval);
    return true;
  };
  while (std::ranges::any_of(response.bundle_counters(), &management::BundleCounters::is_checkpoint_unknown)) {
    if (!wait_for_retry()) return response;
    response = query_counters(bundle_ids, /*saves_usage=*/true);
  }
  while (true) {
    std::map<uint32_t, management::BundleCounters*> unsaved_counters;
    std::vector<BundleId> unsaved_ids;
    for (management::BundleCounters& counters : *response.mutable_bundle_counters()) {
      if (is_saved(counters)) continue;
      unsaved_counters[counters.bundle_id()] = &counters;
      unsaved_ids.push_back(BundleId{counters.bundle_id()});
    }
    if (unsaved_ids.empty() || !wait_for_retry()) return response;
    const management::Response later_response = query_counters(unsaved_ids, /*saves_usage=*/false);
    for (const management::BundleCounters& later : later_response.bundle_counters()) {
      confirm_saved_usage(later, *unsaved_counters.at(later.bundle_id()));
      unsaved_counters.erase(later.bundle_id());
    }
    // The gateway no longer serves the remaining bundles, so it will never confirm their counters.
    auto& rows = *response.mutable_bundle_counters();
    const auto is_unserved = [&](const auto& counters) { return unsaved_counters.contains(counters.bundle_id()); };
    rows.erase(std::remove_if(rows.begin(), rows.end(), is_unserved), rows.end());
  }
}

}  // namespace

OptionalResponse query_saved_counters(const QueryOptions& options, const QueryTarget& gateway,
                                      const std::vector<BundleId>& bundle_ids, Duration timeout,
                                      std::vector<std::string>& warnings) {
  const auto query_address = [&](const SocketAddress& address) {
    return read_saved_counters(options, address, bundle_ids, read_monotonic_clock() + timeout);
  };
  return query_concurrently({gateway}, query_address, warnings).front();
}

provisioning::UsageTotals get_saved_usage(const management::BundleCounters& counters) {
  const bool is_behind = counters.has_saved_usage();
  const management::SavedUsage& saved = counters.saved_usage();
  provisioning::UsageTotals usage;
  usage.set_down_bytes(is_behind ? saved.down_bytes() : counters.down().delivered_bytes());
  usage.set_up_bytes(is_behind ? saved.up_bytes() : counters.up().delivered_bytes());
  usage.set_down_packets(is_behind ? saved.down_packets() : counters.down().delivered_packets());
  usage.set_up_packets(is_behind ? saved.up_packets() : counters.up().delivered_packets());
  return usage;
}

}  // namespace stackbond

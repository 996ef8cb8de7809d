#include "provisioning/site_query.h"

#include <absl/container/flat_hash_map.h>

#include "ledger/quota_counts.h"

namespace stackbond {
namespace {

// A response of so many hostile statuses still fits a message.
constexpr size_t max_site_request_size = 400;

management::Response query_owned_sites(const SocketAddress& address, const QueryOptions& options,
                                       std::span<const BundleId> ids) {
  ManagementConnection connection(address, options.group_key, options.query_timeout);
  management::Response merged;
  for (size_t start = 0; start < ids.size(); start += max_site_request_size) {
    management::Request request;
    request.set_describes_only_sites(true);
    for (const BundleId id : ids.subspan(start, std::min(max_site_request_size, ids.size() - start)))
      request.add_bundle_ids(to_underlying(id));
    merged.mutable_owned_bundles()->MergeFrom(connection.send_request(request).owned_bundles());
  }
  return merged;
}

RolloutState to_rollout_state(ProfileState state) {
  constexpr std::array states{RolloutState::applied, RolloutState::pending, RolloutState::failed,
                              RolloutState::rolled_back};
  static_assert(states.size() == enumerator_count<ProfileState>);
  return states.at(to_underlying(state));
}

}  // namespace

SiteView make_site_view(const ledger::BundleRecord& record, const ProfileTable& profiles,
                        const management::OwnedBundle& bundle) {
  const management::Site& site = bundle.site();
  SiteView view{RolloutState::pending, "", bundle.agent_version(),
                site.status().empty() ? std::nullopt : parse_site_status(view_bytes(site.status())),
                site.is_restricted()};
  const auto profile = profiles.find(record.profile());
  const ProfileId expected_id = profile == profiles.end() ? ProfileId{} : profile->second.id;
  if (profile == profiles.end() && !record.profile().empty()) {
    view.error = "the profile does not exist, so the router keeps its settings";
  } else if (site.is_unmanaged()) {
    view.state = RolloutState::unsupported;
    view.error = "the agent is older than release 0.4.0";
  } else if (view.status && view.status->profile.profile_id == expected_id) {
    view.state = to_rollout_state(view.status->profile.state);
    view.error = view.status->profile.error;
  }
  if (site.is_silent()) view.state = RolloutState::offline;
  return view;
}

std::vector<SiteView> query_sites(const QueryOptions& options, const GroupRecords& group,
                                  const std::vector<Subscriber>& subscribers, std::vector<std::string>& warnings) {
  std::vector<SiteView> views(subscribers.size());
  absl::flat_hash_map<BundleId, size_t> indexes;
  std::map<std::string, std::vector<BundleId>> ids_by_address;
  std::vector<QueryTarget> targets;
  for (size_t index = 0; index < subscribers.size(); ++index) {
    const ledger::MemberRecord* const owner = group.find_owner(subscribers[index].record);
    if (owner == nullptr) continue;
    views[index].state = RolloutState::unknown;
    indexes[subscribers[index].id] = index;
    std::vector<BundleId>& ids = ids_by_address[owner->control_address()];
    if (ids.empty()) targets.push_back({owner->name(), owner->control_address()});
    ids.push_back(subscribers[index].id);
  }
  const auto query_address = [&](const SocketAddress& address) {
    return query_owned_sites(address, options, ids_by_address.at(address.to_string()));
  };
  for (const OptionalResponse& response : query_concurrently(targets, query_address, warnings)) {
    if (!response) continue;
    for (const management::OwnedBundle& bundle : response->owned_bundles()) {
      const size_t index = indexes.at(BundleId{bundle.bundle_id()});
      views[index] = make_site_view(subscribers[index].record, group.profiles, bundle);
    }
  }
  return views;
}

std::vector<ChannelUsageRow> list_channel_usage(const ledger::BundleRecord& record, const SiteView& site) {
  const std::vector<QuotaCount> saved_counts = list_quota_counts(record);
  std::vector<ChannelUsageRow> rows;
  if (!site.status) {
    for (const QuotaCount& count : saved_counts) rows.push_back({count});
    return rows;
  }
  for (const QuotaStatus& quota : site.status->quotas) {
    QuotaCount& count = rows.emplace_back(ChannelUsageRow{quota.count, quota.state}).count;
    if (const QuotaCount* const saved = find_count_of_period(saved_counts, count))
      count.used_bytes = std::max(count.used_bytes, saved->used_bytes);
  }
  return rows;
}

}  // namespace stackbond

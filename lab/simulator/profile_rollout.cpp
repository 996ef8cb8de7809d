#include "lab/simulator/profile_rollout.h"

namespace stackbond::lab {

std::vector<SiteView> query_site_views(Simulation& simulation, size_t site_count) {
  constexpr size_t max_query_size = 400;
  VirtualGroup& group = simulation.get_group();
  ProfileTable profiles;
  for (const KeyValue& entry : group.infrastructure.ledger.read_prefix(profile_prefix))
    apply_profile_entry(entry, profiles);
  std::map<uint32_t, std::vector<size_t>> indexes_by_owner;
  for (size_t index = 0; index < site_count; ++index)
    indexes_by_owner[group.read_bundle_record(index).owner_id()].push_back(index);
  indexes_by_owner.erase(0);
  std::vector<SiteView> views(site_count);
  for (const auto& [owner_id, indexes] : indexes_by_owner) {
    for (size_t start = 0; start < indexes.size(); start += max_query_size) {
      const auto response =
          simulation.query_process(get_server_host(owner_id - 1),
                                   std::span(indexes).subspan(start, std::min(max_query_size, indexes.size() - start)));
      if (!response) continue;
      for (const management::OwnedBundle& bundle : response->owned_bundles()) {
        const size_t index = bundle.bundle_id() - 1;
        views[index] = make_site_view(group.read_bundle_record(index), profiles, bundle);
      }
    }
  }
  return views;
}

}  // namespace stackbond::lab

#include "gateway/shard/shard_lease.h"

namespace stackbond {
namespace {

size_t count_responsive_ids(const GroupReach& reach, std::span<const ServerId> ids) {
  return std::ranges::count_if(ids, [&](ServerId id) { return std::ranges::binary_search(reach.responsive_ids, id); });
}

}  // namespace

Voters Voters::from_record(const ledger::ShardRecord& record) {
  Voters voters{.fallback = record.lease_fallback()};
  for (const uint32_t id : record.witness_ids()) voters.witness_ids.push_back(static_cast<ServerId>(id));
  return voters;
}

void Voters::write_to(ledger::ShardRecord& record) const {
  record.clear_witness_ids();
  for (const ServerId id : witness_ids) record.add_witness_ids(to_underlying(id));
  record.set_lease_fallback(fallback);
}

bool GroupReach::reaches_over_a_third(std::span<const ServerId> ids) const {
  return ids.empty() || 3 * count_responsive_ids(*this, ids) > ids.size();
}

bool GroupReach::reaches_quorum(std::span<const ServerId> ids) const {
  return !ids.empty() && count_responsive_ids(*this, ids) >= get_witness_quorum(ids.size());
}

Voters select_initial_voters(const GroupReach& reach) {
  const std::span<const ServerId> ids = reach.registered_ids;
  const ledger::LeaseFallback shared_fallback =
      reach.reaches_quorum(ids) ? ledger::FALLBACK_NONE : ledger::FALLBACK_LEDGER;
  return {{ids.begin(), ids.end()}, reach.gateway_count <= 1 ? ledger::FALLBACK_PROBES : shared_fallback};
}

Voters select_voters(const GroupReach& reach) {
  Voters voters = select_initial_voters(reach);
  if (voters.fallback == ledger::FALLBACK_PROBES) return voters;
  const bool is_on_serving_side =
      reach.reaches_over_a_third(reach.registered_ids) && reach.reaches_over_a_third(reach.member_ids);
  return is_on_serving_side ? voters : Voters{{}, ledger::FALLBACK_LEDGER};
}

bool can_take_over(const Voters& voters, const GroupReach& reach) {
  return voters.fallback != ledger::FALLBACK_PROBES && reach.reaches_over_a_third(voters.witness_ids) &&
         reach.reaches_over_a_third(reach.member_ids);
}

}  // namespace stackbond

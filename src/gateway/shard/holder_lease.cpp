#include "gateway/shard/holder_lease.h"

#include "gateway/shard/standby_records.h"

namespace stackbond {
namespace {

// Bounds the commits that servers cause by coming and going, while the lease does not depend on those commits.
constexpr Duration voter_settling_time = standby::lease_duration;

}  // namespace

// The voters of a proposed record count too, because that commit may have applied.
void HolderLease::update() {
  const ShardRecordCopy& record = shard_.record;
  const WitnessLinks& witnesses = shard_.context.witnesses;
  const std::tuple inputs(witnesses.get_vote_version(), record.get_revision(), record.is_committing());
  if (std::exchange(inputs_, inputs) == inputs) return;
  grants_[0] = collect_grants(record.get_record());
  grants_[1] = record.get_proposal() ? collect_grants(*record.get_proposal()) : grants_[0];
  if (grants_[0].fallback == ledger::FALLBACK_PROBES && witnesses.is_superseded(shard_.id, tenure_))
    is_superseded_ = true;
}

HolderLease::Grants HolderLease::collect_grants(const ledger::ShardRecord& record) const {
  return {find_quorum_time(record, [this](ServerId id) { return shard_.get_vote(id).grant_time; }),
          record.lease_fallback()};
}

TimePoint HolderLease::get_deadline() const {
  if (shard_.record.get_tenure() != tenure_ || shard_.context.is_stopping || is_superseded_) return distant_past;
  return std::min(get_deadline(grants_[0]), get_deadline(grants_[1]));
}

TimePoint HolderLease::get_deadline(const Grants& grants) const {
  TimePoint fallback_deadline = distant_past;
  if (grants.fallback == ledger::FALLBACK_LEDGER)
    fallback_deadline = shard_.confirmation.get_read_time() + standby::lease_duration;
  if (grants.fallback == ledger::FALLBACK_PROBES)
    fallback_deadline = std::min(shard_.context.now + standby::lease_duration, shard_.confirmation.get_deadline());
  return std::max(grants.witness_time + standby::lease_duration, fallback_deadline);
}

std::optional<Voters> HolderLease::plan_voters() {
  const ShardContext& context = shard_.context;
  const ledger::ShardRecord& record = shard_.record.get_record();
  // A restarted server responds, and grants nothing until it has read the ledger.
  std::vector<ServerId> granting_ids = context.witnesses.get_responsive_ids();
  std::erase_if(granting_ids, [this](ServerId id) { return shard_.get_vote(id).tenure != tenure_; });
  GroupReach reach = shard_.get_group_reach();
  reach.responsive_ids = granting_ids;
  const Voters selected = select_voters(reach);
  if (std::exchange(selected_voters_, selected) != selected) selection_time_ = context.now;

  Voters present = Voters::from_record(record);
  // This commit may wait for the ledger's return, so it keeps the witnesses, which may return first.
  if (present.fallback == ledger::FALLBACK_NONE && grants_[0].witness_time < context.now - timing::silence_timeout)
    return Voters{std::move(present.witness_ids), ledger::FALLBACK_LEDGER};
  if (selected == present) return record.earlier_leases().empty() ? std::nullopt : std::optional(selected);
  const bool is_urgent = present.witness_ids.empty() ||
                         (present.fallback == ledger::FALLBACK_PROBES && selected.fallback == ledger::FALLBACK_NONE);
  if (is_urgent || context.now >= selection_time_ + voter_settling_time) return selected;
  return record.earlier_leases().empty() ? std::nullopt : std::optional(present);
}

bool HolderLease::has_selected_voters() const {
  return Voters::from_record(shard_.record.get_record()) == select_voters(shard_.get_group_reach());
}

}  // namespace stackbond

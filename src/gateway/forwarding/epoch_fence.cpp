#include "gateway/forwarding/epoch_fence.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "ledger/keys.h"

namespace stackbond {

FencedBundle& EpochFence::apply_addresses(BundleId bundle_id, const ledger::BundleRecord& record) {
  FencedBundle& bundle = get_or_create_bundle(bundle_id, Epoch{record.epoch()}, get_addresses(record));
  std::string prefixes = absl::StrJoin(record.routed_prefixes(), " ");
  // The first /64 of a delegated prefix is among the addresses too.
  if (record.ipv6_prefix_length() != 0) prefixes += (prefixes.empty() ? "" : " ") + get_ipv6_prefix(record).to_string();
  set_routed_prefixes(bundle, std::move(prefixes));
  return bundle;
}

void EpochFence::apply_record(BundleId bundle_id, const ledger::BundleRecord& record, bool is_initial) {
  const Epoch epoch{record.epoch()};
  FencedBundle& bundle = apply_addresses(bundle_id, record);
  bundle.mark_changed();
  const SessionId session_id{record.session().id()};
  if (is_initial && session_id != SessionId{} && session_id != bundle.position.get_session_id()) {
    bundle.position.start_recovered_session(session_id);
  }
  const bool has_owner = record.owner_id() != 0;
  // An owner that commits a new session keeps its term until it claims the new epoch.
  if (has_owner && !is_initial && Incarnation{record.owner_incarnation()} == bundle.incarnation) return;
  if (epoch > bundle.epoch || (epoch == bundle.epoch && !has_owner)) {
    raise_epoch(bundle, epoch, has_owner ? Incarnation{record.owner_incarnation()} : Incarnation{});
    bundle.is_released = !has_owner && !record.is_resigned();
  }
}

void EpochFence::apply_fence(BundleId bundle_id, Epoch epoch, const SubscriberAddresses& addresses) {
  const FencedBundle* const known = find_bundle(bundle_id);
  if (known == nullptr || known->epoch >= epoch) return;
  FencedBundle& bundle = get_or_create_bundle(bundle_id, epoch, addresses);
  raise_epoch(bundle, epoch, Incarnation{});
  bundle.is_released = true;
}

FencedBundle* EpochFence::admit_claim(const trunk::Claim& claim) {
  FencedBundle& bundle = get_or_create_bundle(claim.bundle_id, claim.term.epoch, claim.addresses);
  if (claim.term.epoch > bundle.epoch) raise_epoch(bundle, claim.term.epoch, claim.incarnation);
  if (claim.term.epoch < bundle.epoch || claim.incarnation != bundle.incarnation ||
      claim.term.claim_index < bundle.min_claim_index) {
    return nullptr;
  }
  bundle.min_claim_index = claim.term.claim_index + 1;
  bundle.is_released = false;
  return &bundle;
}

FencedBundle& EpochFence::get_bundle(BundleId bundle_id) {
  FencedBundle*& entry = bundles_by_id_[bundle_id];
  if (entry == nullptr) {
    entry = &bundles_.emplace_back(FencedBundle{
        .id = bundle_id, .shard_id = shard_id_, .counters = BundleCounters(counter_writer_), .changes = &changes_});
  }
  return *entry;
}

FencedBundle& EpochFence::get_or_create_bundle(BundleId bundle_id, Epoch epoch, const SubscriberAddresses& addresses) {
  FencedBundle& bundle = get_bundle(bundle_id);
  // The inherited entries of another bundle may have replaced this one's, so they are all inserted again.
  const bool was_inherited = std::exchange(bundle.has_inherited_addresses, false);
  if (was_inherited) set_routed_prefixes(bundle, {});
  // Every change of a binding raises the epoch, and an older one may name an address that another subscriber has now.
  if (epoch >= bundle.epoch && bundle.addresses != addresses) {
    addresses_.erase(bundle.addresses, bundle);
    bundle.addresses = addresses;
    addresses_.insert(addresses, bundle);
    address_changes_.push_back(&bundle);
  } else if (epoch > bundle.epoch || was_inherited) {
    // A bundle of any thread may have had the addresses while this gateway did not follow the shard.
    addresses_.insert(addresses, bundle);
  }
  return bundle;
}

void EpochFence::set_routed_prefixes(FencedBundle& bundle, std::string prefixes) {
  if (prefixes == bundle.routed_prefixes) return;
  address_changes_.push_back(&bundle);
  bundle.routed_prefixes = std::move(prefixes);
  addresses_.set_routed_prefixes(std::vector<std::string>(absl::StrSplit(bundle.routed_prefixes, ' ')), bundle);
}

void EpochFence::inherit_addresses(BundleId bundle_id, const SubscriberAddresses& addresses, std::string prefixes) {
  FencedBundle& bundle = get_or_create_bundle(bundle_id, Epoch{}, addresses);
  set_routed_prefixes(bundle, std::move(prefixes));
  bundle.has_inherited_addresses = true;
}

void EpochFence::expire_addresses() {
  for (FencedBundle& bundle : bundles_) {
    if (bundle.has_inherited_addresses) get_or_create_bundle(bundle.id, Epoch{}, {});
    set_routed_prefixes(bundle, {});
  }
}

FencedBundle* EpochFence::find_bundle(BundleId bundle_id) const {
  const auto entry = bundles_by_id_.find(bundle_id);
  return entry == bundles_by_id_.end() ? nullptr : entry->second;
}

void EpochFence::raise_epoch(FencedBundle& bundle, Epoch epoch, Incarnation incarnation) {
  fence_owner_(bundle);
  if (bundle.incarnation != Incarnation{} && bundle.incarnation != incarnation && bundle.position.is_recovering())
    has_lost_owner_copy_ = true;
  bundle.trunk_token = {};
  bundle.epoch = epoch;
  bundle.incarnation = incarnation;
  bundle.min_claim_index = 0;
  bundle.mark_changed();
}

}  // namespace stackbond

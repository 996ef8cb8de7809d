#include "lab/checker/ownership_check.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/address.h"

namespace stackbond::lab {

void OwnershipCheck::handle_event(const OwnerObserved& event, const CheckContext& context) {
  std::optional<OwnerObserved> rival;
  for (OwnerObserved& known : owners_) {
    if (known.epoch != event.epoch) continue;
    const bool has_both_incarnations = known.incarnation != Incarnation{} && event.incarnation != Incarnation{};
    if (known.owner == event.owner && (!has_both_incarnations || known.incarnation == event.incarnation)) {
      known.incarnation = std::max(known.incarnation, event.incarnation);
      return;
    }
    rival = known;
  }
  owners_.push_back(event);
  if (!rival) return;
  context.report_violation(ViolationKind::single_owner, 1,
                           "epoch {} has the owners server-{} (incarnation {:x}) and server-{} (incarnation {:x})",
                           to_underlying(event.epoch), to_underlying(rival->owner) - 1,
                           to_underlying(rival->incarnation), to_underlying(event.owner) - 1,
                           to_underlying(event.incarnation));
}

void OwnershipCheck::handle_event(const TermStarted& event, const CheckContext& context) {
  handle_event(OwnerObserved{event.term.epoch, event.owner}, context);
}

void OwnershipCheck::handle_event(const SessionStarted& event, const CheckContext& context) {
  end_lease(context.time);
  if (!leases_.empty()) {
    const SessionStarted& previous = leases_.back().addresses;
    const bool is_changed = previous.ipv4_address != event.ipv4_address || previous.ipv6_prefix != event.ipv6_prefix;
    if (is_changed) ++context.findings.sites[SiteCounter::address_changes];
  }
  leases_.push_back({context.site_index, event, {context.time, Duration::max()}});
}

void OwnershipCheck::end_lease(Duration time) {
  if (!leases_.empty()) leases_.back().interval.end = std::min(leases_.back().interval.end, time);
}

void check_address_reuse(std::vector<AddressLease> leases, const RunPlan& plan, Findings& findings) {
  std::ranges::stable_sort(leases, {}, [](const AddressLease& lease) { return lease.interval.begin; });
  // The lease that ends last, for each address.
  using Holders = absl::flat_hash_map<uint64_t, const AddressLease*>;
  const auto claim_address = [](Holders& holders, uint64_t address, const AddressLease& lease) -> const AddressLease* {
    if (address == 0) return nullptr;
    const AddressLease*& holder = holders[address];
    const AddressLease* previous = holder;
    if (holder == nullptr || lease.interval.end > holder->interval.end) holder = &lease;
    return previous != nullptr && previous->interval.end > lease.interval.begin ? previous : nullptr;
  };
  Holders ipv4_holders;
  Holders ipv6_holders;
  for (const AddressLease& lease : leases) {
    const AddressLease* ipv4_rival = claim_address(ipv4_holders, lease.addresses.ipv4_address, lease);
    const AddressLease* ipv6_rival = claim_address(ipv6_holders, lease.addresses.ipv6_prefix, lease);
    const AddressLease* rival = ipv4_rival != nullptr ? ipv4_rival : ipv6_rival;
    if (rival == nullptr) continue;
    const IpAddress address = ipv4_rival != nullptr
                                  ? IpAddress::from_ipv4(lease.addresses.ipv4_address)
                                  : SubscriberAddresses{0, lease.addresses.ipv6_prefix}.get_ipv6_address();
    CheckContext{plan, findings, lease.site_index, lease.interval.begin}.report_violation(
        ViolationKind::address_reuse, 1, "received {}, which site-{} was using", address.to_string(),
        rival->site_index);
  }
}

}  // namespace stackbond::lab

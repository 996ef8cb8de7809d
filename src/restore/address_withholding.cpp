#include "restore/address_withholding.h"

#include <algorithm>
#include <random>

#include "ledger/restore_keys.h"
#include "ledger/stamp.h"
#include "provisioning/address_pools.h"
#include "provisioning/provisioning_keys.h"

namespace stackbond {
namespace {

// Returns, for each copy and block, the highest address that its allocations have passed.
std::set<uint32_t> list_passed_addresses(const std::vector<GroupCopy>& copies, const GroupSetting& earlier_setting) {
  std::set<uint32_t> addresses;
  for (const GroupCopy& copy : copies) {
    const auto cursors = parse_ledger_record<provisioning::AllocationCursors>(
        {std::string(allocation_cursors_key), std::string(copy.get_value(allocation_cursors_key))});
    for (const provisioning::BlockCursor& cursor : cursors.blocks())
      addresses.insert(cursor.first_address() + std::max(cursor.next_offset(), 1U) - 1);
  }
  const auto earlier = parse_ledger_record<provisioning::WithheldAddresses>(
      {std::string(withheld_addresses_key), earlier_setting.value});
  for (const auto& block : earlier.blocks()) addresses.insert(block.first_offered_address() - 1);
  return addresses;
}

}  // namespace

void withhold_addresses(const std::vector<GroupCopy>& copies, std::span<const MergedBundle> bundles,
                        uint64_t generation, GroupSettings& settings) {
  GroupSetting& setting = settings[std::string(withheld_addresses_key)];
  const std::set<uint32_t> passed_addresses = list_passed_addresses(copies, setting);
  std::vector<uint32_t> bound_addresses;
  for (const MergedBundle& bundle : bundles) bound_addresses.push_back(bundle.record.ipv4_address());
  std::ranges::sort(bound_addresses);
  // A restore that no copy remembers has offered addresses too, so the boundary differs each time.
  std::mt19937_64 random(generation);
  provisioning::WithheldAddresses withheld;
  for (const ledger::PoolRecord& pool : list_merged_pools(settings)) {
    for (const PoolBlock& block : list_pool_blocks(pool)) {
      if (get_capacity(block) == 0) continue;
      const uint32_t first = block.ipv4_prefix.address.to_ipv4() + get_first_offset(block);
      const uint32_t last = first + get_capacity(block) - 1;
      const auto bound_count = static_cast<uint32_t>(std::ranges::upper_bound(bound_addresses, last) -
                                                     std::ranges::lower_bound(bound_addresses, first));
      uint32_t next = first + bound_count;
      if (const auto later = passed_addresses.upper_bound(last); later != passed_addresses.begin())
        next = std::max(next, *std::prev(later) + 1);
      const uint32_t remaining_count = last + 1 - next;
      provisioning::WithheldAddresses::Block& entry = *withheld.add_blocks();
      entry.set_first_address(first);
      entry.set_last_address(last);
      entry.set_first_offered_address(next + (remaining_count + 1) / 2 + random() % (remaining_count / 4 + 1));
    }
  }
  setting = {.value = withheld.SerializeAsString(), .stamp = make_stamp(generation, 0)};
}

}  // namespace stackbond

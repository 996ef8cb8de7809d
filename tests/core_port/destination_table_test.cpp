#include "gateway/daemon/destination_table.h"

#include <gtest/gtest.h>

#include "ledger/shard_layout.h"

namespace stackbond {
namespace {

TEST(DestinationTable, HasASlotForEachOfMaxSubscribers) {
  constexpr uint32_t bundle_count = default_gateway_bundle_count + 1000;
  const CorePrograms programs(1, 128 << 10, bundle_count, {});
  DestinationTable table(programs, 1);
  const uint32_t first_address = IpAddress::parse("100.64.0.0").value().to_ipv4();
  for (uint32_t id = 1; id <= bundle_count; ++id)
    table.add_destination(0, {IpAddress::from_ipv4(first_address + id), 32}, BundleId{id});
  uint32_t used_slot_count = 0;
  for (uint32_t index = 0; index < programs.get_slot_count(); ++index)
    used_slot_count += programs.get_slot(index).bundle_id != 0 ? 1 : 0;
  EXPECT_EQ(used_slot_count, bundle_count);
}

}  // namespace
}  // namespace stackbond

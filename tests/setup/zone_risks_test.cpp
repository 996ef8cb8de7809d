#include "operations/zone_risks.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

using testing::ElementsAre;

TEST(ZoneRisksTest, NamesEachZoneThatMayNotFailAndWhy) {
  ZoneInventory inventory{{{"east", {2, 4, 1, 400}}, {"west", {2, 4, 1, 400}}, {"third", {1}}}, 5, 8, 400};
  EXPECT_THAT(list_zone_risks(inventory), testing::IsEmpty());
  inventory.bundle_count = 401;
  inventory.zones["east"].bundle_slot_count = 500;
  EXPECT_THAT(list_zone_risks(inventory), ElementsAre("without zone east, the servers have room for only 400 bundles"));
  inventory = {{{"east", {2, 4, 2}}, {"west", {1, 2, 0}}}, 3, 6};
  EXPECT_THAT(list_zone_risks(inventory),
              ElementsAre("without zone east, 1 of 3 ledger members are no majority, and 2 of 6 servers are not over a "
                          "third, and no gateway is left"));
}

}  // namespace
}  // namespace stackbond

#include <gmock/gmock.h>

#include "provisioning/history.h"
#include "tests/restore/test_ledger.h"

namespace stackbond {
namespace {

TEST(ReplacedPoolRestore, KeepsTheHistoryOfItsIpv6Prefix) {
  TestLedger ledger;
  Pool pool{parse_prefix("10.1.0.0/22"), parse_prefix("2001:db8::/46"), GatewayId{1}};
  add_pool(ledger.get_client(), pool);
  apply_changes(ledger.get_client(), {{.name = "mill", .public_key = Key{1}, .ipv4_address = 0x0a01'0203}});
  ledger.end_quarantine(remove_subscriber(ledger.get_client(), "mill").id);
  remove_pool(ledger.get_client(), pool.ipv4_prefix);
  pool.ipv6_length = 56;
  add_pool(ledger.get_client(), pool);
  for (int restore_count = 1; restore_count <= 3; ++restore_count) {
    MemoryRestore restore{{ledger.copy_ledger()}, {ledger.copy_server({})}};
    ledger.replace_ledger(ledger.plan_restore(restore));
    EXPECT_THAT(read_pools(ledger.get_client()), testing::ElementsAre(pool));
    EXPECT_THAT(ledger.get_client().read_prefix(std::string(pool_prefix)), testing::SizeIs(2));
    EXPECT_THAT(read_address_history(ledger.get_client(), parse_prefix("2001:db8:0:203::/64")),
                testing::ElementsAre(testing::Field(&BindingInterval::subscriber_name, "mill")));
  }
}

}  // namespace
}  // namespace stackbond

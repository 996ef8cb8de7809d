#include "ctl/provisioning.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Pool make_pool(const char* ipv4_prefix, uint16_t gateway_id = 1, const char* ipv6_prefix = "") {
  return {*IpPrefix::parse(ipv4_prefix), IpPrefix::parse(ipv6_prefix), GatewayId{gateway_id}};
}

class Provisioning : public testing::Test {
 protected:
  // Returns "ID ADDRESS GATEWAY" for each name.
  std::vector<std::string> add_names(const std::vector<std::string>& names) {
    std::vector<SubscriberChange> subscribers;
    subscribers.reserve(names.size());
    for (const std::string& name : names) subscribers.push_back({name, Key{1}});
    std::vector<std::string> descriptions;
    for (const auto& [id, record] : add_subscribers(client_, subscribers)) {
      EXPECT_EQ(store_.read_key(make_bundle_key(id)).value, record.SerializeAsString());
      descriptions.push_back(fmt::format("{} {} {}", to_underlying(id),
                                         IpAddress::from_ipv4(record.ipv4_address()).to_string(), record.gateway_id()));
    }
    return descriptions;
  }

  MemoryStore store_;
  LedgerClient client_{store_, [this](const std::function<bool()>& is_done) {
                         store_.run_callbacks();
                         ASSERT_TRUE(is_done());
                       }};
};

TEST_F(Provisioning, SpreadsSubscribersOverPoolsAndBindsLaterWhenExhausted) {
  add_pool(client_, make_pool("10.0.0.0/30", 1));
  add_pool(client_, make_pool("10.1.0.0/24", 2, "2001:db8::/62"));
  EXPECT_THAT(add_names({"a", "b", "c", "d"}),
              ElementsAre("1 10.0.0.2 1", "2 10.1.0.2 2", "3 10.1.0.3 2", "4 0.0.0.0 0"));
  EXPECT_EQ(find_subscriber(client_, "c")->record.ipv6_prefix(), 0x20010db800000003);
  add_pool(client_, make_pool("10.2.0.0/24", 3));
  EXPECT_THAT(add_names({"a", "d"}), ElementsAre("1 10.0.0.2 1", "4 10.2.0.2 3"));
}

TEST_F(Provisioning, SpreadsSubscribersOverTheBlocksOfADividedPool) {
  add_pool(client_, {*IpPrefix::parse("10.0.0.0/24"), IpPrefix::parse("2001:db8::/60"), {}, 4});
  EXPECT_THAT(add_names({"a", "b", "c", "d", "e"}),
              ElementsAre("1 10.0.0.2 1", "2 10.0.0.6 2", "3 10.0.0.10 3", "4 10.0.0.14 4", "5 0.0.0.0 0"));
  EXPECT_EQ(find_subscriber(client_, "c")->record.ipv6_prefix(), 0x20010db80000000a);
  EXPECT_THAT(list_pools(client_), ElementsAre(testing::Field(&PoolUsage::capacity, 4)));
}

TEST_F(Provisioning, SubscriberKeepsItsShardWhenItMovesToAnotherBlock) {
  add_pool(client_, {*IpPrefix::parse("10.0.0.0/24"), {}, {}, 2});
  add_names({"a"});
  apply_changes(client_, {{.name = "a", .ipv4_address = 0x0a0000c8}});
  EXPECT_THAT(add_names({"a"}), ElementsAre("1 10.0.0.200 1"));
}

TEST_F(Provisioning, RepeatsChangeNothing) {
  add_pool(client_, make_pool("10.0.0.0/24"));
  add_names({"a", "b"});
  remove_subscriber(client_, "b");
  const Revision revision = store_.get_revision();
  add_pool(client_, make_pool("10.0.0.0/24"));
  add_names({"a"});
  remove_subscriber(client_, "b");
  EXPECT_THAT(
      [&] {
        add_subscribers(client_, {{"c", Key{1}}, {"a", Key{2}}});
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("another public key")));
  EXPECT_EQ(store_.get_revision(), revision);
}

TEST_F(Provisioning, NeverReusesIdentifierOrAddress) {
  add_pool(client_, make_pool("10.0.0.0/24"));
  add_names({"a"});
  remove_subscriber(client_, "a");
  EXPECT_THAT(add_names({"a"}), ElementsAre("2 10.0.0.3 1"));
  EXPECT_TRUE(client_.list_bundles().at(BundleId{1}).is_removed());
}

TEST_F(Provisioning, RemovalRaisesEpochAboveConcurrentCommit) {
  add_names({"a"});
  ledger::BundleRecord record = find_subscriber(client_, "a")->record;
  record.set_owner_id(3);
  record.mutable_session()->set_id(9);
  store_.before_transaction = [&](const Transaction& transaction) {
    if (transaction.writes.empty() || record.epoch() == 2) return;
    record.set_epoch(record.epoch() + 1);
    store_.write_key(make_bundle_key(BundleId{1}), record.SerializeAsString());
  };
  remove_subscriber(client_, "a");
  const ledger::BundleRecord removed = find_subscriber(client_, "a")->record;
  EXPECT_TRUE(removed.is_removed());
  EXPECT_EQ(removed.epoch(), 3);
  EXPECT_EQ(removed.owner_id(), 0);
  EXPECT_EQ(removed.session().id(), 9);
}

TEST_F(Provisioning, LostResponsesApplyEachChangeOnce) {
  // An identifier reservation cannot recognize its own write, so only the first one loses its response.
  size_t reservation_count = 0;
  store_.repeats_transaction = [&](const Transaction& transaction) {
    return !transaction.writes.empty() && (!transaction.writes[0].key.ends_with("last_id") || ++reservation_count == 1);
  };
  add_pool(client_, make_pool("10.0.0.0/24"));
  EXPECT_THAT(add_names({"a", "b"}), ElementsAre("3 10.0.0.2 1", "4 10.0.0.3 1"));
  EXPECT_EQ(remove_subscriber(client_, "a").record.epoch(), 1);
  EXPECT_EQ(client_.list_bundles().size(), 2);
  EXPECT_THAT(list_pools(client_), ElementsAre(testing::Field(&PoolUsage::bound_count, 2)));
}

TEST_F(Provisioning, RejectsInvalidAndOverlappingPools) {
  for (const Pool& pool :
       {make_pool("10.0.0.1/24"), make_pool("10.0.0.0/31"), make_pool("0.0.0.0/0"), make_pool("2001:db8::/16"),
        make_pool("10.0.0.0/24", 0), make_pool("10.0.0.0/24", 1, "11.0.0.0/8"),
        make_pool("10.0.0.0/24", 1, "2001:db8::/64"), make_pool("10.0.0.0/24", 1, "2001:db8::1/48")}) {
    EXPECT_THROW(add_pool(client_, pool), std::invalid_argument) << pool.ipv4_prefix.to_string();
  }
  add_pool(client_, make_pool("10.0.0.0/24", 1, "2001:db8::/48"));
  for (const Pool& pool :
       {make_pool("10.0.0.0/8"), make_pool("10.0.0.128/25"), make_pool("10.0.0.0/24", 2, "2001:db8::/48"),
        make_pool("10.1.0.0/24", 1, "2001:db8:0:100::/56")}) {
    EXPECT_THAT([&] { add_pool(client_, pool); }, ThrowsMessage<std::runtime_error>(HasSubstr("overlaps")));
  }
}

TEST_F(Provisioning, RejectsInvalidNames) {
  for (const std::string& name :
       std::vector<std::string>{"", "-a", "a/b", "a b", "a\n", {'a', '\0'}, "\xc3\xa9", std::string(65, 'a')}) {
    EXPECT_THROW(add_names({name}), std::invalid_argument);
  }
  EXPECT_THROW(add_names({"a", "a"}), std::invalid_argument);
  EXPECT_EQ(store_.get_revision(), 0);
}

}  // namespace
}  // namespace stackbond

#include "provisioning/provisioning.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/random.h"
#include "ledger/keys.h"
#include "provisioning/provisioning_keys.h"
#include "tests/provisioning/ledger_contents.h"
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

TEST_F(Provisioning, AManualPoolServesOnlyItsNameAndADisabledOneNobodyNew) {
  Pool business = make_pool("10.1.0.0/24");
  business.settings = {"business", /*is_manual=*/true};
  add_pool(client_, business);
  add_pool(client_, make_pool("10.2.0.0/24"));
  apply_changes(client_, {{.name = "a", .may_lack_key = true, .pool = "business"}});
  EXPECT_THAT(add_names({"a", "b"}), ElementsAre("1 10.1.0.2 1", "2 10.2.0.2 1"));
  change_pool(client_, parse_prefix("10.2.0.0/24"), {.is_disabled = true});
  EXPECT_THAT(add_names({"b", "c"}), ElementsAre("2 10.2.0.2 1", "3 0.0.0.0 0"));
  apply_changes(client_, {{.name = "b", .pool = "business"}, {.name = "a", .pool = "business"}});
  EXPECT_THAT(add_names({"a", "b"}), ElementsAre("1 10.1.0.2 1", "2 10.1.0.3 1"));
  EXPECT_THAT([&] { apply_changes(client_, {{.name = "c", .pool = "busines"}}); },
              ThrowsMessage<std::exception>(HasSubstr("busines")));
  change_pool(client_, business.ipv4_prefix, {.is_disabled = true});
  EXPECT_THAT([&] { apply_changes(client_, {{.name = "c", .pool = "business"}}); },
              ThrowsMessage<std::exception>(HasSubstr("business")));
}

TEST_F(Provisioning, ASubscriberHasThePrefixLengthOfItsPresentPool) {
  Pool pool = make_pool("10.0.0.0/24", 1, "2001:db8::/54");
  pool.ipv6_length = 56;
  add_pool(client_, pool);
  EXPECT_THAT(add_names({"a", "b", "c"}), ElementsAre("1 10.0.0.2 1", "2 10.0.0.3 1", "3 0.0.0.0 0"));
  const auto read_prefix = [&] {
    const ledger::BundleRecord record = find_subscriber(client_, "b")->record;
    return std::pair(record.ipv6_prefix(), record.ipv6_prefix_length());
  };
  EXPECT_EQ(read_prefix(), std::pair(uint64_t{0x2001'0db8'0000'0300}, 56U));
  add_pool(client_, make_pool("10.1.0.0/24", 1, "2001:db8:1::/56"));
  apply_changes(client_, {{.name = "b", .ipv4_address = parse_ipv4_address("10.1.0.9")}});
  EXPECT_EQ(read_prefix(), std::pair(uint64_t{0x2001'0db8'0001'0009}, 0U));
}

TEST_F(Provisioning, APoolWithoutProbeAddressesDependsOnAnOrdinaryOne) {
  Pool pool = make_pool("10.0.0.0/30");
  pool.uses_all_addresses = true;
  EXPECT_THAT([&] { add_pool(client_, pool); }, ThrowsMessage<std::runtime_error>(HasSubstr("ordinary pool")));
  Pool probe_pool = make_pool("10.1.0.0/30");
  probe_pool.settings.is_manual = true;
  add_pool(client_, probe_pool);
  add_pool(client_, pool);
  EXPECT_THAT(add_names({"a", "b", "c", "d"}),
              ElementsAre("1 10.0.0.0 1", "2 10.0.0.1 1", "3 10.0.0.2 1", "4 10.0.0.3 1"));
  EXPECT_THAT([&] { remove_pool(client_, probe_pool.ipv4_prefix); },
              ThrowsMessage<std::runtime_error>(HasSubstr("ordinary pool")));
}

TEST_F(Provisioning, SubscriberKeepsItsShardWhenItMovesToAnotherBlock) {
  add_pool(client_, {*IpPrefix::parse("10.0.0.0/24"), {}, {}, 2});
  add_names({"a"});
  apply_changes(client_, {{.name = "a", .ipv4_address = 0x0a0000c8}});
  EXPECT_THAT(add_names({"a"}), ElementsAre("1 10.0.0.200 1"));
}

TEST_F(Provisioning, SubscriberKeepsItsShardAfterARestoreHasClearedItsAddress) {
  const auto clear_address = [&] {
    Subscriber subscriber = find_subscriber(client_, "a").value();
    subscriber.record.clear_ipv4_address();
    store_.apply_transaction({.writes = {{make_bundle_key(subscriber.id), subscriber.record.SerializeAsString()}}});
  };
  add_pool(client_, make_pool("10.0.0.0/30", 2));
  add_names({"a"});
  add_pool(client_, make_pool("10.1.0.0/24", 3));
  clear_address();
  EXPECT_THROW(apply_changes(client_, {{.name = "a", .ipv4_address = 0x0a010009}}), std::runtime_error);
  EXPECT_THAT(add_names({"a"}), ElementsAre("1 0.0.0.0 2"));
  add_pool(client_, {*IpPrefix::parse("10.2.0.0/24"), {}, {}, 2});
  EXPECT_THAT(add_names({"a"}), ElementsAre("1 10.2.0.130 2"));
  clear_address();
  apply_changes(client_, {{.name = "a", .ipv4_address = 0x0a020009}});
  EXPECT_THAT(add_names({"a"}), ElementsAre("1 10.2.0.9 2"));
}

TEST_F(Provisioning, StoresTheFirstKeyOfAnExistingSubscriber) {
  apply_changes(client_, {{.name = "a", .may_lack_key = true}});
  add_names({"a"});
  EXPECT_EQ(find_subscriber(client_, "a")->record.public_key(), to_byte_string(Key{1}));
  const auto set_other_key = [&] { apply_changes(client_, {{.name = "a", .public_key = Key{2}}}); };
  EXPECT_THAT(set_other_key, ThrowsMessage<std::exception>(HasSubstr("another public key")));
}

TEST_F(Provisioning, RepeatsChangeNothing) {
  add_pool(client_, make_pool("10.0.0.0/24"));
  add_names({"a", "b"});
  remove_subscriber(client_, "b");
  const auto contents = read_ledger_contents(client_);
  add_pool(client_, make_pool("10.0.0.0/24"));
  add_names({"a"});
  remove_subscriber(client_, "b");
  EXPECT_THAT(
      [&] {
        add_subscribers(client_, {{"c", Key{1}}, {"a", Key{2}}});
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("another public key")));
  EXPECT_EQ(read_ledger_contents(client_), contents);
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

TEST_F(Provisioning, LostResponseDoesNotReviveASubscriberThatWasRemovedSince) {
  store_.before_transaction = [&](const Transaction& transaction) {
    if (transaction.writes.empty() || !transaction.writes[0].key.starts_with(name_prefix)) return;
    store_.apply_transaction(transaction);
    auto record = parse_ledger_record<ledger::BundleRecord>(store_.read_key(make_bundle_key(BundleId{1})));
    record.set_is_removed(true);
    store_.write_key(make_bundle_key(BundleId{1}), record.SerializeAsString());
  };
  EXPECT_EQ(apply_changes(client_, {{"a", Key{1}}}).added_count, 1);
  EXPECT_TRUE(find_subscriber(client_, "a")->record.is_removed());
}

TEST_F(Provisioning, AnotherCommandCannotMakeAnImportFailAfterItsFirstRow) {
  add_pool(client_, {*IpPrefix::parse("10.0.0.0/24"), {}, GatewayId{1}});
  const uint32_t address = parse_ipv4_address("10.0.0.9");
  const auto adds_name = [](const Transaction& transaction, const std::string& name) {
    return !transaction.writes.empty() && transaction.writes[0].key == make_name_key(name);
  };
  // This command's transaction is delayed until the import's first row.
  Transaction delayed_transaction;
  store_.before_transaction = [&](const Transaction& transaction) {
    if (!adds_name(transaction, "other")) return;
    delayed_transaction = transaction;
    throw LedgerTimeout("delayed");
  };
  EXPECT_THROW(apply_changes(client_, {{.name = "other", .public_key = Key{9}, .ipv4_address = address}}),
               LedgerTimeout);
  store_.drop_clients();
  store_.before_transaction = [&](const Transaction& transaction) {
    if (adds_name(transaction, "a")) store_.apply_transaction(delayed_transaction);
  };
  const std::vector<SubscriberChange> rows{
      {.name = "a", .public_key = Key{1}, .is_imported = true},
      {.name = "b", .public_key = Key{2}, .ipv4_address = address, .is_imported = true}};
  EXPECT_EQ(apply_changes(client_, rows).added_count, 2);
  EXPECT_FALSE(find_subscriber(client_, "other"));
  EXPECT_EQ(store_.read_key(std::string(import_lock_key)).revision, 0);
}

TEST_F(Provisioning, ARemovalDoesNotMakeAnImportFailAfterItsFirstRow) {
  apply_changes(client_, {{"a", Key{1}}, {"b", Key{2}}, {"c", Key{3}}});
  store_.before_transaction = [&](const Transaction& transaction) {
    if (transaction.writes.empty() || transaction.writes[0].key != make_bundle_key(BundleId{1})) return;
    for (const BundleId id : {BundleId{2}, BundleId{3}}) {
      auto record = parse_ledger_record<ledger::BundleRecord>(store_.read_key(make_bundle_key(id)));
      record.set_is_removed(true);
      store_.write_key(make_bundle_key(id), record.SerializeAsString());
    }
  };
  const std::vector<SubscriberChange> rows{
      {.name = "a", .down_rate_kbps = 1000, .is_imported = true},
      {.name = "b", .down_rate_kbps = 1000, .is_imported = true},
      {.name = "c", .public_key = Key{3}, .down_rate_kbps = 1000, .is_imported = true}};
  EXPECT_EQ(apply_changes(client_, rows).changed_count, 1);
  EXPECT_TRUE(find_subscriber(client_, "b")->record.is_removed());
  EXPECT_TRUE(find_subscriber(client_, "c")->record.is_removed());
}

TEST_F(Provisioning, RemovesTheEvictedRecordOfAServerThatHasANewId) {
  for (const uint16_t id : {1, 2}) {
    ledger::MemberRecord member;
    member.set_name("core");
    member.set_is_evicted(id == 2);
    store_.write_key(make_member_key(ServerId{id}), member.SerializeAsString());
  }
  remove_server(client_, "core");
  EXPECT_THAT(client_.list_members(), ElementsAre(testing::Key(ServerId{1})));
}

TEST_F(Provisioning, WaitsForAProcessThatHasLostTheRouteLockBefore) {
  const Transaction::Condition lock = take_route_lock(client_, 7);
  int read_count = 0;
  store_.before_transaction = [&](const Transaction& transaction) {
    if (transaction.writes.empty() && ++read_count == 3) store_.write_key(lock.key, "");
  };
  take_route_lock(client_, 0);
  EXPECT_EQ(read_count, 3);
}

TEST_F(Provisioning, OneChangeOrPageReadsFewKeysOfALargeLedger) {
  add_pool(client_, {*IpPrefix::parse("10.0.0.0/16"), {}, {}, 4});
  std::vector<SubscriberChange> changes;
  for (uint32_t index = 0; index < 5000; ++index) {
    changes.push_back({.name = std::to_string(index),
                       .public_key = Key{1},
                       .routed_prefixes = {{{IpAddress::from_ipv4(0xac100000 + 16 * index), 28}}}});
  }
  apply_changes(client_, changes);
  store_.snapshot_entry_count = 0;
  apply_changes(client_,
                {{.name = "a", .public_key = Key{1}, .routed_prefixes = parse_prefix_list("172.17.56.128/28")}});
  EXPECT_THAT(add_names({"a", "b"}), ElementsAre("5001 10.0.4.228 1", "5002 10.0.68.228 2"));
  EXPECT_THAT(list_subscribers(client_, {.previous_id = BundleId{299}, .max_count = 700}),
              testing::AllOf(testing::SizeIs(700), testing::Contains(testing::Field(&Subscriber::id, BundleId{999}))));
  EXPECT_LT(store_.snapshot_entry_count, 1000);
  store_.snapshot_entry_count = 0;
  add_names({"c"});
  EXPECT_EQ(store_.snapshot_entry_count, 1) << "an addition reads only the pool";
}

TEST_F(Provisioning, PagesSkipRemovedSubscribersAndGapsInTheIdentifiers) {
  add_names({"a", "b", "c"});
  remove_subscriber(client_, "b");
  store_.write_key(std::string(last_id_key), "1000003");
  add_names({"d", "e"});
  const auto list_names = [&](uint32_t previous_id, size_t max_count) {
    std::string names;
    for (const Subscriber& subscriber : list_subscribers(client_, {false, BundleId{previous_id}, max_count}))
      names += subscriber.record.name();
    return names;
  };
  EXPECT_EQ(list_names(0, 2), "ac");
  EXPECT_EQ(list_names(1, 2), "cd");
  EXPECT_EQ(list_names(1000004, 2), "e");
  EXPECT_EQ(list_names(1, SIZE_MAX), "cde");
}

TEST_F(Provisioning, ReusesAFreedAddressLastAndWorksWithoutCursors) {
  add_pool(client_, make_pool("10.0.0.0/29"));
  add_names({"a", "b"});
  store_.apply_transaction({.writes = {{std::string(allocation_cursors_key), std::nullopt}}});
  EXPECT_THAT(add_names({"c"}), ElementsAre("3 10.0.0.4 1"));
  remove_subscriber(client_, "a");
  store_.apply_transaction({.writes = {{make_binding_key("10.0.0.2"), std::nullopt}}});
  apply_changes(client_, {{.name = "d", .public_key = Key{1}, .ipv4_address = 0x0a000005}});
  EXPECT_THAT(add_names({"e"}), ElementsAre("5 10.0.0.6 1"));
  EXPECT_THAT(add_names({"f", "g"}), ElementsAre("6 10.0.0.2 1", "7 0.0.0.0 0"));
}

TEST(PrefixRange, TextPrefixesCoverEveryOverlappingPrefix) {
  SeededRandom random(1);
  // Few distinct bytes give many overlaps and runs of zeros.
  const auto draw_prefix = [&](bool is_ipv4) {
    Bytes bytes(is_ipv4 ? 4 : 16);
    for (uint8_t& byte : bytes) byte = std::array<uint8_t, 5>{0, 0, 0, 1, 200}.at(random.generate_uint64() % 5);
    return truncate_prefix({IpAddress::from_bytes(bytes)},
                           static_cast<int>(8 + random.generate_uint64() % (is_ipv4 ? 25 : 57)));
  };
  int overlap_count = 0;
  for (int index = 0; index < 40'000; ++index) {
    const IpPrefix first = draw_prefix(index % 2 == 0);
    const IpPrefix second = draw_prefix(index % 2 == 0);
    if (!PrefixRange(first).overlaps(PrefixRange(second))) continue;
    ++overlap_count;
    const std::string text = second.to_string();
    ASSERT_TRUE(std::ranges::any_of(list_overlap_text_prefixes(first),
                                    [&](const std::string& start) { return text.starts_with(start); }))
        << first.to_string() << " and " << text;
  }
  EXPECT_GT(overlap_count, 2000);
}

TEST_F(Provisioning, RejectsALostPoolThatWouldReserveASubscribersAddress) {
  Pool pool{*IpPrefix::parse("10.0.0.0/24"), {}, {}, 1};
  add_pool(client_, pool);
  std::vector<std::string> names(64);
  for (size_t index = 0; index < names.size(); ++index) names[index] = "site-" + std::to_string(index);
  add_names(names);
  store_.apply_transaction({.writes = {{std::string(pool_prefix) + "0", std::nullopt}}});
  pool.shard_count = 4;
  EXPECT_THAT([&] { add_pool(client_, pool); }, ThrowsMessage<std::runtime_error>(HasSubstr("reserve 10.0.0.6")));
  pool.shard_count = 1;
  EXPECT_NO_THROW(add_pool(client_, pool));
}

TEST_F(Provisioning, RejectsALostPoolWithoutTheShardsOfItsSubscribers) {
  Pool pool{*IpPrefix::parse("10.0.0.0/24"), {}, {}, 4};
  add_pool(client_, pool);
  add_names({"a", "b", "c"});
  store_.apply_transaction({.writes = {{std::string(pool_prefix) + "0", std::nullopt}}});
  pool.shard_count = 2;
  EXPECT_THAT([&] { add_pool(client_, pool); }, ThrowsMessage<std::runtime_error>(HasSubstr("subscribers in shard 3")));
  add_pool(client_, make_pool("10.1.0.0/24", 1));
  pool.shard_count = 4;
  EXPECT_NO_THROW(add_pool(client_, pool));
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

TEST_F(Provisioning, RefusesEveryKindOfAddressOfTheGroup) {
  add_pool(client_, make_pool("100.64.0.0/24"));
  add_names({"a"});
  client_.group_prefixes = parse_prefix_list("10.1.0.1/32");
  ledger::MemberRecord member;
  member.set_control_address("10.2.0.1:4701");
  member.set_tunnel_address("[fd03::1]:4702");
  member.add_published_addresses("10.4.0.1:4700");
  member.add_published_addresses("[2001:db8::1]:4700");
  store_.write_key(make_member_key(ServerId{1}), member.SerializeAsString());
  ledger::GatewayRecord gateway;
  gateway.set_trunk_address("10.5.0.1:4703");
  gateway.add_group_prefixes("172.16.0.0/12");
  store_.write_key(make_gateway_key(GatewayId{1}), gateway.SerializeAsString());
  const Revision revision = store_.get_revision();
  for (const char* text : {"10.1.0.0/24", "10.2.0.0/24", "fd03::/48", "10.4.0.0/24", "2001:db8::/48", "10.5.0.0/24",
                           "172.17.0.0/24", "10.0.0.0/8", "127.0.0.0/24", "224.0.0.0/8", "fe80::/48", "ff05::/16"}) {
    const IpPrefix prefix = parse_prefix(text);
    const Pool pool = prefix.address.is_ipv4() ? make_pool(text) : make_pool("100.65.0.0/24", 1, text);
    EXPECT_THAT([&] { add_pool(client_, pool); }, ThrowsMessage<std::invalid_argument>(HasSubstr(text)));
    const SubscriberChange change{.name = "a", .routed_prefixes = {{prefix}}};
    EXPECT_THAT([&] { apply_changes(client_, {change}); }, ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  }
  EXPECT_EQ(store_.get_revision(), revision);
  EXPECT_NO_THROW(apply_changes(client_, {{.name = "a", .routed_prefixes = parse_prefix_list("10.6.0.0/24")}}));
}

TEST_F(Provisioning, ReleasesAndAvoidsTheAddressesOfAHostThatJoinsLater) {
  add_pool(client_, make_pool("100.64.0.0/24", 1, "2001:db8::/48"));
  const SubscriberChange routing{.name = "a", .public_key = Key{1}, .routed_prefixes = parse_prefix_list("10.0.0.0/8")};
  apply_changes(client_, {routing});
  client_.group_prefixes = parse_prefix_list("10.0.0.1/32 100.64.0.2/31 2001:db8:0:4::1/128");
  EXPECT_THAT(add_names({"b"}), ElementsAre("2 100.64.0.5 1"));
  apply_changes(client_, {{.name = "a", .ipv4_address = 0x64400009, .routed_prefixes = std::vector<IpPrefix>()}});
  for (const SubscriberChange& change : {routing, SubscriberChange{.name = "a", .ipv4_address = 0x64400002},
                                         SubscriberChange{.name = "a", .ipv4_address = 0x64400004}}) {
    EXPECT_THAT([&] { apply_changes(client_, {change}); },
                ThrowsMessage<std::runtime_error>(HasSubstr("the group's own")));
  }
}

TEST_F(Provisioning, RefusesWhatTheRoutersWouldNotRoute) {
  add_pool(client_, make_pool("100.46.0.0/24"));
  client_.subscriber_prefixes = parse_prefix_list("100.64.0.0/17 100.64.128.0/17 203.0.113.0/24 2001:db8::/32");
  const auto is_unrouted = [](const char* text) {
    return HasSubstr(text + std::string(" is outside subscriber_prefixes"));
  };
  EXPECT_THAT([&] { add_pool(client_, make_pool("100.65.0.0/24")); },
              ThrowsMessage<std::invalid_argument>(is_unrouted("100.65.0.0/24")));
  EXPECT_THAT([&] { add_pool(client_, make_pool("100.64.0.0/24", 1, "2001:db9::/48")); },
              ThrowsMessage<std::invalid_argument>(is_unrouted("2001:db9::/48")));
  // One shard announces the whole pool, and two announce its halves.
  EXPECT_THROW(add_pool(client_, make_pool("100.64.0.0/16")), std::invalid_argument);
  add_pool(client_, {.ipv4_prefix = parse_prefix("100.64.0.0/16"), .shard_count = 2});
  EXPECT_THAT(add_names({"a", "b", "c"}), testing::Each(HasSubstr(" 100.64.")));
  for (const char* text : {"198.18.5.0/29", "203.0.112.0/23", "2001:db9::/56"}) {
    EXPECT_THAT([&] { apply_changes(client_, {{.name = "a", .routed_prefixes = parse_prefix_list(text)}}); },
                ThrowsMessage<std::runtime_error>(is_unrouted(text)));
  }
  EXPECT_THAT([&] { apply_changes(client_, {{.name = "a", .ipv4_address = 0x642e0005}}); },
              ThrowsMessage<std::runtime_error>(is_unrouted("100.46.0.5/32")));
  EXPECT_NO_THROW(apply_changes(client_, {{.name = "a", .routed_prefixes = parse_prefix_list("203.0.113.0/24")}}));
}

TEST_F(Provisioning, KeepsAStoredPrefixThatThePlanDoesNotCover) {
  add_pool(client_, make_pool("100.64.0.0/24"));
  apply_changes(client_, {{.name = "a", .public_key = Key{1}, .routed_prefixes = parse_prefix_list("198.18.5.0/29")}});
  client_.subscriber_prefixes = parse_prefix_list("100.64.0.0/16 203.0.113.0/24");
  apply_changes(client_, {{.name = "a", .routed_prefixes = parse_prefix_list("198.18.5.0/29 203.0.113.0/28")}});
  EXPECT_THAT(find_subscriber(client_, "a")->record.routed_prefixes(), ElementsAre("198.18.5.0/29", "203.0.113.0/28"));
}

TEST_F(Provisioning, RemovesOnlyAnUnusedPool) {
  add_pool(client_, make_pool("10.0.0.0/24", 1));
  add_names({"a"});
  add_pool(client_, make_pool("10.1.0.0/24", 2));
  EXPECT_THAT([&] { remove_pool(client_, parse_prefix("10.0.0.0/24")); },
              ThrowsMessage<std::runtime_error>(HasSubstr("1 addresses of 10.0.0.0/24 are bound")));
  remove_pool(client_, parse_prefix("10.1.0.0/24"));
  EXPECT_THAT([&] { remove_pool(client_, parse_prefix("10.1.0.0/24")); },
              ThrowsMessage<std::runtime_error>(HasSubstr("no pool has")));
  EXPECT_THAT(add_names({"b"}), ElementsAre("2 10.0.0.3 1"));
  add_pool(client_, make_pool("10.1.0.0/25", 3));
  EXPECT_THAT(read_pools(client_), ElementsAre(make_pool("10.0.0.0/24", 1), make_pool("10.1.0.0/25", 3)));
}

TEST_F(Provisioning, BindsNoAddressOfAPoolThatIsRemovedMeanwhile) {
  // The removal comes after each step of the addition in turn.
  for (int removal_step = 0, step = 1; removal_step < step; ++removal_step) {
    MemoryStore store;
    LedgerClient remover(store, [&](const std::function<bool()>&) { store.run_callbacks(); });
    add_pool(remover, make_pool("10.0.0.0/24"));
    step = 0;
    LedgerClient adder(store, [&](const std::function<bool()>&) {
      store.run_callbacks();
      if (step++ != removal_step) return;
      try {
        remove_pool(remover, parse_prefix("10.0.0.0/24"));
      } catch (const std::runtime_error& error) {
        EXPECT_THAT(error.what(), HasSubstr("are bound"));
      }
    });
    const bool is_bound = add_subscribers(adder, {{"a", Key{1}}}).front().record.ipv4_address() != 0;
    EXPECT_EQ(read_pools(remover).size(), is_bound ? 1 : 0) << removal_step;
  }
}

TEST_F(Provisioning, RefusesMoreSubscribersThanAGatewayHasRoomFor) {
  add_pool(client_, make_pool("10.0.0.0/24"));
  for (const uint16_t id : {1, 2}) {
    ledger::GatewayRecord gateway;
    gateway.set_name(fmt::format("gateway-{}", id));
    gateway.set_max_subscribers(5 - id);
    store_.write_key(make_gateway_key(GatewayId{id}), gateway.SerializeAsString());
  }
  add_names({"a", "b"});
  EXPECT_THAT(
      [&] {
        add_names({"c", "d"});
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("gateway-2 has room for 3 subscribers")));
  EXPECT_THAT(add_names({"c"}), ElementsAre("3 10.0.0.4 1"));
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

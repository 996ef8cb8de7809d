#include "provisioning/history.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "provisioning/commit_window.h"
#include "provisioning/profiles.h"
#include "provisioning/provisioning.h"
#include "provisioning/provisioning_keys.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

using std::chrono::days;
using testing::ElementsAre;
using testing::IsEmpty;

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    client_.create_stamp = [this] { return ChangeStamp{WallTime(days(day_)), "root@host"}; };
    add_pool(client_, {parse_prefix("10.0.0.0/23"), parse_prefix("2001:db8::/48"), GatewayId{1}});
  }

  // Each change takes place one day after the previous one, from day 1001 on.
  void bind_subscriber(const std::string& name, const std::string& address, const std::string& routed_prefixes = "") {
    ++day_;
    apply_changes(client_, {{.name = name,
                             .public_key = Key{1},
                             .ipv4_address = parse_ipv4_address(address),
                             .routed_prefixes = parse_prefix_list(routed_prefixes)}});
  }

  // Also ends the quarantine, as a gateway does.
  void remove_and_free(const std::string& name) {
    ++day_;
    const Subscriber subscriber = remove_subscriber(client_, name);
    for (const std::string& binding : subscriber.record.quarantined_bindings())
      store_.apply_transaction({.writes = {{make_binding_key(binding), std::nullopt}}});
  }

  // Models changes by a release that wrote no history.
  void delete_events(int day) {
    for (const KeyValue& entry : client_.read_prefix(std::string(binding_history_prefix))) {
      if (to_wall_time(parse_ledger_record<provisioning::BindingEvent>(entry).time()) == WallTime(days(day)))
        store_.apply_transaction({.writes = {{entry.key, std::nullopt}}});
    }
  }

  // Returns "BINDING NAME START END" for each interval, with the times in days.
  std::vector<std::string> list_intervals(const std::string& prefix) {
    const auto format_day = [](WallTime time) {
      return time == WallTime::min() ? "" : std::to_string(time.time_since_epoch() / days(1));
    };
    const auto format_bounds = [&](const TimeBounds& time) {
      return format_day(time.earliest) + (time.is_exact() ? "" : ".." + format_day(time.latest));
    };
    std::vector<std::string> lines;
    for (const BindingInterval& interval : read_address_history(client_, *IpPrefix::parse(prefix))) {
      lines.push_back(fmt::format("{} {} {} {}", interval.binding, interval.subscriber_name,
                                  format_bounds(interval.start), interval.end ? format_bounds(*interval.end) : "now"));
    }
    return lines;
  }

  int day_ = 1000;
  MemoryStore store_;
  LedgerClient client_{store_, [this](const std::function<bool()>&) { store_.run_callbacks(); }};
};

TEST_F(HistoryTest, BoundsTheTimeOfACommitThatTheLedgerDelays) {
  bind_subscriber("a", "10.0.1.2");
  store_.before_transaction = [&](const Transaction& transaction) { day_ += transaction.writes.size() > 2 ? 5 : 0; };
  bind_subscriber("a", "10.0.1.3");
  day_ += 10;
  EXPECT_THAT(list_intervals("10.0.1.2/31"), ElementsAre("10.0.1.2 a 1001 1002..1007", "10.0.1.3 a 1002..1007 now"));
}

class ReplacedPoolTest : public HistoryTest {
 protected:
  // 2001:db9:0:203::/64 is that of "mill". In the new pool it belongs to the address that "farm" had.
  ReplacedPoolTest() {
    add_pool(client_, {parse_prefix("10.1.0.0/22"), parse_prefix("2001:db9::/46"), GatewayId{1}});
    bind_subscriber("farm", "10.1.0.2");
    bind_subscriber("mill", "10.1.2.3");
    for (const char* name : {"farm", "mill"}) remove_and_free(name);
    remove_pool(client_, parse_prefix("10.1.0.0/22"));
  }

  void add_new_pool() {
    ++day_;
    add_pool(client_, {parse_prefix("10.1.0.0/22"), parse_prefix("2001:db9::/46"), GatewayId{1}, 0, 56});
    bind_subscriber("shop", "10.1.0.2");
  }

  // Gives the events the form of release 0.4.0.
  void clear_ipv6_prefixes() {
    for (const KeyValue& entry : client_.read_prefix(std::string(binding_history_prefix))) {
      auto event = parse_ledger_record<provisioning::BindingEvent>(entry);
      event.clear_ipv6_prefix();
      store_.write_key(entry.key, event.SerializeAsString());
    }
  }

  // Returns "NAME IPV6_PREFIX" for each interval, with a question mark if it is ambiguous.
  std::vector<std::string> list_holders(const std::string& prefix = "2001:db9:0:203::/64") {
    std::vector<std::string> lines;
    for (const BindingInterval& interval : read_address_history(client_, parse_prefix(prefix))) {
      lines.push_back(fmt::format("{} {}{}", interval.subscriber_name,
                                  interval.ipv6_prefix ? interval.ipv6_prefix->to_string() : "none",
                                  interval.includes(interval.start.latest) ? "" : "?"));
    }
    return lines;
  }
};

TEST_F(ReplacedPoolTest, EachSubscriberHasTheIpv6PrefixOfItsOwnTime) {
  EXPECT_THAT(list_holders(), ElementsAre("mill 2001:db9:0:203::/64"));
  add_new_pool();
  EXPECT_THAT(list_holders(), ElementsAre("shop 2001:db9:0:200::/56", "mill 2001:db9:0:203::/64"));
  EXPECT_THAT(list_holders("10.1.0.2/32"), ElementsAre("farm 2001:db9:0:2::/64", "shop 2001:db9:0:200::/56"));
  EXPECT_THAT(list_holders("2001:db9::/32"), testing::SizeIs(3));
}

TEST_F(ReplacedPoolTest, AnEventOfAnEarlierReleaseIsRightOrUncertain) {
  clear_ipv6_prefixes();
  EXPECT_THAT(list_holders(), ElementsAre("mill 2001:db9:0:203::/64"));
  add_new_pool();
  clear_ipv6_prefixes();
  EXPECT_THAT(list_holders(),
              ElementsAre("farm 2001:db9:0:200::/56?", "shop 2001:db9:0:200::/56", "mill 2001:db9:0:203::/64?"));
  EXPECT_THAT(list_holders("10.1.0.2/32"), ElementsAre("farm none", "shop 2001:db9:0:200::/56"));
  // A restore by that release drops the removed pool.
  store_.apply_transaction({.writes = {{std::string(pool_prefix) + "1", std::nullopt}}});
  EXPECT_THAT(list_holders(), ElementsAre("farm 2001:db9:0:200::/56?", "shop 2001:db9:0:200::/56"));
}

TEST_F(HistoryTest, PrunesDailyAfterARiseOfTheRetention) {
  prune_history(client_, std::nullopt);
  prune_history(client_, 730);
  const std::string key = std::string(request_prefix) + "expired";
  store_.write_key(key, "");
  prune_history(client_, std::nullopt);
  EXPECT_NE(store_.read_key(key).revision, 0);
  ++day_;
  prune_history(client_, std::nullopt);
  EXPECT_EQ(store_.read_key(key).revision, 0);
  day_ += 100;
  store_.write_key(key, "");
  prune_history(client_, std::nullopt);
  EXPECT_NE(store_.read_key(key).revision, 0);
}

TEST_F(HistoryTest, PrunesACommitWindowWithItsLastEvent) {
  store_.before_transaction = [&](const Transaction& transaction) { day_ += transaction.writes.size() > 2 ? 5 : 0; };
  bind_subscriber("current", "10.0.1.2");
  const auto current_windows = read_commit_windows(client_);
  ASSERT_EQ(current_windows.size(), 1);
  bind_subscriber("old", "10.0.1.3");
  remove_and_free("old");
  ASSERT_GT(read_commit_windows(client_).size(), 1);
  store_.before_transaction = [](const Transaction& /*transaction*/) {};
  day_ += 100;
  prune_history(client_, 30);
  EXPECT_EQ(read_commit_windows(client_), current_windows);
}

TEST_F(HistoryTest, KeepsTheKeyOfARequestForItsRetention) {
  ledger::ApiRequest identity;
  identity.set_key_hash(7);
  const ProfileRequest request{{"token:test", identity},
                               [](const auto&, const RequestState& state) { return !state.earlier_content_hash; }};
  set_profile(client_, {"lte", "#1"}, request);
  set_profile(client_, {"lte", "#2"});
  day_ += static_cast<int>(request_retention.count());
  prune_history(client_, 1);
  EXPECT_EQ(set_profile(client_, {"lte", "#1"}, request).text, "#2");
  ++day_;
  prune_history(client_, 400);
  EXPECT_EQ(set_profile(client_, {"lte", "#1"}, request).text, "#1");
}

TEST_F(HistoryTest, GivesOutUnusedAddressesFirstAndThenTheOneThatWasFreedFirst) {
  bind_subscriber("a", "10.0.0.2");
  bind_subscriber("b", "10.0.0.3");
  remove_and_free("b");
  remove_and_free("a");
  std::vector<SubscriberChange> changes;
  while (changes.size() < sum_pool_capacities(client_)) changes.push_back({std::to_string(changes.size()), Key{1}});
  const std::vector<Subscriber> subscribers = add_subscribers(client_, changes);
  EXPECT_EQ(subscribers.rbegin()[1].record.ipv4_address(), parse_ipv4_address("10.0.0.3"));
  EXPECT_EQ(subscribers.back().record.ipv4_address(), parse_ipv4_address("10.0.0.2"));
}

TEST_F(HistoryTest, ListsEachHolderOfAnAddressAndOfItsIpv6Prefix) {
  store_.repeats_transaction = [](const Transaction& transaction) { return transaction.writes.size() > 1; };
  bind_subscriber("a", "10.0.1.2");
  bind_subscriber("neighbour", "10.0.1.20");
  remove_and_free("a");
  bind_subscriber("b", "10.0.1.2");
  bind_subscriber("b", "10.0.1.3");
  bind_subscriber("b", "10.0.1.2");
  for (const char* prefix : {"10.0.1.2/32", "2001:db8:0:102::77/128"}) {
    EXPECT_THAT(list_intervals(prefix),
                ElementsAre("10.0.1.2 a 1001 1003", "10.0.1.2 b 1004 1005", "10.0.1.2 b 1006 now"));
  }
  for (const char* prefix : {"10.0.1.0/27", "10.0.0.0/8", "2001:db8:0:100::/56", "2001::/16"})
    EXPECT_EQ(list_intervals(prefix).size(), 5) << prefix;
  for (const char* prefix : {"10.0.0.0/24", "2001:db8:0:302::/64", "2001:db8::/56"})
    EXPECT_THAT(list_intervals(prefix), IsEmpty()) << prefix;

  const BindingInterval first = read_address_history(client_, parse_prefix("10.0.1.2/32")).front();
  EXPECT_EQ(first.ipv6_prefix, parse_prefix("2001:db8:0:102::/64"));
  EXPECT_TRUE(first.includes(WallTime(days(1001))));
  EXPECT_FALSE(first.may_include(WallTime(days(1001)) - 1us));
  EXPECT_FALSE(first.may_include(WallTime(days(1003))));
}

TEST_F(HistoryTest, FindsRoutedPrefixesOfDifferentLengths) {
  bind_subscriber("a", "10.0.0.2", "203.0.113.0/24 2001:db9::/48");
  remove_and_free("a");
  bind_subscriber("b", "10.0.0.3", "203.0.113.16/28 2001:db9:0:100::/56");
  EXPECT_THAT(list_intervals("203.0.113.17/32"),
              ElementsAre("203.0.113.0/24 a 1001 1002", "203.0.113.16/28 b 1003 now"));
  EXPECT_THAT(list_intervals("203.0.113.32/32"), ElementsAre("203.0.113.0/24 a 1001 1002"));
  EXPECT_THAT(list_intervals("2001:db9:0:1ff::1/128"),
              ElementsAre("2001:db9::/48 a 1001 1002", "2001:db9:0:100::/56 b 1003 now"));
}

TEST_F(HistoryTest, BoundsTheTimesThatAnEarlierReleaseDidNotRecord) {
  bind_subscriber("a", "10.0.0.2");
  delete_events(1001);
  EXPECT_THAT(list_intervals("10.0.0.2/32"), ElementsAre("10.0.0.2 a ..1001 now"));
  remove_and_free("a");
  bind_subscriber("b", "10.0.0.2");
  remove_and_free("b");
  delete_events(1004);
  EXPECT_THAT(list_intervals("10.0.0.2/32"), ElementsAre("10.0.0.2 a ..1002 1002", "10.0.0.2 b 1003 1003..1004"));
  bind_subscriber("c", "10.0.0.2");
  EXPECT_THAT(list_intervals("10.0.0.2/32"),
              ElementsAre("10.0.0.2 a ..1002 1002", "10.0.0.2 b 1003 1003..1005", "10.0.0.2 c 1005 now"));
}

TEST_F(HistoryTest, AuditsEachChangeOnce) {
  bind_subscriber("a", "10.0.0.2");
  bind_subscriber("a", "10.0.0.2");
  bind_subscriber("a2", "10.0.0.3");
  ++day_;
  apply_changes(client_, {{.name = "a", .down_rate_kbps = 7500, .is_suspended = true}});
  remove_and_free("a");
  const std::vector<provisioning::AuditRecord> records = read_audit_log(client_, "a");
  ASSERT_EQ(records.size(), 3);
  EXPECT_EQ(records[0].action(), "add");
  EXPECT_EQ(records[0].actor(), "root@host");
  EXPECT_THAT(records[1].details(), ElementsAre("down_mbps=7.5", "suspended=yes"));
  EXPECT_EQ(records[2].action(), "remove");
  EXPECT_THAT(records[2].details(), ElementsAre("address=none (was 10.0.0.2)"));
  EXPECT_EQ(read_audit_log(client_, "").size(), 5);
}

TEST_F(HistoryTest, PrunesOnlyWhatHasEndedBeforeTheRetention) {
  bind_subscriber("current", "10.0.0.2");
  bind_subscriber("recent", "10.0.0.3");
  bind_subscriber("old", "10.0.0.4");
  remove_and_free("old");
  remove_and_free("recent");
  EXPECT_EQ(prune_history(client_, std::nullopt), 0);
  day_ = 1005 + default_retention_day_count;
  // One interval, and the audit records of the pool and of four changes.
  EXPECT_EQ(prune_history(client_, std::nullopt, estimate_group_clock({0s, 0s})), 6);
  EXPECT_THAT(list_intervals("10.0.0.0/24"), ElementsAre("10.0.0.2 current 1001 now", "10.0.0.3 recent 1002 1005"));
  prune_history(client_, 1000);
  day_ += 100;
  EXPECT_EQ(prune_history(client_, std::nullopt), 0);
  EXPECT_EQ(to_wall_time(read_history_retention(client_).pruned_time()), WallTime(days(1005)));
}

TEST_F(HistoryTest, NeverPrunesTheRecordOfARestore) {
  store_.apply_transaction({.writes = {make_audit_write(restore_subject, "restore", {}, client_.create_stamp())}});
  day_ += 40;
  EXPECT_GT(prune_history(client_, 30), 0);
  EXPECT_EQ(read_audit_log(client_, restore_subject).size(), 1);
}

TEST_F(HistoryTest, PrunesNothingByOneClockThatIsAhead) {
  bind_subscriber("old", "10.0.0.4");
  remove_and_free("old");
  day_ += 730;
  EXPECT_EQ(prune_history(client_, std::nullopt, estimate_group_clock({0s, days(-730)})), 0);
  // The only server that answers shares the local clock.
  EXPECT_THROW(prune_history(client_, std::nullopt, estimate_group_clock({0s})), std::runtime_error);
  EXPECT_EQ(read_audit_log(client_, "old").size(), 2);
  EXPECT_GT(prune_history(client_, default_retention_day_count), 0);
}

TEST(WallTime, ParsesOnlyRfc3339AndAges) {
  EXPECT_EQ(parse_wall_time("90m", parse_wall_time("2026-03-01 19:30:00+01:00")),
            parse_wall_time("2026-03-01T17:00:00Z"));
  EXPECT_EQ(parse_wall_time("4000000000d"), WallTime());
  EXPECT_EQ(format_wall_time(parse_wall_time("2026-03-01T19:30:00.25+01:00")), "2026-03-01T18:30:00.250000Z");
  for (const char* text :
       {"", "2026-03-01", "2026-03-01T19:30:00", "2026-02-30T00:00:00Z", "infinite-past", "infinite-future"})
    EXPECT_THROW(parse_wall_time(text), std::invalid_argument) << text;
}

}  // namespace
}  // namespace stackbond

#include "api/subscriber_search.h"

#include <gmock/gmock.h>

namespace stackbond::ctl {
namespace {

// Subscriber N is named "Site-N", and has the address 100.64.0.0 + N and the prefix 2001:db8:0:N::/64.
std::map<BundleId, ledger::BundleRecord> make_searched_records() {
  std::map<BundleId, ledger::BundleRecord> records;
  for (uint32_t id = 1; id <= 3000; ++id) {
    ledger::BundleRecord& record = records[BundleId{id}];
    record.set_name("Site-" + std::to_string(id));
    record.set_ipv4_address(0x64400000 + id);
    record.set_ipv6_prefix(0x20010db800000000 + id);
  }
  records[BundleId{257}].set_name("a-name-that-is-longer-than-the-others");
  records[BundleId{7}].add_routed_prefixes("203.0.113.16/28");
  records[BundleId{8}].add_routed_prefixes("2001:db8:100::/56");
  records[BundleId{9}].set_is_removed(true);
  return records;
}

TEST(SubscriberSearch, PutsTheExactMatchFirstAndCountsTheRest) {
  const auto records = make_searched_records();
  for (const auto& [text, first_id, match_count] :
       std::initializer_list<std::tuple<const char*, uint32_t, size_t>>{{"100.64.1.1", 257, 111},
                                                                        {"site-30", 30, 12},
                                                                        {"2001:DB8:0:a::1", 10, 1},
                                                                        {"2001:db8:0:a::/64", 10, 1},
                                                                        {"2001:db8:0:b:", 11, 1},
                                                                        {"100.64.2.0/30", 512, 4},
                                                                        {"203.0.113.31", 7, 1},
                                                                        {"203.0.", 7, 1},
                                                                        {"2001:db8:100:ff::5", 8, 1}}) {
    const SearchResult result = search_subscribers(records, text, 50);
    ASSERT_EQ(result.bundle_ids.size(), std::min<size_t>(match_count, 50)) << text;
    EXPECT_EQ(result.bundle_ids.front(), BundleId{first_id}) << text;
    EXPECT_EQ(result.match_count, match_count) << text;
  }
  for (const char* text : {"203.0.113.32", "2001:db8:0:9::1", "::/0", "0.0.0.0/0"}) {
    EXPECT_EQ(search_subscribers(records, text, 50).match_count, 0) << text;
  }
}

}  // namespace
}  // namespace stackbond::ctl

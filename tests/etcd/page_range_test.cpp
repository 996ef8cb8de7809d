#include "ledger/etcd/page_range.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "ledger/keys.h"

namespace stackbond::etcd {
namespace {

struct PagingCost {
  size_t request_count = 0;
  // The keys that etcd would count.
  size_t visit_count = 0;
};

// Expects that the pages hold exactly the `keys` under `prefix`.
PagingCost read_pages(std::vector<std::string> keys, const std::string& prefix) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::vector<std::string> read_keys;
  PagingCost cost;
  PageRange range(prefix);
  for (bool has_next = true; has_next; ++cost.request_count) {
    const auto first = std::ranges::lower_bound(keys, range.get_start());
    const size_t count = std::ranges::lower_bound(keys, range.get_end()) - first;
    std::vector<KeyValue> page;
    for (const std::string& key : std::span(first, std::min(count, PageRange::max_key_count))) {
      page.push_back({key});
      read_keys.push_back(key);
    }
    cost.visit_count += count;
    has_next = range.advance(page, count > page.size());
  }
  std::erase_if(keys, [&](const std::string& key) { return !key.starts_with(prefix); });
  EXPECT_TRUE(read_keys == keys);
  return cost;
}

TEST(PageRange, ReadsASmallPrefixInOneRequest) {
  EXPECT_EQ(read_pages({"a", "b", "b/1", "b/2", "c"}, "b").request_count, 1);
}

TEST(PageRange, VisitsEachKeyOfALargeLedgerAFewTimes) {
  std::vector<std::string> keys;
  for (uint32_t id = 0; id < 400'000; ++id) {
    keys.push_back(make_bundle_key(BundleId{id}));
    keys.push_back(fmt::format("{}names/site-{}", ledger_prefix, id));
    keys.push_back(fmt::format("{}addresses/{}", ledger_prefix, IpAddress::from_ipv4(0x64400000 + id).to_string()));
  }
  const PagingCost cost = read_pages(keys, std::string(ledger_prefix));
  // Pages that extend to the end of the prefix visit each key 60 times.
  EXPECT_LT(cost.visit_count, 8 * keys.size());
  EXPECT_LT(cost.request_count, 500);
}

TEST(PageRange, HandlesTheLowestAndHighestBytes) {
  SeededRandom random(1);
  std::vector<std::string> keys(200'000);
  for (std::string& key : keys) {
    key.resize(1 + random.generate_uint64() % 14);
    for (char& byte : key) byte = std::array{'\0', 'a', '\xfe', '\xff'}.at(random.generate_uint64() % 4);
  }
  for (const char* prefix : {"a", "\xfe", "a\xff"}) read_pages(keys, prefix);
}

}  // namespace
}  // namespace stackbond::etcd

#include "agent/daemon/server_address_book.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

namespace stackbond {
namespace {

std::vector<SocketAddress> make_ipv4_records(uint32_t first, uint32_t count) {
  std::vector<SocketAddress> records;
  for (uint32_t index = 0; index < count; ++index) records.push_back({IpAddress::from_ipv4(first + index), 4700});
  return records;
}

TEST(ServerAddressBookTest, AnswerNeedsAWorkingAddressOfEachWorkingFamily) {
  const std::vector<SocketAddress> ipv4_records = make_ipv4_records(1, 1);
  const SocketAddress ipv6_record = SocketAddress::parse("[2001:db8::1]:4700").value();
  ServerAddressBook book;
  book.set_addresses("uplink", /*is_ipv4=*/true, make_ipv4_records(9, 1));
  book.set_addresses("system", /*is_ipv4=*/true, ipv4_records);
  const std::vector working_addresses{ipv4_records[0], ipv6_record};
  EXPECT_FALSE(book.try_trust_source("system", {}));
  EXPECT_FALSE(book.try_trust_source("system", working_addresses));
  EXPECT_EQ(book.get_lists().size(), 2);
  book.set_addresses("system", /*is_ipv4=*/false, {ipv6_record});
  EXPECT_TRUE(book.try_trust_source("system", working_addresses));
  EXPECT_EQ(book.get_lists(), AddressLists{working_addresses});
}

TEST(ServerAddressBookTest, RotatedRecordsAndMappedAddressesAreNoChange) {
  ServerAddressBook book;
  std::vector<SocketAddress> records = make_ipv4_records(1, 3);
  EXPECT_TRUE(book.set_addresses("system", /*is_ipv4=*/true, records));
  std::ranges::reverse(records);
  EXPECT_FALSE(book.set_addresses("system", /*is_ipv4=*/true, records));
  EXPECT_FALSE(book.set_addresses("system", /*is_ipv4=*/false, records));
}

// The operator replaces the records, sources give true and false answers, and a channel works at times.
TEST(ServerAddressBookTest, HasEachLatestAnswerAndTheLatestOneThatHasWorked) {
  for (uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    ServerAddressBook book;
    std::vector<SocketAddress> records = make_ipv4_records(100, 2);
    std::map<std::string, std::vector<SocketAddress>> answers;
    std::set<std::vector<SocketAddress>> expected_lists;
    std::vector<SocketAddress> confirmed_records;
    for (uint32_t step = 2; step < 40; ++step) {
      if (random() % 4 == 0) records = make_ipv4_records(100 * step, 1 + random() % 24);
      const std::string source = std::to_string(random() % 3);
      answers[source] = random() % 3 == 0 ? make_ipv4_records(1 + random() % 2, 1) : records;
      book.set_addresses(source, /*is_ipv4=*/true, answers[source]);
      expected_lists.clear();
      for (const auto& [name, answer] : answers) expected_lists.insert(answer);
      if (random() % 2 == 0 && expected_lists.contains(records)) {
        book.confirm_answer(std::array{records[random() % records.size()]});
        confirmed_records = records;
      }
      if (!confirmed_records.empty()) expected_lists.insert(confirmed_records);
      ASSERT_THAT(book.get_lists(), testing::UnorderedElementsAreArray(expected_lists)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace stackbond

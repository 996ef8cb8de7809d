#include "api/change_queue.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "api/token_reader.h"
#include "provisioning/api_tokens.h"
#include "tests/support/memory_store.h"

namespace stackbond::ctl {
namespace {

class ApiLedgerTest : public testing::Test {
 protected:
  MemoryStore store_;
  // The delay lets requests gather.
  LedgerClient client_{store_, [this](const auto& /*is_done*/) {
                         std::this_thread::sleep_for(200us);
                         store_.run_callbacks();
                       }};
};

TEST_F(ApiLedgerTest, AConflictFailsOnlyItsOwnRequestOfABatch) {
  add_pool(client_, {parse_prefix("10.0.0.0/24"), {}, GatewayId{1}});
  ChangeQueue queue(client_);
  std::vector<std::future<std::optional<Subscriber>>> results;
  for (int index = 0; index < 40; ++index) {
    SubscriberChange change{.name = "site-" + std::to_string(index % 4 == 1 ? 1 : index),
                            .may_lack_key = true,
                            .remote_request = {{{"token:test"}, [](const Subscriber&, auto) { return true; }}}};
    if (index % 4 == 0) change.ipv4_address = parse_ipv4_address("10.0.0.200");
    results.push_back(std::async(std::launch::async, [&queue, change] { return queue.commit_change(change); }));
  }
  std::set<uint32_t> addresses;
  int conflict_count = 0;
  for (auto& result : results) {
    try {
      addresses.insert(result.get().value().record.ipv4_address());
    } catch (const std::runtime_error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("10.0.0.200"));
      ++conflict_count;
    }
  }
  EXPECT_EQ(conflict_count, 9);
  EXPECT_EQ(addresses.size(), 22);
  EXPECT_EQ(client_.list_bundles().size(), 22);
}

TEST_F(ApiLedgerTest, TheLedgerHasNoTokenAndARemovedOneStaysInvalid) {
  const std::string token = add_api_token(client_, "billing", ApiRole::provision);
  const auto find_role = [this](const std::string& text) {
    return verify_api_token(text, TokenReader(client_).read_token(get_api_token_name(text)));
  };
  EXPECT_EQ(find_role(token), ApiRole::provision);
  EXPECT_EQ(find_role(token + '0'), std::nullopt);
  EXPECT_THROW(add_api_token(client_, "billing", ApiRole::admin), std::runtime_error);
  for (const KeyValue& entry : client_.read_prefix("/"))
    EXPECT_THAT(entry.value, testing::Not(testing::HasSubstr(token.substr(token.size() - 16))));
  remove_api_token(client_, "billing");
  EXPECT_EQ(find_role(token), std::nullopt);
  EXPECT_EQ(find_role(add_api_token(client_, "billing", ApiRole::read)), ApiRole::read);
  EXPECT_EQ(find_role(token), std::nullopt);
}

TEST_F(ApiLedgerTest, EachOfManyConcurrentTokenReadsSeesTheWritesBeforeIt) {
  std::mutex store_mutex;
  LedgerClient client(store_, [&](const auto& /*is_done*/) {
    std::unique_lock lock(store_mutex);
    store_.run_callbacks();
    lock.unlock();
    std::this_thread::sleep_for(200us);
  });
  TokenReader reader(client);
  const auto check_reads = [&](const std::string& name) {
    for (int index = 0; index < 30; ++index) {
      std::unique_lock lock(store_mutex);
      store_.write_key(make_api_token_key(name), std::to_string(index));
      lock.unlock();
      EXPECT_EQ(reader.read_token(name).value, std::to_string(index));
    }
  };
  std::vector<std::jthread> threads(16);
  for (size_t index = 0; index < threads.size(); ++index)
    threads[index] = std::jthread(check_reads, std::to_string(index));
}

}  // namespace
}  // namespace stackbond::ctl

#include <gmock/gmock.h>

#include "ctl/maintenance.h"
#include "ledger/keys.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

TEST(DrainCommit, ChecksAgainAfterAConcurrentDrain) {
  MemoryStore store;
  LedgerClient client(store, [&](const std::function<bool()>& /*is_done*/) { store.run_callbacks(); });
  const auto check_capacity = [&] {
    if (!list_drain_keys(client).empty()) throw std::length_error("no free slot");
    set_server_drained(client, ServerId{2}, true);
  };
  EXPECT_THROW(commit_drain(client, make_drain_key(ServerId{1}), check_capacity), std::length_error);
  EXPECT_THAT(list_drain_keys(client), testing::ElementsAre(make_drain_key(ServerId{2})));
}

}  // namespace
}  // namespace stackbond

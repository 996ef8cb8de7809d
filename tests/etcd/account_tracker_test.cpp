#include "restore/account_tracker.h"

#include <gmock/gmock.h>

#include "ledger/account_record.h"
#include "ledger/etcd/etcd_store.h"
#include "ledger/keys.h"
#include "provisioning/ledger_client.h"
#include "tests/etcd/cluster/local_cluster.h"

namespace stackbond {
namespace {

// A gateway holds shard 1 and is the standby of shard 2. It counts 100 bytes per query, and exits after the third.
management::Response answer_tracker_query(uint64_t& sent_bytes) {
  if (sent_bytes == 300) throw std::runtime_error("the connection is closed");
  sent_bytes += 100;
  management::Response response;
  response.mutable_gateway()->add_shards()->set_shard_id(1);
  for (const uint32_t id : {1, 2}) {
    ledger::Account account;
    account.set_bundle_id(id);
    account.set_sent_bytes(sent_bytes);
    management::CachedRecord& cached = *response.mutable_record_page()->add_records();
    cached.set_bundle_id(id);
    cached.set_shard_id(id);
    cached.set_account(account.SerializeAsString());
  }
  return response;
}

TEST(AccountTracker, DoesNotWaitForAGatewayWithoutShards) {
  const auto send_request = [](const management::Request& /*request*/) {
    management::Response response;
    response.mutable_gateway()->set_gateway_id(1);
    return response;
  };
  const SurveyOptions options{.extra_addresses = {*SocketAddress::parse("127.0.0.1:4703")},
                              .connect = [&](const SocketAddress& /*address*/) { return send_request; }};
  EXPECT_THAT(AccountTracker(options, {}, {}, 10s).wait_for_gateways(), testing::IsEmpty());
}

TEST(AccountTracker, StoresTheHoldersLastAccountsUnlessItHasWrittenOthers) {
  const LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  LedgerClient client(store);
  uint64_t sent_bytes = 0;
  const SurveyOptions options{.extra_addresses = {*SocketAddress::parse("127.0.0.1:4703")},
                              .connect = [&](const SocketAddress& /*address*/) {
                                return [&](const management::Request&) { return answer_tracker_query(sent_bytes); };
                              }};
  EXPECT_THAT(AccountTracker(options, {}, cluster.get_options(), 10s).wait_for_gateways(), testing::IsEmpty());
  const std::vector<KeyValue> entries = client.read_prefix(make_account_prefix(ShardId{1}));
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(sum_traffic_bytes(parse_ledger_record<ledger::AccountChunk>(entries[0]).accounts(0)), 300);
  EXPECT_TRUE(client.read_prefix(make_account_prefix(ShardId{2})).empty());

  // The gateway has stored its final accounts.
  sent_bytes = 0;
  EXPECT_THAT(AccountTracker(options, {}, cluster.get_options(), 10s).wait_for_gateways(), testing::IsEmpty());
  EXPECT_EQ(client.read_keys({entries[0].key})[0].revision, entries[0].revision);
}

}  // namespace
}  // namespace stackbond

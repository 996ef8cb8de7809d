#include "tests/subscribers/provisioned_group.h"
#include "wire/trunk.h"

namespace stackbond {
namespace {

class FinalBytesTest : public ProvisionedGroup {
 protected:
  // A fenced owner reports its downstream total in a claim of its ended epoch.
  void send_stale_claim(Term term, uint64_t total_bytes) {
    const StreamId stream_id{1'000'000};
    StreamClient client(group_key, StreamPurpose::trunk, [&](ByteView data) {
      gateway_.handle_stream_data(stream_id, data, now_);
      return gateway_streams_.take_output(stream_id);
    });
    BundleAccount account;
    account.record_earlier_bytes(total_bytes);
    client.get_stream().send_message(trunk::encode_signal({trunk::SignalKind::open, ShardId{1}, trunk::Token{1}}));
    client.get_stream().send_message(trunk::OwnerRecords::encode_message(
        trunk::Claim{.bundle_id = bundle_id, .term = term, .account = account, .shard_id = ShardId{1}}));
    client.receive_messages();
  }

  ledger::Account read_owner_account() {
    ledger::Account account;
    for (Server& server : servers_) {
      const management::Response response = query_server(server);
      for (const auto& bundle : response.owned_bundles()) EXPECT_TRUE(account.MergeFromString(bundle.account()));
    }
    return account;
  }
};

TEST_F(FinalBytesTest, ReachTheAccountCopyOfTheCurrentOwner) {
  const Term ended_term = agent_->get_term().value();
  restart_agent();
  const std::optional<Term> term = agent_->get_term();
  send_stale_claim(ended_term, 9000);
  run_for(100ms);
  EXPECT_EQ(read_owner_account().closed_down().delivered_bytes(), 9000);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
  EXPECT_EQ(agent_->get_term(), term);
}

}  // namespace
}  // namespace stackbond

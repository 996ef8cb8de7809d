#include "ledger/account_record.h"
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
    const Account account({.key = Generation{1}, .terms = {{.key = term, .owner = {.sent_bytes = total_bytes}}}});
    client.get_stream().send_message(trunk::encode_signal({trunk::SignalKind::open, ShardId{1}, trunk::Token{1}}));
    client.get_stream().send_message(trunk::OwnerRecords::encode_message(
        trunk::Claim{.bundle_id = bundle_id, .term = term, .shard_id = ShardId{1}, .account = account.encode_bytes()}));
    client.receive_messages();
  }

  uint64_t read_stored_bytes() {
    ledger::AccountChunk chunk;
    EXPECT_TRUE(chunk.ParseFromString(store_.read_key(make_account_prefix(ShardId{1}) + "0").value));
    return read_account(chunk.accounts().at(0)).compute_totals().down.delivered_bytes;
  }
};

TEST_F(FinalBytesTest, ReachTheLedgerAndChangeNoTerm) {
  const Term ended_term = agent_->get_term().value();
  restart_agent();
  const std::optional<Term> term = agent_->get_term();
  send_stale_claim(ended_term, 9000);
  run_for(1s);
  EXPECT_EQ(read_stored_bytes(), 9000);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
  EXPECT_EQ(agent_->get_term(), term);
}

}  // namespace
}  // namespace stackbond

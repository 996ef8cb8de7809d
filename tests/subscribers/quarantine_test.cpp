#include "gateway/shard/address_quarantine.h"
#include "ledger/etcd/transaction_batch.h"
#include "ledger/subscriber_record.h"
#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

using testing::ElementsAre;

class GatewayQuarantine : public GatewayTest {
 protected:
  GatewayQuarantine() {
    store_.write_key(address_key_, "7");
    removed_.set_gateway_id(1);
    removed_.set_epoch(2);
    removed_.set_is_removed(true);
    removed_.add_quarantined_bindings("100.64.0.2");
    write_record(bundle_id, removed_);
  }

  void write_record(BundleId id, const ledger::BundleRecord& record) {
    store_.apply_transaction({.writes = {{make_bundle_key(id), record.SerializeAsString()}, make_notice(id, record)}});
    run_for(0s);
  }

  void run_for(Duration duration) {
    for (const TimePoint time : {now_, now_ + duration}) {
      store_.run_callbacks();
      gateway_->poll(now_ = time);
    }
    store_.run_callbacks();
  }

  [[nodiscard]] bool is_address_free() const { return store_.read_key(address_key_).revision == 0; }

  std::string address_key_ = make_binding_key("100.64.0.2");
  ledger::BundleRecord removed_;
};

TEST_F(GatewayQuarantine, StartsAgainAfterARestart) {
  run_for(quarantine_duration - 1s);
  restart_gateway();
  run_for(quarantine_duration - 1s);
  EXPECT_FALSE(is_address_free());
  run_for(1s);
  EXPECT_TRUE(is_address_free());
}

TEST_F(GatewayQuarantine, EachBindingHasItsOwnTime) {
  const std::string route_key = make_binding_key("203.0.113.0/28");
  store_.write_key(route_key, "7");
  run_for(100s);
  removed_.add_quarantined_bindings("203.0.113.0/28");
  write_record(bundle_id, removed_);
  run_for(quarantine_duration - 101s);
  EXPECT_FALSE(is_address_free());
  removed_.set_epoch(3);
  write_record(bundle_id, removed_);
  run_for(1s);
  EXPECT_TRUE(is_address_free());
  run_for(99s);
  EXPECT_NE(store_.read_key(route_key).revision, 0);
  run_for(1s);
  EXPECT_EQ(store_.read_key(route_key).revision, 0);
}

TEST_F(GatewayQuarantine, FreesMoreBindingsThanOneTransactionHolds) {
  for (int index = 0; index < 200; ++index) {
    removed_.add_quarantined_bindings("203.0.113." + std::to_string(index) + "/32");
    store_.write_key(make_binding_key(*removed_.quarantined_bindings().rbegin()), "7");
  }
  write_record(bundle_id, removed_);
  store_.before_transaction = [](const Transaction& transaction) { EXPECT_TRUE(etcd::fits_in_batch(transaction)); };
  run_for(quarantine_duration);
  for (int round = 0; round < 3; ++round) run_for(2s);
  for (const std::string& binding : removed_.quarantined_bindings())
    EXPECT_EQ(store_.read_key(make_binding_key(binding)).revision, 0) << binding;
}

TEST_F(GatewayQuarantine, EndsAlthoughTheNoticeIsNewerThanTheRecord) {
  store_.apply_transaction({.writes = {make_notice(bundle_id, removed_)}});
  run_for(quarantine_duration);
  run_for(2s);
  EXPECT_TRUE(is_address_free());
}

TEST_F(GatewayQuarantine, KeepsAChangeThatCameWithoutANotice) {
  removed_.set_epoch(3);
  store_.write_key(make_bundle_key(bundle_id), removed_.SerializeAsString());
  run_for(quarantine_duration);
  run_for(2s);
  EXPECT_TRUE(is_address_free());
  ledger::BundleRecord record;
  ASSERT_TRUE(record.ParseFromString(store_.read_key(make_bundle_key(bundle_id)).value));
  EXPECT_EQ(record.epoch(), 3);
}

TEST_F(GatewayQuarantine, LateClaimOfTheRemovedBundleDoesNotTakeTheAddressBack) {
  run_for(quarantine_duration);
  ledger::BundleRecord next;
  next.set_gateway_id(1);
  next.set_ipv4_address(site_addresses.ipv4_address);
  write_record(BundleId{8}, next);
  EXPECT_THAT(connect_trunk(first_owner).send_claim(1), ElementsAre("fenced 1"));
  send_core_packets(1);
  EXPECT_EQ(get_counters().down().lost_packets(), 0);
  EXPECT_EQ(get_counter("unknown_destination_packets"), 0);
}

}  // namespace
}  // namespace stackbond

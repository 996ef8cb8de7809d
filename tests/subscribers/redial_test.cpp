// How soon a site returns after refusals, in virtual time.

#include "ledger/shard_notice.h"
#include "tests/subscribers/provisioned_group.h"

namespace stackbond {
namespace {

class Redial : public ProvisionedGroup {
 protected:
  void flap_channel(ChannelIndex channel) {
    for (const bool is_available : {false, true}) agent_->set_channel_available(channel, is_available, now_);
  }

  void write_record(const ledger::BundleRecord& record) {
    store_.write_key(make_bundle_key(bundle_id), record.SerializeAsString());
    const Transaction::Write notice = make_notice(bundle_id, record);
    store_.write_key(notice.key, notice.value.value());
  }

  void rotate_key() {
    site_keys_ = make_keys();
    change_site({.next_public_key = site_keys_.public_key});
    agent_->change_keys(site_keys_);
  }

  // Returns the longest time between two refusals.
  Duration measure_longest_pause(Duration duration) {
    Duration longest_pause{};
    for (TimePoint refusal_time = now_, end_time = now_ + duration; now_ < end_time; run_for(100ms)) {
      if (!std::exchange(refusals_, {}).empty()) refusal_time = now_;
      longest_pause = std::max(longest_pause, now_ - refusal_time);
    }
    return longest_pause;
  }
};

TEST_F(Redial, FlapsPostponeNoAttempt) {
  change_site({.is_suspended = true});
  run_for(15s);
  for (int count = 0; count < 6; ++count) {
    flap_channel(count % 2);
    run_for(100ms);
  }
  EXPECT_LT(measure_longest_pause(30s), 8s);
}

TEST_F(Redial, SilentChannelPassesItsTurnOn) {
  change_site({.is_suspended = true});
  run_for(15s);
  filter_datagram_ = [](const RecordedDatagram& datagram) {
    return datagram.port != Port::site || datagram.index == 0;
  };
  EXPECT_LT(measure_longest_pause(30s), 9s);
}

TEST_F(Redial, AgentReplacesARetiredRequest) {
  filter_datagram_ = [](const RecordedDatagram& datagram) { return datagram.port != Port::agent; };
  ledger::BundleRecord record = read_record();
  end_sessions(record);
  write_record(record);
  run_for(100ms);
  site_address_.clear();
  start_agent();
  run_for(2s);
  // As when another router with the same key has joined meanwhile.
  record = read_record();
  record.add_retired_request_ids(record.session().request_id());
  end_sessions(record);
  write_record(record);
  run_for(1s);
  filter_datagram_ = {};
  run_for(3s);
  EXPECT_EQ(site_address_, "100.64.0.2");
}

TEST_F(Redial, ChannelJoinsABundleWithoutAnOwnerAfterAKeyRotation) {
  rotate_key();
  run_for(4s);
  ledger::BundleRecord record = read_record();
  fence_owner(record);
  write_record(record);
  run_for(50ms);
  flap_channel(0);
  run_for(500ms);
  EXPECT_THAT(refusals_, testing::IsEmpty());
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
}

TEST_F(Redial, NewKeyThatPrecedesTheOwnersRecordIsNotReportedAsRefused) {
  site_keys_ = make_keys();
  agent_->change_keys(site_keys_);
  run_for(100ms);
  change_site({.next_public_key = site_keys_.public_key});
  run_for(2s);
  EXPECT_THAT(resumption_refusals_, testing::IsEmpty());
  EXPECT_EQ(read_record().public_key(), to_byte_string(site_keys_.public_key));
}

TEST_F(Redial, AnswerToTheFormerKeyDoesNotEndARotation) {
  filter_datagram_ = [](const RecordedDatagram& datagram) { return datagram.port != Port::site; };
  rotate_key();
  run_for(50ms);
  filter_datagram_ = {};
  flap_channel(0);
  run_for(2s);
  EXPECT_EQ(read_record().public_key(), to_byte_string(site_keys_.public_key));
}

}  // namespace
}  // namespace stackbond

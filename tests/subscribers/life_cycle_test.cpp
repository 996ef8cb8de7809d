// An operator's changes to a connected subscriber, in virtual time.

#include "gateway/shard/address_quarantine.h"
#include "ledger/shard_notice.h"
#include "tests/subscribers/provisioned_group.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

DatagramType read_type(const RecordedDatagram& datagram) {
  return std::get<ChannelHeader>(parse_channel_header(datagram.bytes)).type;
}

class SubscriberLifeCycle : public ProvisionedGroup {
 protected:
  // Returns false if the address is bound or in quarantine.
  bool try_bind_first_address() {
    try {
      apply_changes(client_,
                    {{.name = "next", .public_key = Key{9}, .ipv4_address = parse_ipv4_address("100.64.0.2")}});
      return true;
    } catch (const std::runtime_error& error) {
      EXPECT_THAT(error.what(), HasSubstr("quarantine"));
      return false;
    }
  }

  void disconnect_site() {
    filter_datagram_ = [](const RecordedDatagram& datagram) { return datagram.port != Port::agent; };
  }

  // Offers 8 Mbit/s in each direction, and returns the Mbit/s delivered downstream and upstream.
  std::pair<double, double> measure_rates() {
    const Bytes packet = make_ip_packet(make_address("100.64.0.2"), make_address("100.64.0.2"), 1000);
    const auto offer_load = [&](int millisecond_count) {
      for (int index = 0; index < millisecond_count; ++index) {
        agent_->enqueue_packet(packet, now_);
        gateway_.handle_core_packet(packet);
        if (index % 2 == 1) run_for(2ms);
      }
    };
    offer_load(2000);
    const size_t down_count = downstream_count;
    const size_t up_count = core_port.written.size();
    offer_load(2000);
    return {static_cast<double>(downstream_count - down_count) / 250,
            static_cast<double>(core_port.written.size() - up_count) / 250};
  }
};

TEST_F(SubscriberLifeCycle, AddressIsFreedOnlyAfterASiteThatMissedItsRemovalHasGivenItUp) {
  disconnect_site();
  remove_subscriber(client_, "site");
  run_for(address_lease_duration - 2s);
  EXPECT_EQ(site_address_, "100.64.0.2");
  EXPECT_FALSE(try_bind_first_address());
  run_for(3s);
  EXPECT_EQ(site_address_, "");
  run_for(quarantine_duration - address_lease_duration - 2s);
  EXPECT_FALSE(try_bind_first_address());
  run_for(2s);
  EXPECT_THAT(read_record().quarantined_bindings(), IsEmpty());
  EXPECT_TRUE(try_bind_first_address());
}

TEST_F(SubscriberLifeCycle, LeaseReturnsWithTheSameSession) {
  filter_datagram_ = [](const RecordedDatagram& datagram) { return datagram.port != Port::site; };
  run_for(address_lease_duration + 5s);
  EXPECT_EQ(site_address_, "");
  filter_datagram_ = {};
  run_for(3s);
  EXPECT_EQ(site_address_, "100.64.0.2");
  EXPECT_EQ(session_count_, 1);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
}

TEST_F(SubscriberLifeCycle, LeaseReturnsBeforeTheFirstDeliveryAndOnlyWithAnAuthenticDatagram) {
  std::vector<RecordedDatagram> delayed_datagrams;
  filter_datagram_ = [&](const RecordedDatagram& datagram) {
    if (datagram.port == Port::agent) delayed_datagrams.push_back(datagram);
    return datagram.port != Port::agent;
  };
  ASSERT_EQ(count_deliveries("100.64.0.2"), 1);
  filter_datagram_ = [](const RecordedDatagram& datagram) {
    return datagram.port != Port::site && datagram.port != Port::agent;
  };
  run_for(address_lease_duration + 5s);
  const size_t initial_count = downstream_count;
  for (const std::string expected_address : {"", "100.64.0.2"}) {
    for (RecordedDatagram& datagram : delayed_datagrams) {
      // The first iteration corrupts the authentication tag, and the second restores it.
      datagram.bytes.back() ^= 1;
      agent_->handle_datagram(static_cast<ChannelIndex>(datagram.index), datagram.bytes, now_);
    }
    EXPECT_EQ(site_address_, expected_address);
  }
  EXPECT_EQ(downstream_count, initial_count + 1);
}

TEST_F(SubscriberLifeCycle, SuspensionStopsTrafficWithItsReasonAndKeepsTheAddress) {
  change_site({.is_suspended = true});
  run_for(10ms);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 0);
  run_for(3s);
  EXPECT_THAT(refusals_, ElementsAre(RefusalReason::suspended_subscriber));
  EXPECT_EQ(site_address_, "");
  change_site({.is_suspended = false});
  run_for(8s);
  EXPECT_EQ(site_address_, "100.64.0.2");
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
}

TEST_F(SubscriberLifeCycle, SuspensionStopsTrafficThatTheGatewayDoesNotFence) {
  store_.unwatched_prefix = make_notice(bundle_id, read_record()).key;
  change_site({.is_suspended = true});
  run_for(300ms);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 0);
  run_for(3s);
  EXPECT_THAT(refusals_, ElementsAre(RefusalReason::suspended_subscriber));
  change_site({.is_suspended = false});
  run_for(8s);
  // The repeats of the notice do not affect the next epoch.
  const std::optional<Term> term = agent_->get_term();
  run_for(20s);
  EXPECT_EQ(agent_->get_term(), term);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
}

TEST_F(SubscriberLifeCycle, GatewayHasBilledEachPacketBeforeTheSiteReceivesIt) {
  // No trunk has this identifier.
  const StreamId query_id{1'000'000};
  StreamClient client(group_key, StreamPurpose::management, [&](ByteView data) {
    gateway_.handle_stream_data(query_id, data, now_);
    return gateway_streams_.take_output(query_id);
  });
  const auto read_billed_bytes = [&] {
    return client.query_bundle(bundle_id).bundle_counters(0).down().delivered_bytes();
  };
  const Bytes packet = make_ip_packet(make_address("100.64.0.2"), make_address("100.64.0.2"), 1000);
  const uint64_t initial_bytes = read_billed_bytes();
  const size_t initial_count = downstream_count;
  for (size_t count = 1; count <= 20; ++count) {
    gateway_.handle_core_packet(packet);
    for (int step = 0; step < 100 && downstream_count < initial_count + count; ++step) run_for(1ms);
    ASSERT_EQ(read_billed_bytes(), initial_bytes + count * packet.size());
  }
}

TEST_F(SubscriberLifeCycle, ReplayedRefusalOfASuspensionEndsNoLaterSession) {
  change_site({.is_suspended = true});
  run_for(4s);
  const std::vector<RecordedDatagram> recorded = history;
  change_site({.is_suspended = false});
  run_for(8s);
  for (const RecordedDatagram& datagram : recorded) {
    if (datagram.port == Port::agent) inject_datagram(datagram);
  }
  EXPECT_EQ(site_address_, "100.64.0.2");
}

TEST_F(SubscriberLifeCycle, AddressChangeStartsASessionAndQuarantinesTheOldAddress) {
  change_site({.ipv4_address = parse_ipv4_address("100.64.0.5")});
  run_for(4s);
  EXPECT_EQ(site_address_, "100.64.0.5");
  EXPECT_EQ(count_deliveries("100.64.0.5"), 2);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 0);
  EXPECT_FALSE(try_bind_first_address());
}

TEST_F(SubscriberLifeCycle, RoutedPrefixesFollowTheRecordWithinOneTerm) {
  const std::optional<Term> term = agent_->get_term();
  EXPECT_EQ(count_deliveries("203.0.113.15"), 0);
  change_site({.routed_prefixes = parse_prefix_list("203.0.113.0/28 2001:db8:100::/56")});
  run_for(10ms);
  EXPECT_EQ(count_deliveries("203.0.113.15"), 2);
  EXPECT_EQ(count_deliveries("203.0.113.16"), 0);
  EXPECT_EQ(count_deliveries("2001:db8:100:ff::1"), 2);
  EXPECT_EQ(count_deliveries("2001:db8:100:100::1"), 0);
  change_site({.routed_prefixes = parse_prefix_list("2001:db8:100::/56")});
  EXPECT_EQ(count_deliveries("203.0.113.15"), 0);
  EXPECT_EQ(agent_->get_term(), term);
}

TEST_F(SubscriberLifeCycle, NewPrefixIsNoSourceUntilTheRouterHasItsRoute) {
  change_site({.routed_prefixes = parse_prefix_list("203.0.113.16/28")});
  run_for(200ms);
  core_port.foreign_routes = {{0, make_address("203.0.113.0")}};
  change_site({.routed_prefixes = parse_prefix_list("203.0.113.0/24")});
  EXPECT_EQ(count_deliveries("203.0.113.17"), 2);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
  EXPECT_EQ(count_deliveries("203.0.113.99"), 1);
  core_port.foreign_routes.clear();
  run_for(50ms);
  EXPECT_EQ(count_deliveries("203.0.113.99"), 2);
}

TEST_F(SubscriberLifeCycle, SiteCannotSendFromTheAddressOrPrefixOfAnother) {
  apply_changes(client_,
                {{.name = "other", .public_key = Key{9}, .routed_prefixes = parse_prefix_list("203.0.113.0/28")}});
  EXPECT_EQ(count_deliveries("100.64.0.3"), 0);
  EXPECT_EQ(count_deliveries("203.0.113.1"), 0);
}

TEST_F(SubscriberLifeCycle, SubscriberCannotJoinTheBundleOfAnother) {
  const KeyPair keys = make_keys();
  apply_changes(client_, {{"other", keys.public_key}});
  const std::string state = describe_state();
  inject_datagram({Port::site, 0, make_request(keys)});
  run_for(1s);
  EXPECT_EQ(describe_state(), state);
}

TEST_F(SubscriberLifeCycle, RatePlanChangesWithinOneTermAndOutlivesIt) {
  const auto is_near = [](double down, double up) {
    return testing::Pair(testing::DoubleNear(down, down / 100), testing::DoubleNear(up, up / 100));
  };
  const std::optional<Term> term = agent_->get_term();
  change_site({.down_rate_kbps = 4000, .up_rate_kbps = 2000});
  EXPECT_THAT(measure_rates(), is_near(4, 2));
  EXPECT_FALSE(read_record().has_unapplied_change());
  EXPECT_EQ(agent_->get_term(), term);
  restart_agent();
  EXPECT_THAT(measure_rates(), is_near(4, 2));
  change_site({.down_rate_kbps = 0, .up_rate_kbps = 0});
  run_for(5s);
  EXPECT_THAT(measure_rates(), is_near(8, 8));
}

TEST_F(SubscriberLifeCycle, KeyRotationKeepsTheTermAndRetiresTheOldKey) {
  const std::optional<Term> term = agent_->get_term();
  const KeyPair old_keys = std::exchange(site_keys_, make_keys());
  change_site({.next_public_key = site_keys_.public_key});
  // The owner has not heard of the new key yet.
  agent_->change_keys(site_keys_);
  exchange_packets(600);
  EXPECT_EQ(downstream_count, 600);
  EXPECT_EQ(core_port.written.size(), 600);
  EXPECT_EQ(agent_->get_term(), term);
  EXPECT_EQ(read_record().public_key(), to_byte_string(site_keys_.public_key));
  EXPECT_EQ(read_record().next_public_key(), "");

  const std::string state = describe_state();
  inject_datagram({Port::site, 0, make_request(old_keys)});
  run_for(1s);
  EXPECT_EQ(describe_state(), state);
}

TEST_F(SubscriberLifeCycle, BothKeysJoinUntilTheNewOneIsUsed) {
  const KeyPair new_keys = make_keys();
  change_site({.next_public_key = new_keys.public_key});
  restart_agent();
  EXPECT_NE(read_record().next_public_key(), "");
  site_keys_ = new_keys;
  restart_agent();
  EXPECT_EQ(read_record().public_key(), to_byte_string(new_keys.public_key));
}

// The owner hears nothing of the ledger's new secret before the old key is removed.
TEST_F(SubscriberLifeCycle, SessionResumesAfterAGroupKeyChange) {
  constexpr Key new_key{2};
  for (const std::vector<Key>& keys : {std::vector{group_key, new_key}, {new_key, group_key}, {new_key}}) {
    for (Server& server : servers_) server.options.group_key.set_keys(keys);
    gateway_keyring_.set_keys(keys);
    run_for(100ms);
  }
  // After this silence the agent asks to resume its session.
  filter_datagram_ = [](const RecordedDatagram& datagram) {
    if (datagram.port == Port::site) return read_type(datagram) == DatagramType::join_request;
    return datagram.port != Port::agent || read_type(datagram) != DatagramType::data;
  };
  run_for(4s);
  filter_datagram_ = {};
  run_for(2s);
  EXPECT_EQ(session_count_, 1);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
}

TEST_F(SubscriberLifeCycle, RevokedKeyLosesItsSession) {
  const KeyPair new_keys = make_keys();
  change_site({.next_public_key = new_keys.public_key, .revokes_current_key = true});
  run_for(5s);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 0);
  agent_->change_keys(new_keys);
  run_for(1s);
  EXPECT_EQ(count_deliveries("100.64.0.2"), 2);
}

}  // namespace
}  // namespace stackbond

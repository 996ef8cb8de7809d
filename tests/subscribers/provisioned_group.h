#pragma once

#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "provisioning/provisioning.h"
#include "provisioning/provisioning_keys.h"
#include "tests/bad_input/wired_group.h"
#include "wire/handshake.h"

namespace stackbond {

inline IpAddress make_address(const char* text) { return *IpAddress::parse(text); }

// A WiredGroup whose site is the subscriber "site", with 100.64.0.2 from a pool of five addresses.
class ProvisionedGroup : public testing::Test, public WiredGroup {
 protected:
  ProvisionedGroup() {
    for (const std::string& key : {std::string(last_id_key), make_name_key("site"), make_binding_key("100.64.0.2")}) {
      store_.write_key(key, "1");
    }
  }

  ledger::BundleRecord read_record() { return find_subscriber(client_, "site")->record; }

  void change_site(SubscriberChange change) {
    change.name = "site";
    apply_changes(client_, {change});
  }

  // Returns how many of one packet in each direction arrive for `address`.
  size_t count_deliveries(const char* address) {
    const size_t count_before = core_port.written.size() + downstream_count;
    agent_->enqueue_packet(make_ip_packet(make_address(address), make_address(address)), now_);
    gateway_.handle_core_packet(make_ip_packet(make_address(address), make_address(address)));
    run_for(200ms);
    return core_port.written.size() + downstream_count - count_before;
  }

  // Returns a join request with a new ephemeral key.
  Bytes make_request(const KeyPair& keys, ChannelIndex channel = 0) {
    const NoiseInitiator handshake(keys, identity_.public_key, random_.generate_array<sizeof(Key)>(),
                                   make_noise_prologue(bundle_id), encode_to_bytes(JoinRequestPayload()));
    return make_join_request(bundle_id, channel, handshake.get_request(), identity_.public_key);
  }

  KeyPair make_keys() { return KeyPair::from_private_key(random_.generate_array<sizeof(Key)>()); }

  void deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& source_address) override {
    RecordedDatagram copy = datagram;
    if (!filter_datagram_ || filter_datagram_(copy)) WiredGroup::deliver_datagram(copy, source_address);
  }

  void handle_session_started(const SubscriberAddresses& addresses) override {
    ++session_count_;
    site_address_ = IpAddress::from_ipv4(addresses.ipv4_address).to_string();
  }
  void handle_lease_renewed(const SubscriberAddresses& addresses) override {
    site_address_ = IpAddress::from_ipv4(addresses.ipv4_address).to_string();
  }
  void deliver_packet(SequenceNumber /*sequence*/, ByteView /*packet*/) override {
    EXPECT_NE(site_address_, "") << "the agent delivered a packet while the site had no address";
    ++downstream_count;
  }
  void handle_session_ended() override { site_address_.clear(); }
  void handle_lease_expired() override { site_address_.clear(); }
  void handle_join_refused(ChannelIndex /*channel*/, RefusalReason reason, Duration /*delay*/) override {
    refusals_.insert(reason);
  }
  void handle_resumption_refused(RefusalReason reason) override { resumption_refusals_.insert(reason); }

  LedgerClient client_{store_, [this](const std::function<bool()>& /*is_done*/) { store_.run_callbacks(); }};
  // May change a datagram in flight, and returns false to drop it.
  std::function<bool(RecordedDatagram&)> filter_datagram_;
  // The address that the agent uses. Empty if it has none.
  std::string site_address_ = "100.64.0.2";
  std::set<RefusalReason> refusals_;
  std::set<RefusalReason> resumption_refusals_;
};

}  // namespace stackbond

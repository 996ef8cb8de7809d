#include "gateway/forwarding/downstream_sender.h"
#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GatewayHold : public GatewayTest {
 protected:
  // The owner has a packet of 100 bytes, and one of 200 bytes is held.
  GatewayHold() {
    owner.send_claim(1);
    send_core_packets(1, site_address, 100);
    EXPECT_THAT(owner.send_records(trunk::Hold{bundle_id, Epoch{1}, true}), ElementsAre("packet of 100 bytes", "held"));
    send_core_packets(1, site_address, 200);
    EXPECT_THAT(owner.receive_records(), IsEmpty());
  }

  TrunkPeer owner = connect_trunk(first_owner);
};

TEST_F(GatewayHold, NextOwnerGetsTheReturnedPacketsAndThenTheHeldOnes) {
  const Bytes packet = make_ip_packet(site_address, site_address, 100);
  owner.send_records(trunk::DownstreamPacket{bundle_id, Epoch{1}, packet});
  commit_epoch(2, second_owner);
  store_.run_callbacks();
  send_core_packets(1, site_address, 300);

  EXPECT_THAT(connect_trunk(second_owner).send_claim(2),
              ElementsAre("accepted at 0", "packet of 100 bytes", "packet of 200 bytes", "packet of 300 bytes"));
  EXPECT_EQ(get_counters().down().pending_packets(), 3);
  EXPECT_EQ(get_counters().down().lost_packets(), 0);
}

TEST_F(GatewayHold, OwnerGetsThePacketsWhenItCancels) {
  EXPECT_THAT(owner.send_records(trunk::Hold{bundle_id, Epoch{1}, false}), ElementsAre("packet of 200 bytes"));
}

TEST_F(GatewayHold, PacketsWithoutAnOwnerAreCountedAtTheTimeout) {
  commit_epoch(2, second_owner);
  store_.run_callbacks();
  EXPECT_EQ(get_counters().down().lost_packets(), 0);
  now_ += DownstreamSender::hold_timeout;
  EXPECT_EQ(get_counters().down().lost_packets_by_reason().at("no_owner"), 1);
}

TEST_F(GatewayHold, PacketsBeyondTheSizeLimitAreCounted) {
  send_core_packets(DownstreamSender::max_held_bytes / 1024 + 4, site_address, 1024);
  EXPECT_EQ(get_counters().down().queue_dropped_packets(), 5);
}

}  // namespace
}  // namespace stackbond

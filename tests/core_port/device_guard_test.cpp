#include "gateway/daemon/device_guard.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

// A VLAN on a bond of two cards, and a third card.
class SilentDropTest : public testing::Test {
 protected:
  static constexpr unsigned vlan_index = 4;

  [[nodiscard]] std::string find_cause() const { return find_silent_drop_cause(devices_, qdiscs_, vlan_index); }

  std::vector<NetworkDevice> devices_{{.index = 1, .name = "eth0", .master_index = 3},
                                      {.index = 2, .name = "eth1", .master_index = 3},
                                      {.index = 3, .name = "bond0", .kind = "bond"},
                                      {.index = vlan_index, .name = "vlan7", .kind = "vlan", .lower_index = 3},
                                      {.index = 5, .name = "eth2"}};
  std::vector<Qdisc> qdiscs_{{.interface_index = 1, .kind = "mq"},      {.interface_index = 1, .kind = "pfifo_fast"},
                             {.interface_index = 2, .kind = "fq"},      {.interface_index = 3, .kind = "noqueue"},
                             {.interface_index = 4, .kind = "noqueue"}, {.interface_index = 4, .kind = "clsact"},
                             {.interface_index = 5, .kind = "cake"}};
};

TEST_F(SilentDropTest, AcceptsTailDropBelowAVlanAndABond) { EXPECT_EQ(find_cause(), ""); }

TEST_F(SilentDropTest, NamesAnUnknownQdiscOfAnyLowerDevice) {
  for (const std::string kind : {"cake", "red", "fq_codel", "future"}) {
    qdiscs_[2].kind = kind;
    EXPECT_EQ(find_cause(), "sends through the qdisc " + kind + " of eth1, which is not known to drop at the tail");
  }
}

TEST_F(SilentDropTest, NamesAQueueAboveAnotherQueue) {
  qdiscs_[4].kind = "tbf";
  EXPECT_EQ(find_cause(), "sends through a qdisc of vlan7, which hides the drops of eth0");
}

TEST_F(SilentDropTest, AcceptsABridgeOnlyIfNoPortHasAQueue) {
  devices_[2].kind = "bridge";
  qdiscs_.erase(qdiscs_.begin(), qdiscs_.begin() + 3);
  EXPECT_EQ(find_cause(), "sends through the bridge device bond0, which hides the drops of eth0");
  devices_[0].kind = devices_[1].kind = "veth";
  EXPECT_EQ(find_cause(), "");
}

}  // namespace
}  // namespace stackbond

#include "monitoring/bird_monitor.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

constexpr std::string_view protocols_reply = R"(2002-Name       Proto      Table      State  Since         Info
1002-device1    Device     ---        up     01:02:25.801
1006-
1002-10.0.0.253 BGP        ---        up     01:02:28.618  Established
1006-  BGP state:          Established
     Neighbor address: 10.0.0.253
     Neighbor AS:      64601
1002-10.0.0.254 BGP        ---        start  01:02:25.801  Active        Socket: Connection refused
1006-  BGP state:          Active
     Neighbor address: 10.0.0.254%eth0
0000 )";

std::vector<std::string> list_sessions(std::string_view bfd_reply) {
  const management::RoutingStatus status = parse_bird_sessions(protocols_reply, bfd_reply);
  std::vector<std::string> texts;
  for (const management::BgpSession& session : status.sessions()) texts.push_back(session.ShortDebugString());
  return texts;
}

TEST(BirdMonitorTest, ReadsTheIntervalOfABfdSessionThatIsUp) {
  for (const std::string time : {"01:02:28.618", "2027-01-10 01:02:28"}) {
    EXPECT_THAT(list_sessions("1020-bfd1:\n IP address  Interface  State  Since  Interval  Timeout\n"
                              " 10.0.0.253  eth0  Up  " +
                              time +
                              "  0.300  1.200\n"
                              " 10.0.0.254  eth0  Down  " +
                              time + "  1.000  0.000\n0000 \n"),
                testing::ElementsAre(R"(router_address: "10.0.0.253" is_established: true bfd_interval_ms: 300)",
                                     R"(router_address: "10.0.0.254")"));
  }
}

TEST(BirdMonitorTest, ReadsTheSessionsOfAFileWithoutBfd) {
  EXPECT_THAT(
      list_sessions("9001 There is no BFD protocol running\n"),
      testing::ElementsAre(R"(router_address: "10.0.0.253" is_established: true)", R"(router_address: "10.0.0.254")"));
}

}  // namespace
}  // namespace stackbond

#include "tests/bad_input/wired_group.h"

namespace stackbond {
namespace {

// The only working channel does not enter at the owner. It is forwarded and relayed over a fabric with an MTU of 1,500.
class TunnelSizeTest : public testing::Test, protected WiredGroup {
 protected:
  TunnelSizeTest() {
    for (Server& server : servers_) server.options.is_direct_return_enabled = false;
  }

  void deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& source_address) override {
    const bool is_on_channel = datagram.port == Port::site || datagram.port == Port::agent;
    if (!is_on_channel || datagram.index != owner_index_) WiredGroup::deliver_datagram(datagram, source_address);
  }

  void exchange_full_packets(size_t step_count) {
    const IpAddress site = *IpAddress::parse("100.64.0.2");
    const IpAddress core = *IpAddress::parse("198.18.0.1");
    for (size_t index = 0; index < 8 * step_count; ++index) {
      agent_->enqueue_packet(make_ip_packet(site, core, max_packet_size), now_);
      gateway_.handle_core_packet(make_ip_packet(core, site, max_packet_size));
      if (index % 8 == 0) run_for(2ms);
    }
  }

  size_t owner_index_ = query_server(servers_[0]).owned_bundles().empty() ? 1 : 0;
};

TEST_F(TunnelSizeTest, FullSizePacketsNeedNoIpFragments) {
  exchange_packets(100);
  // MTU probes may be larger.
  exchange_full_packets(500);
  const size_t first_index = history.size();
  exchange_full_packets(200);
  std::array<size_t, server_count> max_sizes{};
  for (const RecordedDatagram& datagram : std::span(history).subspan(first_index)) {
    if (datagram.port != Port::tunnel) continue;
    max_sizes.at(datagram.index) = std::max(max_sizes.at(datagram.index), datagram.bytes.size());
  }
  for (const size_t size : max_sizes) {
    EXPECT_GT(size, 1400);
    EXPECT_LE(size, 1500 - ipv4_and_udp_header_size);
  }
}

}  // namespace
}  // namespace stackbond

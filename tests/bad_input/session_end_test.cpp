#include "tests/bad_input/wired_group.h"

namespace stackbond {
namespace {

class SessionEndTest : public testing::Test, protected WiredGroup {
 protected:
  static constexpr size_t lost_packet_size = 900;

  void deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& source_address) override {
    if (datagram.port == Port::site && datagram.bytes.size() >= lost_packet_size) return;
    WiredGroup::deliver_datagram(datagram, source_address);
  }

  void send_upstream(size_t size) {
    agent_->enqueue_packet(make_ip_packet(*IpAddress::parse("100.64.0.2"), *IpAddress::parse("198.18.0.1"), size),
                           now_);
    run_for(10ms);
  }

  management::DirectionCounters query_upstream_counters() {
    // No trunk has this identifier.
    constexpr StreamId stream_id{1000};
    StreamClient client(group_key, StreamPurpose::management, [&](ByteView data) {
      gateway_.handle_stream_data(stream_id, data, now_);
      gateway_.poll(now_);
      return gateway_streams_.take_output(stream_id);
    });
    return client.query_bundle(bundle_id).bundle_counters().at(0).up();
  }
};

TEST_F(SessionEndTest, CountsThePacketsThatWaitedBehindAGap) {
  exchange_packets(5);
  send_upstream(lost_packet_size);
  for (int count = 0; count < 3; ++count) send_upstream(100);
  restart_agent();
  const management::DirectionCounters counters = query_upstream_counters();
  EXPECT_EQ(counters.delivered_packets(), 5);
  EXPECT_EQ(counters.lost_packets(), 4);
}

}  // namespace
}  // namespace stackbond

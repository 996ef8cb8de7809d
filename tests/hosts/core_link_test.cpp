#include "lab/hosts/core_link.h"

#include <gtest/gtest.h>

namespace stackbond::lab {
namespace {

class CoreLinkTest : public testing::Test, public StreamTransport {
 protected:
  using Datagram = std::pair<std::optional<GenevePosition>, Bytes>;

  static Bytes make_packet(Direction direction, size_t size) {
    Bytes packet(size);
    write_udp_packet({direction, 0x64400002, 3, 77}, packet);
    return packet;
  }

  MutableByteView append_stream_data(StreamId /*stream_id*/, size_t size) override {
    stream_.resize(stream_.size() + size);
    return MutableByteView(stream_).last(size);
  }
  StreamId connect_stream(const SocketAddress& /*remote*/) override { return {}; }
  [[nodiscard]] size_t get_backlog_size(StreamId /*stream_id*/) const override { return 0; }
  void close_stream(StreamId /*stream_id*/) override {}

  Bytes stream_;
  std::vector<Datagram> received_;
  CoreLinkReader reader_{{[](const CoreLinkGreeting& greeting) { return greeting.fingerprint == 5; },
                          [this](const GeneveDatagram& datagram) {
                            received_.emplace_back(datagram.position,
                                                   Bytes(datagram.packet.begin(), datagram.packet.end()));
                          }}};
};

TEST_F(CoreLinkTest, CarriesEveryPacketUnchangedAndShortensOnlyGeneratedOnes) {
  const GenevePosition position{BundleId{9}, Epoch{2}, 1234};
  Bytes corrupt = make_packet(Direction::up, 300);
  corrupt.back() ^= 1;
  const std::vector<Datagram> datagrams{{std::nullopt, make_packet(Direction::down, 1500)},
                                        {position, make_packet(Direction::up, 1500)},
                                        {position, corrupt},
                                        {position, Bytes{0x45}}};
  write_greeting({5, 0}, *this, {});
  for (const auto& [datagram_position, packet] : datagrams) write_core_datagram({datagram_position, packet}, *this, {});
  EXPECT_LT(stream_.size(), corrupt.size() + 120);
  for (const uint8_t& byte : stream_) ASSERT_TRUE(reader_.handle_data({&byte, 1}));
  EXPECT_EQ(received_, datagrams);
}

TEST_F(CoreLinkTest, RejectsTheGreetingOfAnotherRun) {
  write_greeting({6, 0}, *this, {});
  EXPECT_FALSE(reader_.handle_data(stream_));
}

TEST_F(CoreLinkTest, RejectsAnOversizedGeneratedPacket) {
  write_greeting({5, 0}, *this, {});
  const size_t size_offset = stream_.size() + 2;
  write_core_datagram({.packet = make_packet(Direction::down, 100)}, *this, {});
  stream_[size_offset] = 0xff;
  EXPECT_FALSE(reader_.handle_data(stream_));
  EXPECT_TRUE(received_.empty());
}

}  // namespace
}  // namespace stackbond::lab

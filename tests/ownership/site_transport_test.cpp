#include "server/site_transport.h"

#include <gmock/gmock.h>

#include <deque>

namespace stackbond {
namespace {

// One end of a tunnel between the servers 1 and 2.
class TunnelEnd final : public DatagramSender {
 public:
  explicit TunnelEnd(uint16_t number)
      : options_{.server_id = ServerId{number}, .tunnel_address = make_tunnel_address(number)},
        peer_id_{static_cast<uint16_t>(3 - number)},
        random_(number),
        transport_(options_, 0, *this, *this, random_, counters_) {
    // A peer that is not active gets no probes.
    transport_.set_routes({.peers = {{peer_id_, {make_tunnel_address(to_underlying(peer_id_))}}}});
  }

  void send_record(ByteView datagram) {
    transport_.send_record(peer_id_, BundleId{1}, {TunnelRecordKind::forward, {}, datagram});
  }

  // Returns the sizes of the datagrams that one flush sends. `peer` receives those of up to `max_size` bytes.
  std::vector<size_t> flush_to(TunnelEnd& peer, TimePoint now, size_t max_size = SIZE_MAX) {
    transport_.flush(now);
    std::vector<size_t> sizes;
    for (const Bytes& datagram : std::exchange(output_, {})) {
      if (sizes.emplace_back(datagram.size()) <= max_size) peer.receive_datagram(datagram, now);
    }
    return sizes;
  }

  std::vector<Bytes> take_records() { return std::exchange(records_, {}); }

 private:
  static SocketAddress make_tunnel_address(uint16_t number) {
    return {IpAddress::from_ipv4(0x0a000000 + number), 4000};
  }

  MutableByteView append_datagram(const DatagramPath& /*path*/, size_t size) override {
    return output_.emplace_back(size);
  }

  void receive_datagram(ByteView datagram, TimePoint now) {
    const ByteView payload = std::get<PeerEnvelope::Message>(transport_.open_tunnel_datagram(datagram, now)).payload;
    ByteReader reader(payload);
    while (reader.get_remaining_size() > 0 && payload.last(reader.get_remaining_size())[0] != tunnel_padding_byte) {
      TunnelRecord record;
      decode_value(reader, record);
      ASSERT_TRUE(reader.is_valid());
      records_.emplace_back(record.datagram.begin(), record.datagram.end());
    }
  }

  ServerOptions options_;
  ServerId peer_id_;
  SeededRandom random_;
  Counters<WorkerCounter> counters_;
  SiteTransport transport_;
  std::deque<Bytes> output_;
  std::vector<Bytes> records_;
};

class SiteTransportTest : public testing::Test {
 protected:
  // Sends up to `max_count` records of random sizes, and returns them.
  std::vector<Bytes> send_random_records(TunnelEnd& end, size_t max_count, size_t max_size) {
    std::vector<Bytes> records(1 + random.generate_uint64() % max_count);
    for (Bytes& record : records) {
      record.resize(1 + random.generate_uint64() % max_size);
      random.fill_bytes(record);
      end.send_record(record);
    }
    return records;
  }

  std::array<TunnelEnd, 2> ends{TunnelEnd(1), TunnelEnd(2)};
  SeededRandom random{3};
  TimePoint now;
};

TEST_F(SiteTransportTest, RecordsOfAnySizeArriveInOrder) {
  for (size_t round = 0; round < 400; ++round) {
    TunnelEnd& sender = ends[round % 2];
    TunnelEnd& receiver = ends[1 - round % 2];
    const std::vector<Bytes> records = send_random_records(sender, round % 7 == 0 ? 200 : 6, max_channel_datagram_size);
    sender.flush_to(receiver, now += 5ms);
    ASSERT_EQ(receiver.take_records(), records) << "round " << round;
  }
}

TEST_F(SiteTransportTest, EachWriteIsOneGsoBatchWithItsSizeReports) {
  for (size_t round = 0; round < 400; ++round) {
    send_random_records(ends[round % 2], 12, 1300);
    const std::vector<size_t> sizes = ends[round % 2].flush_to(ends[1 - round % 2], now += 5ms);
    ASSERT_THAT(std::vector(sizes.begin(), sizes.end() - 1), testing::Each(sizes.front())) << "round " << round;
    ASSERT_LE(sizes.back(), sizes.front()) << "round " << round;
  }
}

TEST_F(SiteTransportTest, ASizeQueryDoesNotPadASingleRecord) {
  ends[0].send_record(Bytes(1200));
  EXPECT_THAT(ends[0].flush_to(ends[1], now), testing::ElementsAre(testing::Lt(1300), testing::Lt(100)));
}

TEST_F(SiteTransportTest, APathThatDropsLargeDatagramsInBothDirectionsSoonLosesNoRecord) {
  for (size_t round = 0; round < 400; ++round) {
    TunnelEnd& sender = ends[round % 2];
    TunnelEnd& receiver = ends[1 - round % 2];
    const std::vector<Bytes> records = send_random_records(sender, 12, 1100);
    sender.flush_to(receiver, now += 5ms, /*max_size=*/1252);
    const std::vector<Bytes> received = receiver.take_records();
    if (now > TimePoint(100ms)) {
      ASSERT_EQ(received, records) << "round " << round;
    }
  }
}

}  // namespace
}  // namespace stackbond

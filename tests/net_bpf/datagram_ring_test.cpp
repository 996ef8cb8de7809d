#include "net/bpf/datagram_ring.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <thread>

#include "net/udp_sender.h"
#include "tests/net/private_network.h"
#include "tests/support/unit_capabilities.h"

namespace stackbond {
namespace {

class DatagramRingTest : public testing::TestWithParam<const char*> {
 protected:
  void send_payloads(const std::vector<Bytes>& payloads) {
    for (const Bytes& payload : payloads) sender.send_datagram({.remote = destination.get_local_address()}, payload);
    ASSERT_THAT(sender.flush(), testing::IsEmpty());
  }

  // Reads until `count` more datagrams were returned or dropped.
  std::vector<Bytes> read_payloads(size_t count) {
    std::vector<Bytes> payloads;
    const TimePoint deadline = read_monotonic_clock() + 10s;
    while (payloads.size() + ring.get_drop_count() - drop_count < count && read_monotonic_clock() < deadline) {
      for (const auto& [path, payload, arrival_time] : ring.read_batch()) {
        EXPECT_EQ(path, (DatagramPath{destination.get_local_address(), source.get_local_address()}));
        payloads.emplace_back(payload.begin(), payload.end());
      }
      if (!ring.release_batch()) std::this_thread::yield();
    }
    drop_count = ring.get_drop_count();
    return payloads;
  }

  [[nodiscard]] bool wait_until_readable(int timeout_ms) const {
    pollfd entry{.fd = ring.get_descriptor(), .events = POLLIN};
    return poll(&entry, 1, timeout_ms) == 1;
  }

  UdpSocket source{{.local_address = parse_address(GetParam())}};
  UdpSocket destination{{.local_address = parse_address(GetParam())}};
  UdpSender sender{source};
  UnitCapabilities capabilities;
  DatagramRing ring{destination, DatagramRing::min_ring_size};
  uint32_t drop_count = 0;
};

TEST_P(DatagramRingTest, StatesWhenADatagramArrivedAndNotWhenItWasRead) {
  constexpr Duration max_rounding_error = 1ms;
  const TimePoint send_time = read_monotonic_clock();
  send_payloads({{1}});
  ASSERT_TRUE(wait_until_readable(10'000));
  const TimePoint readable_time = read_monotonic_clock();
  std::this_thread::sleep_for(20 * max_rounding_error);
  const std::span<const ReceivedDatagram> datagrams = ring.read_batch();
  ASSERT_EQ(datagrams.size(), 1);
  EXPECT_GE(datagrams[0].arrival_time, send_time - max_rounding_error);
  EXPECT_LE(datagrams[0].arrival_time, readable_time + max_rounding_error);
}

TEST_P(DatagramRingTest, KeepsBoundariesOrderAndAddressesWhileTheRingWraps) {
  for (size_t size = 1; size < 15'000; size += 1 + size / 8) {
    const std::vector<Bytes> payloads{Bytes(size, 1), Bytes(size, 2), Bytes((size + 1) / 2, 3), Bytes(size, 4)};
    send_payloads(payloads);
    ASSERT_EQ(read_payloads(payloads.size()), payloads);
  }
}

TEST_P(DatagramRingTest, IsReadableUntilAnEmptyBatch) {
  send_payloads({Bytes(100)});
  EXPECT_TRUE(wait_until_readable(10'000));
  read_payloads(1);
  EXPECT_TRUE(wait_until_readable(0));
  EXPECT_TRUE(ring.read_batch().empty());
  ring.release_batch();
  EXPECT_FALSE(wait_until_readable(0));
}

TEST_P(DatagramRingTest, CountsWhatAFullRingDrops) {
  send_payloads(std::vector(5, Bytes(40'000)));
  EXPECT_EQ(read_payloads(5).size(), 3);
  EXPECT_EQ(ring.get_drop_count(), 2);
}

TEST_P(DatagramRingTest, UrgentKeyPassesAFullRingUntilItsEndTime) {
  const Bytes payload{0, 0, 0, 0, 0, 1, 2, 3};
  const auto count_urgent_datagrams = [&] {
    pollfd entry{.fd = ring.get_descriptor(DatagramRing::Lane::urgent), .events = POLLIN};
    poll(&entry, 1, 10'000);
    const size_t count = ring.read_batch(DatagramRing::Lane::urgent).size();
    ring.release_batch();
    return count;
  };
  const TimePoint now = read_monotonic_clock();
  ring.set_time(now);
  ring.set_urgent_key(0x010203, now + 3s);
  send_payloads(std::vector(5, Bytes(40'000)));
  send_payloads({payload});
  EXPECT_EQ(count_urgent_datagrams(), 1);
  EXPECT_EQ(read_payloads(5).size(), 3);
  ring.set_time(now + 5s);
  send_payloads({payload});
  EXPECT_THAT(read_payloads(1), testing::ElementsAre(payload));
}

INSTANTIATE_TEST_SUITE_P(Families, DatagramRingTest, testing::Values("127.0.0.1:0", "[::1]:0"));

}  // namespace
}  // namespace stackbond

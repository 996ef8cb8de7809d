#include <sched.h>

#include <thread>

#include "base/random.h"
#include "net/native_address.h"
#include "tests/core_port/core_network.h"

namespace stackbond {
namespace {

// The gateway's own host sends to a TUN port, so each packet is in a ring when its system call returns.
class PacketMergerTest : public CoreNetworkTest {
 protected:
  PacketMergerTest() {
    open_ports(make_config(LinkKind::tun));
    port_ = &ports_->get_port(0);
    port_->set_packet_rate_limit(BundleId{1}, 1'000'000'000);
    sched_getaffinity(0, sizeof usable_cpus_, &usable_cpus_);
    loop_.add_reader(port_->get_descriptor(), [this] { return read_numbered_packets(); });
  }
  ~PacketMergerTest() override { sched_setaffinity(0, sizeof usable_cpus_, &usable_cpus_); }

  // Moves the calling thread to another CPU before every fourth packet on average.
  void send_numbered_packets(size_t count) {
    const NativeAddress destination = to_native_address(parse_address("100.64.0.2:7"));
    for (size_t index = 0; index < count; ++index) {
      if (send_random_.generate_uint64() % 4 == 0) change_cpu();
      const uint32_t number = sent_count_++;
      const Bytes payload = make_payload(number);
      EXPECT_GT(sendto(socket_.get_descriptor(), payload.data(), payload.size(), 0, &destination.generic,
                       destination.get_size()),
                0);
    }
  }

  void change_cpu() {
    size_t cpu = 0;
    do cpu = send_random_.generate_uint64() % CPU_SETSIZE;
    while (!CPU_ISSET(cpu, &usable_cpus_));
    cpu_set_t cpus{};
    CPU_SET(cpu, &cpus);
    sched_setaffinity(0, sizeof cpus, &cpus);
  }

  static Bytes make_payload(uint32_t number) {
    Bytes payload(number / 500 % 3 == 0 ? 8 : 8 + number * 7919 % 1465);
    SeededRandom(number).fill_bytes(payload);
    return payload;
  }

  bool read_numbered_packets() {
    constexpr size_t header_size = 28;
    return port_->read_packets(1 + read_random_.generate_uint64() % 200, [&](std::span<const ByteView> packets, auto) {
      for (const ByteView packet : packets) {
        wrong_count_ += std::ranges::equal(packet.subspan(header_size), make_payload(received_count_)) ? 0 : 1;
        ++received_count_;
      }
    });
  }

  const UdpSocket socket_ = open_socket(gateway_, "10.1.0.2:9");
  CoreInterface* port_ = nullptr;
  EventLoop loop_;
  cpu_set_t usable_cpus_{};
  SeededRandom send_random_{1};
  SeededRandom read_random_{2};
  uint32_t sent_count_ = 0;
  std::atomic<uint32_t> received_count_ = 0;
  size_t wrong_count_ = 0;
};

// The bursts start and end the polling, fill the CPUs' rings, and make them wrap.
TEST_F(PacketMergerTest, KeepsTheOrderOfAFlowThatChangesItsCpu) {
  for (int round = 0; round < 60; ++round) {
    send_numbered_packets(1 + send_random_.generate_uint64() % (round % 4 == 0 ? 4 : 150));
    loop_.run_once(distant_past);
  }
  EXPECT_TRUE(run_until(loop_, [&] { return received_count_ == sent_count_; }));
  EXPECT_EQ(wrong_count_, 0);
  EXPECT_EQ(port_->get_backlog_size(), 0);
}

TEST_F(PacketMergerTest, LosesNoOrderAndNoWakeUpBesideAConcurrentSender) {
  std::atomic<uint32_t> expected_count = 0;
  for (int round = 0; round < 100; ++round) {
    expected_count += 1 + read_random_.generate_uint64() % 40;
    const std::jthread sender([&] { send_numbered_packets(expected_count - sent_count_); });
    if (round % 2 == 0) std::this_thread::sleep_for(200us);
    ASSERT_TRUE(run_until(loop_, [&] { return received_count_ == expected_count; }));
  }
  EXPECT_EQ(wrong_count_, 0);
}

TEST_F(PacketMergerTest, ReportsAProbeThatArrivesDuringTheLastPoll) {
  const PathProbe probe = make_probe(port_->find_probe_token().value(), "100.64.0.0");
  send_numbered_packets(100);
  EXPECT_FALSE(port_->read_packets(1000, [](auto, auto) {}));
  send_numbered_packets(1);
  port_->read_packets(1000, [&](auto, auto) { port_->write_probe(probe, {}); });
  EXPECT_EQ(parse_path_probe(read_packets(1).at(0)), probe);
}

}  // namespace
}  // namespace stackbond

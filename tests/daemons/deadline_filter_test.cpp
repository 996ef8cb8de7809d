#include <gmock/gmock.h>

#include "gateway/daemon/geneve_port.h"
#include "gateway/daemon/kernel_deadline_filter.h"
#include "gateway/daemon/tun_port.h"
#include "lab/deployment/process.h"
#include "tests/net/private_network.h"
#include "wire/geneve.h"

namespace stackbond {
namespace {

class DeadlineFilterTest : public PrivateNetworkTest {
 protected:
  // Returns false if the kernel has no tc-BPF for this process.
  bool install_filter(const std::string& device_name, std::optional<uint16_t> port) {
    try {
      filter_.emplace(device_name, port);
    } catch (const std::system_error& error) {
      EXPECT_THAT(error.code().value(), testing::AnyOf(EPERM, ENOSYS, ENOENT, EOPNOTSUPP)) << error.what();
    }
    return filter_.has_value();
  }

  // Writes one packet under each deadline: a later one, a past one, and none.
  void write_under_deadlines(CorePort& port, const std::array<Bytes, 3>& payloads) {
    LeasedCorePort leased_port(port, filter_ ? &*filter_ : nullptr);
    const std::array deadlines{read_monotonic_clock() + 60s, read_monotonic_clock(), no_deadline};
    std::array<CorePacket, 3> packets;
    for (size_t index = 0; index < packets.size(); ++index) {
      packets[index] = {BundleId{1}, Epoch{1}, index, payloads[index]};
      leased_port.set_deadline(deadlines[index]);
      leased_port.write_packets({&packets[index], 1}, {});
      EXPECT_EQ(packets[index].result, index == 1 ? WriteResult::unconfirmed : WriteResult::written);
    }
  }

  std::optional<KernelDeadlineFilter> filter_;
};

class GeneveFilterTest : public DeadlineFilterTest,
                         public testing::WithParamInterface<std::tuple<const char*, size_t>> {};

TEST_P(GeneveFilterTest, DropsOnlyThePortsDatagramsAfterTheDeadline) {
  const auto [address, size] = GetParam();
  const UdpSocket core({.local_address = parse_address(address)});
  GenevePort port(parse_address(address), core.get_local_address());
  GenevePort other_port(parse_address(address), core.get_local_address());
  if (!install_filter("lo", port.get_local_address().port)) GTEST_SKIP() << "the kernel refuses a tc-BPF filter";
  const Bytes payload(size, 0x45);
  std::array other_packets{CorePacket{BundleId{2}, Epoch{1}, 9, payload}};
  other_port.write_packets(other_packets, {});
  write_under_deadlines(port, {payload, payload, payload});
  std::vector<SequenceNumber> sequences;
  for (const StoredDatagram& stored : receive_datagrams(core, 3)) {
    sequences.push_back(
        parse_geneve_datagram(stored.payload).value_or(GeneveDatagram{}).position.value_or(GenevePosition{}).sequence);
  }
  EXPECT_THAT(sequences, testing::UnorderedElementsAre(9, 0, 2));
}

// 1,500 bytes are fragmented.
INSTANTIATE_TEST_SUITE_P(Families, GeneveFilterTest,
                         testing::Combine(testing::Values("127.0.0.1:0", "[::1]:0"), testing::Values(100, 1500)));

TEST_F(DeadlineFilterTest, DropsWhatIsWrittenToATunDeviceAfterTheDeadline) {
  TunPort port("sbtest0");
  Netlink().add_address(if_nametoindex("sbtest0"), parse_prefix("10.9.0.1/24"));
  const UdpSocket core({.local_address = parse_address("10.9.0.1:9")});
  if (!install_filter("sbtest0", std::nullopt)) GTEST_SKIP() << "the kernel refuses a tc-BPF filter";
  // UDP from 10.9.0.2 to port 9, without a UDP checksum.
  const auto make_packet = [](uint8_t value) {
    return Bytes{0x45, 0,  0, 29, 0, 0, 0, 0, 64, 17, 0x66, 0xbc, 10, 9,    0,
                 2,    10, 9, 0,  1, 0, 9, 0, 9,  0,  9,    0,    0,  value};
  };
  write_under_deadlines(port, {make_packet(0), make_packet(1), make_packet(2)});
  std::vector<Bytes> payloads;
  for (const StoredDatagram& stored : receive_datagrams(core, 2)) payloads.push_back(stored.payload);
  EXPECT_THAT(payloads, testing::ElementsAre(Bytes{0}, Bytes{2}));
}

TEST_F(DeadlineFilterTest, RefusesToFilterOutputThroughAnIngressQdisc) {
  if (!install_filter("lo", 6081)) GTEST_SKIP() << "the kernel refuses a tc-BPF filter";
  filter_.reset();
  lab::run_checked_command({"tc", "-batch", "-"}, nullptr, "qdisc delete dev lo clsact\nqdisc add dev lo ingress\n");
  EXPECT_THAT([] { KernelDeadlineFilter("lo", 6081); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("lo has an ingress qdisc")));
  EXPECT_EQ(lab::run_checked_command({"tc", "filter", "show", "dev", "lo", "ingress"}), "");
}

TEST_F(DeadlineFilterTest, RefusesToReplaceTheFilterOfARunningGateway) {
  if (!install_filter("lo", 6081)) GTEST_SKIP() << "the kernel refuses a tc-BPF filter";
  EXPECT_THAT([] { KernelDeadlineFilter("lo", 6081); },
              testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("uses UDP port 6081 on lo")));
  EXPECT_NO_THROW(KernelDeadlineFilter("lo", 6082));
  filter_.reset();
  EXPECT_NO_THROW(KernelDeadlineFilter("lo", 6081));
}

TEST_F(DeadlineFilterTest, RefusesADeviceThatTheRouteToTheCoreDoesNotUse) {
  const TunPort port("sbtest0");
  Netlink().add_address(if_nametoindex("sbtest0"), parse_prefix("10.9.0.1/24"));
  const DatagramPath path{parse_address("10.9.0.1:6081"), parse_address("10.9.0.2:6081")};
  EXPECT_NO_THROW(check_egress_device("sbtest0", path));
  EXPECT_THAT(
      [&] { check_egress_device("lo", path); },
      testing::ThrowsMessage<std::runtime_error>("the route to 10.9.0.2 leaves through sbtest0, not through lo"));
}

}  // namespace
}  // namespace stackbond

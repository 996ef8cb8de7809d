#include "agent/daemon/server_resolver.h"

#include <gmock/gmock.h>

#include "lab/deployment/files.h"
#include "lab/deployment/process.h"
#include "net/udp_sender.h"
#include "tests/net/private_network.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

// The answer section has a CNAME record and an A record with `address`.
Bytes make_dns_response(Bytes query, const IpAddress& address) {
  query.resize(query.size() - 11);
  query[2] |= 0x80;
  query[7] = 2;
  query[11] = 0;
  std::ranges::copy(Bytes{0xc0, 12, 0, 5, 0, 1, 0, 0, 0, 30, 0, 4, 2, 'a', 'b', 0}, std::back_inserter(query));
  std::ranges::copy(Bytes{2, 'a', 'b', 0, 0, 1, 0, 1, 0, 0, 0, 30, 0, 4}, std::back_inserter(query));
  std::ranges::copy(address.get_bytes(), std::back_inserter(query));
  return query;
}

void answer_query(const UdpSocket& name_server, const IpAddress& address) {
  const StoredDatagram query = receive_datagrams(name_server, 2).at(0);
  EXPECT_EQ(query.path.remote.address.to_string(), "192.0.2.9");
  UdpSender sender(name_server);
  sender.send_datagram(query.path, make_dns_response(query.payload, address));
  sender.flush();
}

TEST(DnsMessageTest, AcceptsOnlyACompleteResponseToTheQuery) {
  const IpAddress address = IpAddress::from_ipv4(0xc0000201);
  const Bytes query = make_dns_query(7, "bond.test", DnsRecordType::a).value();
  const Bytes response = make_dns_response(query, address);
  EXPECT_THAT(parse_dns_response(query, response), testing::ElementsAre(address));
  for (size_t size = 0; size < response.size(); ++size)
    EXPECT_THAT(parse_dns_response(query, ByteView(response).first(size)), testing::IsEmpty()) << size;
  // The id, the response code, the question count and the name.
  for (const size_t index : {1U, 3U, 5U, 13U}) {
    Bytes changed_response = response;
    ++changed_response[index];
    EXPECT_THAT(parse_dns_response(query, changed_response), testing::IsEmpty()) << index;
  }
}

TEST(DnsMessageTest, RejectsInvalidLabels) {
  EXPECT_EQ(make_dns_query(7, "bond.test.", DnsRecordType::a), make_dns_query(7, "bond.test", DnsRecordType::a));
  EXPECT_FALSE(make_dns_query(7, "bond..test", DnsRecordType::a));
  EXPECT_FALSE(make_dns_query(7, std::string(64, 'a'), DnsRecordType::a));
}

TEST_F(PrivateNetworkTest, ResolverLooksUpANameOffTheLoop) {
  EventLoop loop;
  bool is_resolved = false;
  ServerResolver resolver({"localhost", 4700}, {}, loop, [&] { is_resolved = true; });
  const TimePoint now = read_monotonic_clock();
  EXPECT_GT(resolver.poll(now), now);
  EXPECT_FALSE(is_resolved);
  ASSERT_TRUE(run_until(loop, [&] { return is_resolved; }));
  EXPECT_THAT(resolver.get_addresses(), testing::Contains(parse_address("127.0.0.1:4700")));
  EXPECT_NE(resolver.poll(read_monotonic_clock()), no_deadline);
}

// The system's resolver reaches no name server in the test's network namespace.
TEST_F(PrivateNetworkTest, ResolverMergesAnswersFromUplinksWhileTheSystemResolverFails) {
  lab::run_checked_command({"ip", "address", "add", "192.0.2.53/24", "dev", "lo"});
  const UdpSocket name_server({.local_address = parse_address("192.0.2.53:53")});
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "resolv.conf";
  lab::write_text_file(path, "#nameserver 192.0.2.54\nnameserver 127.0.0.53\nnameserver\t192.0.2.53\n");
  EXPECT_THAT(read_name_servers({path}), testing::ElementsAre(name_server.get_local_address().address));
  EventLoop loop;
  uint32_t answer_count = 0;
  ServerResolver resolver({"bond.test", 4700},
                          {{.interface = "missing"}, {.source_address = IpAddress::parse("192.0.2.9")}}, loop,
                          [&] { ++answer_count; }, {directory.get_path() / "missing", path});
  TimePoint now = resolver.poll(read_monotonic_clock());
  for (uint32_t round = 1; round <= 2; ++round, now += 30s) {
    resolver.poll(now);
    answer_query(name_server, IpAddress::from_ipv4(0xc0000200 + round));
    ASSERT_TRUE(run_until(loop, [&] { return answer_count == round; }));
  }
  EXPECT_THAT(resolver.get_addresses(),
              testing::ElementsAre(parse_address("192.0.2.1:4700"), parse_address("192.0.2.2:4700")));
}

// The system's answer for "localhost" represents that of a modem without a line.
TEST_F(PrivateNetworkTest, ResolverReplacesItsAddressesOnlyWithAConfirmedAnswer) {
  lab::run_checked_command({"ip", "address", "add", "192.0.2.53/24", "dev", "lo"});
  const UdpSocket name_server({.local_address = parse_address("192.0.2.53:53")});
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "resolv.conf";
  lab::write_text_file(path, "nameserver 192.0.2.53\n");
  const SocketAddress system_address = parse_address("127.0.0.1:4700");
  const SocketAddress uplink_address = parse_address("192.0.2.1:4700");
  EventLoop loop;
  bool is_resolved = false;
  ServerResolver resolver({"localhost", 4700}, {{.source_address = IpAddress::parse("192.0.2.9")}}, loop,
                          [&] { is_resolved = true; }, {path});
  std::vector<SocketAddress> working_addresses;
  resolver.set_working_address_source([&] { return working_addresses; });
  const auto wait_for_answer = [&] { EXPECT_TRUE(run_until(loop, [&] { return std::exchange(is_resolved, false); })); };
  // The uplink queries are then due before the next lookup.
  const TimePoint query_time = resolver.poll(read_monotonic_clock() - 3s);
  wait_for_answer();
  resolver.poll(query_time);
  answer_query(name_server, uplink_address.address);
  wait_for_answer();
  const auto repeat_lookup = [&](std::vector<SocketAddress> addresses) {
    working_addresses = std::move(addresses);
    resolver.poll(read_monotonic_clock() + 30s);
    wait_for_answer();
    EXPECT_THAT(resolver.get_addresses(), testing::Contains(system_address));
    return resolver.get_addresses();
  };
  EXPECT_THAT(repeat_lookup({}), testing::Contains(uplink_address));
  EXPECT_THAT(repeat_lookup({uplink_address}), testing::Contains(uplink_address));
  EXPECT_THAT(repeat_lookup({system_address, parse_address("[2001:db8::1]:4700")}), testing::Contains(uplink_address));
  EXPECT_THAT(repeat_lookup({system_address, uplink_address}), testing::Not(testing::Contains(uplink_address)));
}

}  // namespace
}  // namespace stackbond

#include <gmock/gmock.h>
#include <linux/filter.h>

#include "agent/daemon/tcp_dialer.h"
#include "agent/daemon/uplink.h"
#include "net/native_address.h"
#include "server/daemon/tcp_channel_listener.h"
#include "tests/net/private_network.h"
#include "wire/handshake.h"

namespace stackbond {
namespace {

// A listener with one worker's table, and the sites' ends of its connections.
class TcpChannelTest : public PrivateNetworkTest {
 protected:
  static constexpr TcpChannelTable::Limits limits{.max_verified_count = 2, .max_unverified_count = 3};

  struct Client {
    std::optional<DatagramStream> stream;
    std::vector<Bytes> datagrams;
    DatagramPath path;
  };

  void SetUp() override {
    PrivateNetworkTest::SetUp();
    listener_.emplace(options_, TcpChannelListener::WorkerQueues{&table_.get_new_connections()});
  }

  static Bytes make_data(uint32_t bundle_id, uint32_t number = 0) {
    return make_datagram({.bundle_id = BundleId{bundle_id}, .datagram_number = number}, Bytes(1000, 7));
  }

  bool wait_until(const std::function<bool()>& is_done) {
    return run_until(loop_, [&] {
      table_.flush(read_monotonic_clock());
      return is_done();
    });
  }

  FileDescriptor connect_socket(const char* source = "127.0.0.2") {
    return connect_channel_socket(IpAddress::parse(source).value(), 0, options_.published_addresses[0]);
  }

  static bool is_reset(const FileDescriptor& descriptor) {
    return send(descriptor.get(), nullptr, 0, MSG_NOSIGNAL) < 0 && errno != EAGAIN;
  }

  // Returns whether the table passes on a datagram of `client`, or else closes its connection.
  bool is_served(Client& client, uint32_t bundle_id) {
    received_path_.reset();
    client.stream->send_datagram(make_data(bundle_id));
    client.stream->flush();
    EXPECT_TRUE(wait_until([&] { return received_path_ || !client.stream->is_open(); }));
    client.path = received_path_.value_or(client.path);
    return received_path_.has_value();
  }

  Client& connect_client(uint32_t bundle_id) {
    Client& client = clients_.emplace_back();
    client.stream.emplace(loop_, connect_socket(), DatagramStream::Handlers{[&client](ByteView datagram) {
                            client.datagrams.emplace_back(datagram.begin(), datagram.end());
                          }});
    EXPECT_TRUE(is_served(client, bundle_id));
    return client;
  }

  Client& connect_verified_client(uint32_t bundle_id) {
    Client& client = connect_client(bundle_id);
    table_.send_datagram(client.path, make_data(bundle_id));
    table_.flush(read_monotonic_clock());
    return client;
  }

  // Connects `dialer`, and answers its first ping in any case.
  void exchange_probe(TcpDialer& dialer, const PingDatagram& ping, bool is_probe_answered) {
    received_count_ = 0;
    ASSERT_TRUE(dialer.poll(read_monotonic_clock()));
    size_t pong_count = 0;
    ASSERT_TRUE(wait_until([&] {
      dialer.get_stream()->flush();
      for (; pong_count < received_count_ && (is_probe_answered || pong_count == 0); ++pong_count)
        table_.send_datagram(*received_path_, make_pong(ping).value());
      table_.flush(read_monotonic_clock());
      return received_count_ > 1 && (!is_probe_answered || dialer.get_deadline(TimePoint()) == no_deadline);
    }));
  }

  const ServerOptions options_{.published_addresses = {parse_address("127.0.0.1:4700")}, .max_tcp_channels = 32};
  EventLoop loop_;
  std::optional<DatagramPath> received_path_;
  size_t received_count_ = 0;
  TcpChannelTable table_{loop_, limits, [this](const DatagramPath& path, ByteView) {
                           received_path_ = path;
                           ++received_count_;
                         }};
  std::optional<TcpChannelListener> listener_;
  std::list<Client> clients_;
};

TEST_F(TcpChannelTest, UnverifiedConnectionsDisplaceOnlyEachOther) {
  Client& verified = connect_verified_client(1);
  Client& oldest = connect_client(1);
  table_.send_datagram(oldest.path, make_pong(make_ping(BundleId{1}, 0)).value());
  for (size_t count = 1; count < limits.max_unverified_count; ++count) connect_client(1);
  EXPECT_TRUE(is_served(oldest, 1));
  connect_client(1);
  EXPECT_FALSE(is_served(oldest, 1));
  EXPECT_TRUE(is_served(verified, 1));
  EXPECT_THAT(verified.datagrams, testing::ElementsAre(make_data(1)));
}

TEST_F(TcpChannelTest, ChannelKeepsOneConnectionUntilItsOwnerFallsSilent) {
  Client& replaced = connect_verified_client(1);
  Client& current = connect_verified_client(1);
  Client& unverified = connect_client(2);
  table_.flush(read_monotonic_clock() + TcpChannelTable::unverified_lifetime);
  EXPECT_FALSE(is_served(replaced, 1));
  EXPECT_FALSE(is_served(unverified, 2));
  EXPECT_TRUE(is_served(current, 1));
  EXPECT_EQ(table_.flush(read_monotonic_clock() + TcpChannelTable::verified_idle_timeout), no_deadline);
  EXPECT_FALSE(is_served(current, 1));
}

TEST_F(TcpChannelTest, FullTableResetsANewChannelAndLetsAKnownOneReconnect) {
  connect_verified_client(1);
  Client& second = connect_verified_client(2);
  EXPECT_FALSE(is_served(connect_verified_client(3), 3));
  EXPECT_TRUE(is_served(connect_verified_client(1), 1));
  EXPECT_FALSE(is_served(second, 4)) << "a datagram of another bundle";
  EXPECT_TRUE(is_served(connect_verified_client(3), 3));
}

TEST_F(TcpChannelTest, DropsWholeDatagramsForASiteThatDoesNotRead) {
  constexpr uint32_t sent_count = 20'000;
  Client& client = connect_client(1);
  for (uint32_t number = 0; number < sent_count; ++number) table_.send_datagram(client.path, make_data(1, number));
  const Bytes last_datagram = make_data(1, sent_count);
  ASSERT_TRUE(wait_until([&] {
    table_.send_datagram(client.path, last_datagram);
    return !client.datagrams.empty() && client.datagrams.back() == last_datagram;
  }));
  std::erase(client.datagrams, last_datagram);
  EXPECT_LT(client.datagrams.size(), sent_count / 10);
  for (uint32_t number = 0; const Bytes& datagram : client.datagrams) ASSERT_EQ(datagram, make_data(1, number++));
}

TEST_F(TcpChannelTest, ResetsAnotherProtocolAndTheOldestSilentConnection) {
  const FileDescriptor browser = connect_socket();
  constexpr std::string_view request = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_TRUE(wait_until([&] { return send(browser.get(), request.data(), request.size(), 0) > 0; }));
  EXPECT_TRUE(wait_until([&] { return is_reset(browser); }));
  EXPECT_EQ(received_path_, std::nullopt);

  std::vector<FileDescriptor> silent_sockets;
  while (silent_sockets.size() <= options_.max_tcp_channels / 4) silent_sockets.push_back(connect_socket());
  ASSERT_TRUE(wait_until([&] { return is_reset(silent_sockets.front()); }));
  connect_client(1);
  EXPECT_FALSE(is_reset(silent_sockets.back()));
  EXPECT_TRUE(wait_until([&] { return is_reset(silent_sockets.back()); })) << "after pending_lifetime";
}

TEST_F(TcpChannelTest, DialerUsesMinSegmentsOnlyIfItsProbeIsUnanswered) {
  const PingDatagram ping = make_ping(BundleId{1}, 7);
  for (const bool is_probe_answered : {true, false}) {
    bool has_min_segments = false;
    const auto connect_to_server = [&](bool uses_min_segments) {
      has_min_segments = uses_min_segments;
      return connect_socket();
    };
    TcpDialer dialer(loop_, ping, {connect_to_server, [](ByteView, TimePoint) {}});
    exchange_probe(dialer, ping, is_probe_answered);
    // The dialer takes the time of a pong from the clock, and waits for at most 4 s.
    EXPECT_EQ(dialer.poll(read_monotonic_clock() + 5s), !is_probe_answered);
    EXPECT_EQ(has_min_segments, !is_probe_answered);
  }
}

TEST_F(TcpChannelTest, DialerUsesMinSegmentsAfterAnOldConnectionStallsButNotAfterAReset) {
  const PingDatagram ping = make_ping(BundleId{1}, 7);
  for (const bool is_stalled : {true, false}) {
    bool has_min_segments = false;
    bool has_data = false;
    const auto connect_to_server = [&](bool uses_min_segments) {
      has_min_segments = uses_min_segments;
      return connect_socket();
    };
    TcpDialer dialer(loop_, ping, {connect_to_server, [&](ByteView, TimePoint) { has_data = true; }});
    exchange_probe(dialer, ping, /*is_probe_answered=*/true);
    table_.send_datagram(received_path_.value(), make_data(1));
    ASSERT_TRUE(wait_until([&] { return has_data; }));
    const TimePoint stall_time = read_monotonic_clock() + TcpChannelTable::verified_idle_timeout + 60s;
    if (!is_stalled) table_.flush(stall_time);
    ASSERT_TRUE(wait_until([&] { return dialer.get_stream()->is_open() == is_stalled; }));
    dialer.request_new_connection(stall_time);
    EXPECT_TRUE(dialer.poll(stall_time));
    EXPECT_EQ(has_min_segments, is_stalled);
  }
}

TEST_F(TcpChannelTest, DialerReplacesAStalledConnectionOnlyIfNothingIsAcknowledged) {
  const PingDatagram ping = make_ping(BundleId{1}, 7);
  for (const bool is_unacknowledged : {true, false}) {
    std::vector<int> descriptors;
    const auto connect_to_server = [&](bool uses_min_segments) {
      EXPECT_FALSE(uses_min_segments);
      FileDescriptor descriptor = connect_socket();
      descriptors.push_back(descriptor.get());
      return descriptor;
    };
    TcpDialer dialer(loop_, ping, {connect_to_server, [](ByteView, TimePoint) {}});
    exchange_probe(dialer, ping, /*is_probe_answered=*/true);
    EXPECT_TRUE(dialer.take_connect_event());
    DatagramStream* const stream = dialer.get_stream();
    sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog filter{1, &drop_all};
    ASSERT_EQ(setsockopt(descriptors[0], SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
    stream->send_datagram(make_data(1));
    stream->flush();
    dialer.set_stalled(true, read_monotonic_clock());
    ASSERT_THAT(descriptors, testing::SizeIs(2));
    if (!is_unacknowledged) {
      ASSERT_EQ(setsockopt(descriptors[0], SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof filter), 0);
      ASSERT_TRUE(wait_until([&] { return !stream->get_progress_count(); }));
    }
    EXPECT_EQ(dialer.poll(read_monotonic_clock()), is_unacknowledged);
    EXPECT_EQ(dialer.get_stream() != stream, is_unacknowledged);
    EXPECT_EQ(dialer.take_connect_event(), is_unacknowledged);
  }
}

TEST_F(TcpChannelTest, UplinkPingsTheServerOfItsConnectionInEachRound) {
  const UdpSocket udp_server({.local_address = options_.published_addresses[0]});
  AddressLists lists{{options_.published_addresses[0]}};
  std::vector<SocketAddress>& addresses = lists.front();
  UdpReceiver receiver;
  SeededRandom random(1);
  bool has_data = false;
  Uplink uplink(0, {.source_address = IpAddress::parse("127.0.0.2")},
                {loop_, receiver, random, lists, [&](auto...) { return has_data = true; }, BundleId{1}});
  uplink.refresh_state();
  uplink.change_port();
  TimePoint now = read_monotonic_clock() + 2s;
  ASSERT_TRUE(wait_until([&] {
    uplink.flush(now);
    return received_path_.has_value();
  }));
  const PingDatagram pong = make_pong(receive_datagrams(udp_server, 1).at(0).payload).value();
  // These answer the connection's first ping and its probe.
  for (int count = 0; count < 200; ++count) table_.send_datagram(received_path_.value(), pong);
  table_.send_datagram(received_path_.value(), make_data(1));
  ASSERT_TRUE(wait_until([&] { return has_data; }));
  uplink.flush(now);
  uplink.flush(now += 2s);
  ASSERT_EQ(uplink.get_transport(), ChannelTransport::tcp);
  EXPECT_EQ(uplink.get_working_server_address(), addresses[0]);
  receive_datagrams(udp_server, 1);
  addresses.push_back(parse_address("127.0.0.3:4700"));
  for (int round = 0; round < 4; ++round) {
    uplink.flush(now += 5s);
    ASSERT_EQ(receive_datagrams(udp_server, 1).size(), 1);
  }
}

TEST_F(TcpChannelTest, LimitsTheConnectionsOfOneSourceOnly) {
  const auto is_accepted = [&](const char* source) {
    Client client;
    client.stream.emplace(loop_, connect_socket(source), DatagramStream::Handlers{[](ByteView) {}});
    return is_served(client, 1);
  };
  int accepted_count = 0;
  while (is_accepted("127.0.0.2")) ASSERT_LT(++accepted_count, 100 * TcpChannelListener::max_source_burst_count);
  EXPECT_GE(accepted_count, TcpChannelListener::max_source_burst_count);
  // One other source may share the budget.
  EXPECT_TRUE(is_accepted("127.0.0.3") || is_accepted("127.0.0.4"));
}

}  // namespace
}  // namespace stackbond

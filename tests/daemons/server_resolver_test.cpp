#include "agent/daemon/server_resolver.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include "lab/deployment/files.h"
#include "lab/deployment/process.h"
#include "net/udp_sender.h"
#include "tests/net/private_network.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

using testing::Contains;
using testing::ElementsAre;

// Runs a resolver, and a name server at 192.0.2.53. The system's name servers are unreachable in the test's namespace.
class ResolverTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    PrivateNetworkTest::SetUp();
    lab::run_checked_command({"ip", "address", "add", "192.0.2.53/24", "dev", "lo"});
    name_server_.emplace(UdpOptions{.local_address = parse_address("192.0.2.53:53"), .is_gro_enabled = false});
    loop_.add_descriptor(name_server_->get_descriptor(), [this] { answer_queries(); });
    lab::write_text_file(path_, "#nameserver 192.0.2.54\nnameserver 127.0.0.53\nnameserver\t192.0.2.53\n");
  }

  void start_resolver(const std::string& name) {
    const std::vector<UplinkConfig> uplinks{{.interface = "missing"},
                                            {.source_address = IpAddress::parse("192.0.2.9")}};
    resolver_.emplace(
        HostAndPort{name, 4700}, uplinks, loop_, [this] { ++change_count_; },
        std::vector{directory_.get_path() / "missing", path_});
    resolver_->set_working_address_source([this] { return working_addresses_; });
  }

  // Each iteration adds a second to the resolver's clock.
  bool run_resolver_until(const std::function<bool()>& is_done) {
    return run_until(loop_, [&] {
      resolver_->poll(now_ += 1s);
      return is_done();
    });
  }

  bool wait_for_lists(const AddressLists& lists) {
    return run_resolver_until([&] { return resolver_->get_address_lists() == lists; });
  }

  // Answers an A query with `record_`, and any other with no record.
  void answer_queries() {
    for (const auto& [path, query] : receive_datagrams(*name_server_, 1)) {
      EXPECT_EQ(path.remote.address.to_string(), "192.0.2.9");
      Bytes response(query.begin(), std::find(query.begin() + 12, query.end(), 0) + 5);
      const bool has_record = record_ && response.end()[-3] == 1;
      std::ranges::copy(Bytes{0x81, record_ ? uint8_t{0x80} : uint8_t{0x82}, 0, 1, 0, has_record, 0, 0, 0, 0},
                        response.begin() + 2);
      if (has_record) {
        response.insert(response.end(), {0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 30, 0, 4});
        std::ranges::copy(record_->address.get_bytes(), std::back_inserter(response));
      }
      UdpSender sender(*name_server_);
      sender.send_datagram(path, response);
      sender.flush();
      ++query_count_;
    }
  }

  const SocketAddress first_address_ = parse_address("192.0.2.1:4700");
  const SocketAddress second_address_ = parse_address("192.0.2.2:4700");
  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "resolv.conf";
  std::optional<UdpSocket> name_server_;
  // Without one, the name server answers SERVFAIL.
  std::optional<SocketAddress> record_ = first_address_;
  std::vector<SocketAddress> working_addresses_;
  EventLoop loop_;
  std::optional<ServerResolver> resolver_;
  TimePoint now_ = read_monotonic_clock();
  int change_count_ = 0;
  int query_count_ = 0;
};

TEST_F(ResolverTest, ReadsOnlyTheNameServersOutsideTheHost) {
  EXPECT_THAT(read_name_servers({path_}), ElementsAre(name_server_->get_local_address().address));
}

// c-ares answers "localhost" without that file, so the name is another.
TEST_F(ResolverTest, FindsANameThatTheHostsFileHasInOneFamily) {
  const std::filesystem::path hosts_path = directory_.get_path() / "hosts";
  lab::write_text_file(hosts_path, "192.0.2.7 bond.example\n");
  ASSERT_EQ(unshare(CLONE_NEWNS), 0);
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  ASSERT_EQ(mount(hosts_path.c_str(), "/etc/hosts", nullptr, MS_BIND, nullptr), 0);
  start_resolver("bond.example");
  EXPECT_TRUE(run_resolver_until([&] { return change_count_ > 0; }));
  EXPECT_THAT(resolver_->get_address_lists(), ElementsAre(Contains(parse_address("192.0.2.7:4700"))));
  EXPECT_EQ(umount("/etc/hosts"), 0);
}

TEST_F(ResolverTest, FollowsTheAnswersThroughAnUplinkWhileTheSystemResolverFails) {
  start_resolver("bond.test");
  EXPECT_TRUE(wait_for_lists({{first_address_}}));
  record_ = second_address_;
  EXPECT_TRUE(wait_for_lists({{second_address_}}));
  record_.reset();
  query_count_ = 0;
  EXPECT_TRUE(run_resolver_until([&] { return query_count_ >= 10; }));
  EXPECT_EQ(resolver_->get_address_lists(), AddressLists{{second_address_}});
}

TEST_F(ResolverTest, KeepsAConfirmedAnswerUntilAnotherIsConfirmed) {
  working_addresses_ = {first_address_};
  start_resolver("bond.test");
  EXPECT_TRUE(wait_for_lists({{first_address_}}));
  working_addresses_.clear();
  record_ = second_address_;
  EXPECT_TRUE(wait_for_lists({{second_address_}, {first_address_}}));
  working_addresses_ = {second_address_};
  EXPECT_TRUE(wait_for_lists({{second_address_}}));
}

}  // namespace
}  // namespace stackbond

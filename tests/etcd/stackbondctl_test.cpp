#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <set>

#include "ledger/etcd/etcd_store.h"
#include "ledger/keys.h"
#include "provisioning/provisioning.h"
#include "tests/etcd/cluster/local_cluster.h"
#include "tests/etcd/mock_gateway.h"

namespace stackbond {
namespace {

using nlohmann::json;
using testing::FieldsAre;
using testing::HasSubstr;

std::filesystem::path write_config(const LocalCluster& cluster) {
  std::filesystem::path path = cluster.get_directory() / "ctl.toml";
  std::ofstream(path) << fmt::format("version = 1\ngroup_key_file = 'group.key'\n[ledger]\nendpoints = ['{}']\n",
                                     cluster.get_options().endpoints[0]);
  return path;
}

class Stackbondctl : public testing::Test {
 protected:
  Stackbondctl() {
    write_config(cluster_);
    public_key_ = run_json("key generate group.key")["public_key"];
  }

  // Captures both outputs unless `arguments` redirects standard error.
  [[nodiscard]] CommandResult run_command(const std::string& arguments) const {
    return run_shell_command(fmt::format("cd '{}' && 2>&1 '{}' --config ctl.toml {}", cluster_.get_directory().string(),
                                         STACKBONDCTL_PATH, arguments));
  }

  json run_json(const std::string& arguments) const {
    const CommandResult result = run_command(arguments + " --json 2>/dev/null");
    EXPECT_EQ(result.exit_status, 0) << arguments;
    return json::parse(result.output);
  }

  json add_subscriber(const std::string& name) const {
    return run_json(fmt::format("subscriber add {} --public-key {}", name, public_key_))["subscribers"][0];
  }

  LocalCluster cluster_{1};
  std::string public_key_;
};

TEST_F(Stackbondctl, ProvisionsAndShowsSubscriber) {
  EXPECT_THAT(run_command("key public group.key"), FieldsAre(0, public_key_ + '\n'));
  EXPECT_THAT(run_command("subscriber add 007 --public-key " + public_key_), FieldsAre(0, HasSubstr("no_address")));
  EXPECT_EQ(run_json("pool add 100.64.0.0/24 --ipv6 2001:db8::/48 --gateway 3")["pools"][0]["capacity"], 253);
  EXPECT_EQ(add_subscriber("007")["ipv6_prefix"], "2001:db8:0:2::/64");

  const json bundle = run_json("show bundle 007");
  EXPECT_EQ(bundle["name"], "007");
  EXPECT_EQ(bundle["address"], "100.64.0.2");
  EXPECT_EQ(bundle["state"], "offline");
  EXPECT_EQ(bundle["owner"], nullptr);
  EXPECT_EQ(bundle["channels"], json::array());
  EXPECT_THAT(run_command("show bundle 007"), FieldsAre(0, HasSubstr("no gateway holds the bundle's shard 3")));
  EXPECT_THAT(run_command(""), FieldsAre(0, HasSubstr("0 active, 0 orphaned, 1 offline")));

  EXPECT_EQ(run_json("subscriber remove 007")["subscribers"][0]["removed"], true);
  EXPECT_EQ(run_json("subscriber list")["subscribers"].size(), 0);
  EXPECT_EQ(run_json("subscriber list --all")["subscribers"].size(), 1);
  EXPECT_EQ(run_json("show bundles")["bundles"].size(), 0);
}

TEST_F(Stackbondctl, ShowsServersAndRemovesOnlyEvictedOnes) {
  EtcdStore store(cluster_.get_options());
  for (const uint16_t id : {1, 2}) {
    ledger::MemberRecord member;
    member.set_name(fmt::format("server-{}", id));
    member.set_is_evicted(id == 1);
    // This test's etcd listens there, and does not speak the management protocol.
    member.set_control_address(cluster_.get_options().endpoints[0]);
    const std::string key = make_member_key(ServerId{id});
    LedgerClient(store).commit_transactions({{{{key, 0}}, {{key, member.SerializeAsString()}}}});
  }
  const json servers = run_json("show servers")["servers"];
  EXPECT_EQ(servers[0]["state"], "evicted");
  EXPECT_EQ(servers[1]["state"], "unreachable");
  EXPECT_EQ(servers[1]["bundles"], nullptr);
  EXPECT_THAT(run_command("show status"), FieldsAre(0, HasSubstr("warning: server-2 is unreachable")));
  EXPECT_THAT(run_command("server remove server-2"), FieldsAre(1, HasSubstr("is a member")));
  EXPECT_THAT(run_command("server remove server-1"), FieldsAre(0, "removed server-1\n"));
  EXPECT_THAT(run_command("server remove server-1"), FieldsAre(1, HasSubstr("no server is named")));
}

TEST_F(Stackbondctl, FailsUnlessTheEndOfTheTrafficIsConfirmed) {
  run_json("pool add 100.64.0.0/24 --gateway 1");
  ASSERT_EQ(add_subscriber("farm")["id"], 1);
  EtcdStore store(cluster_.get_options());
  LedgerClient client(store);
  const auto write_record = [&](const std::string& key, const auto& record) {
    client.commit_transactions({make_replacement(client.read_keys({key}).front(), record.SerializeAsString())});
  };
  ledger::MemberRecord member;
  member.set_name("server-1");
  member.set_is_evicted(true);
  member.set_control_address(cluster_.get_options().endpoints[0]);
  write_record(make_member_key(ServerId{1}), member);
  ledger::BundleRecord record = client.list_bundles().at(BundleId{1});
  record.set_owner_id(1);
  write_record(make_bundle_key(BundleId{1}), record);

  EXPECT_THAT(run_command("subscriber suspend farm"),
              FieldsAre(1, HasSubstr("stored, but the traffic of farm may continue: server-1 is unreachable")));
  EXPECT_EQ(run_json("subscriber list")["subscribers"][0]["suspended"], true);
  member.set_has_left(true);
  write_record(make_member_key(ServerId{1}), member);
  EXPECT_EQ(run_command("subscriber suspend farm").exit_status, 0);
}

// The subscriber "farm" has carried traffic in shard 1.
class StackbondctlHandover : public Stackbondctl {
 protected:
  static constexpr Key mock_key{1};

  StackbondctlHandover() {
    std::ofstream(cluster_.get_directory() / "group.key") << absl::Base64Escape(to_byte_string(mock_key)) << '\n';
    run_json("pool add 100.64.0.0/24 --gateway 1");
    add_subscriber("farm");
    ledger::BundleRecord record = client_.list_bundles().at(BundleId{1});
    record.set_epoch(1);
    write_value(make_bundle_key(BundleId{1}), record.SerializeAsString());
  }

  void write_value(const std::string& key, const std::string& value) {
    client_.commit_transactions({make_replacement(client_.read_keys({key}).front(), value)});
  }

  void set_holder(uint16_t gateway_id, const MockGateway& gateway) {
    ledger::GatewayRecord record;
    record.set_name(fmt::format("gateway-{}", gateway_id));
    record.set_trunk_address(gateway.get_address().to_string());
    write_value(make_gateway_key(GatewayId{gateway_id}), record.SerializeAsString());
    ledger::ShardRecord shard;
    shard.set_holder_id(gateway_id);
    write_value(make_shard_key(ShardId{1}), shard.SerializeAsString());
  }

  EtcdStore store_{cluster_.get_options()};
  LedgerClient client_{store_};
};

TEST_F(StackbondctlHandover, ShowBundleWaitsForCountersBeyondTheQueryTimeout) {
  TimePoint serving_time = no_deadline;
  const MockGateway gateway(mock_key, [&serving_time] {
    management::Response response;
    serving_time = std::min(serving_time, read_monotonic_clock() + 1500ms);
    if (read_monotonic_clock() >= serving_time) response.add_bundle_counters()->set_bundle_id(1);
    return response;
  });
  set_holder(1, gateway);
  EXPECT_FALSE(run_json("show bundle farm")["down"].is_null());
}

TEST_F(StackbondctlHandover, CaptureContinuesAtTheSuccessor) {
  std::atomic<bool> is_capturing = false;
  const MockGateway first_gateway(mock_key, [&is_capturing] {
    is_capturing = true;
    management::Response response;
    response.mutable_capture()->set_time_us(read_monotonic_clock().time_since_epoch() / 1us);
    return response;
  });
  const MockGateway second_gateway(mock_key, [] {
    management::Response response;
    response.mutable_capture()->add_packets();
    return response;
  });
  set_holder(1, first_gateway);
  auto result = std::async(std::launch::async, [this] {
    return run_command("--query-timeout 10 capture farm --output farm.pcapng --count 3 --duration 10");
  });
  while (!is_capturing && result.wait_for(10ms) == std::future_status::timeout) {
  }
  set_holder(2, second_gateway);
  EXPECT_THAT(result.get(),
              FieldsAre(0, testing::AllOf(HasSubstr("wrote 3 packets"), HasSubstr("moved to gateway-2"))));
}

TEST_F(Stackbondctl, ConcurrentProcessesBindEachAddressOnce) {
  run_json("pool add 100.64.0.0/28 --gateway 1");
  std::vector<std::future<json>> results;
  results.reserve(15);
  for (int index = 0; index < 15; ++index) {
    results.push_back(
        std::async(std::launch::async, [this, index] { return add_subscriber(fmt::format("site-{}", index)); }));
  }
  std::multiset<json> addresses;
  for (auto& result : results) addresses.insert(result.get()["address"]);
  EXPECT_EQ(addresses.count(nullptr), 2);
  EXPECT_EQ(std::set(addresses.begin(), addresses.end()).size(), 14);
}

TEST_F(Stackbondctl, ImportsFileOnlyIfEveryLineIsValid) {
  const std::filesystem::path path = cluster_.get_directory() / "sites.txt";
  std::ofstream(path) << fmt::format("# comment\n\na {0}\r\nb\t{0}\n", public_key_);
  EXPECT_EQ(run_json("subscriber add --file sites.txt")["subscribers"].size(), 2);
  std::ofstream(path) << fmt::format("c {}\nd\n", public_key_);
  EXPECT_THAT(run_command("subscriber add --file sites.txt"), FieldsAre(2, HasSubstr("sites.txt:2: expected NAME")));
  EXPECT_EQ(run_json("subscriber list")["subscribers"].size(), 2);
}

TEST_F(Stackbondctl, WarnsOfAPoolWhoseGatewayHasNeverStarted) {
  EtcdStore store(cluster_.get_options());
  const std::string key = make_gateway_key(GatewayId{1});
  ledger::GatewayRecord gateway;
  gateway.set_trunk_address(cluster_.get_options().endpoints[0]);
  LedgerClient(store, 10s).commit_transactions({{{{key, 0}}, {{key, gateway.SerializeAsString()}}}});
  const auto has_warning = HasSubstr("no gateway has the id 7, so another gateway serves the pool 100.65.0.0/16");
  EXPECT_THAT(run_command("pool add 100.64.0.0/16 --gateway 1"), FieldsAre(0, testing::Not(HasSubstr("warning"))));
  EXPECT_THAT(run_command("pool add 100.65.0.0/16 --gateway 7"), FieldsAre(0, has_warning));
  EXPECT_THAT(run_command("status"), FieldsAre(0, has_warning));
}

TEST_F(Stackbondctl, DividesAPoolByDefault) {
  EXPECT_EQ(run_json("pool add 100.64.0.0/16")["pools"][0]["shards"], 32);
  EXPECT_EQ(run_json("pool add 100.65.0.0/24")["pools"][1]["shards"], 4);
}

TEST_F(Stackbondctl, SplitsAListOfInterfaces) {
  add_subscriber("farm");
  EXPECT_THAT(run_command("subscriber config farm --interface wan0,wan1 --server 192.0.2.1:4700 --group-public-key " +
                          public_key_),
              FieldsAre(0, HasSubstr("interface = \"wan0\"\n\n[[channels]]\ninterface = \"wan1\"\n")));
}

TEST(StackbondctlLedger, ShowsAMemberThatHasNoLeader) {
  LocalCluster cluster(2);
  cluster.kill_member(1);
  const auto read_role = [&] {
    const CommandResult result = run_shell_command(fmt::format("'{}' --config '{}' ledger status --json 2>/dev/null",
                                                               STACKBONDCTL_PATH, write_config(cluster).string()));
    return json::parse(result.output)["members"][0].value("role", "");
  };
  write_key_file(cluster.get_directory() / "group.key", Key{1});
  const TimePoint deadline = read_monotonic_clock() + 20s;
  while (read_role() != "no_leader") ASSERT_LT(read_monotonic_clock(), deadline);
}

TEST_F(Stackbondctl, NamesCauseOfEachFailure) {
  EXPECT_THAT(run_command("key generate group.key"), FieldsAre(1, HasSubstr("File exists")));
  EXPECT_THAT(run_command("show bundle absent"), FieldsAre(1, HasSubstr("no subscriber is named absent")));
  EXPECT_THAT(run_command("show bundle a/b"), FieldsAre(2, HasSubstr("invalid subscriber name")));
  EXPECT_THAT(run_command("pool add 10.0.0.0 --gateway 1"), FieldsAre(2, HasSubstr("ADDRESS/LENGTH")));
  EXPECT_THAT(run_command("pool add 127.0.0.0/8 --gateway 1"), FieldsAre(2, HasSubstr("the group's own address")));
  EXPECT_THAT(run_command("pool add 10.0.0.0/8 --shards 6"), FieldsAre(2, HasSubstr("a power of two")));
  EXPECT_THAT(run_command("pool add 10.0.0.0/8 --shards 2 --gateway 1"), FieldsAre(2, HasSubstr("excludes")));
  EXPECT_THAT(run_command("subscriber add a --public-key " + encode_key({})),
              FieldsAre(2, HasSubstr("invalid public key")));
  EXPECT_THAT(run_command("subscriber add --file absent"), FieldsAre(2, HasSubstr("cannot read absent")));
  cluster_.kill_member(0);
  EXPECT_THAT(run_command("--timeout 0.3 pool list"), FieldsAre(1, HasSubstr("did not answer within 0.3 s")));
  std::ofstream(cluster_.get_directory() / "ctl.toml") << "version = 1\n[ledger]\nendpoints = ['http://host:2379']\n";
  EXPECT_THAT(run_command("pool list"), FieldsAre(2, HasSubstr("ctl.toml:3: ")));
}

}  // namespace
}  // namespace stackbond

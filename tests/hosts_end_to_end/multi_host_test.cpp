// Runs every role on its own loopback address, applies faults from outside, and merges the records.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "lab/deployment/files.h"
#include "lab/deployment/network_namespace.h"
#include "lab/deployment/process.h"
#include "lab/hosts/host_record.h"
#include "lab/hosts/merge.h"
#include "lab/workload/packets.h"
#include "net/files.h"
#include "net/udp_sender.h"
#include "wire/geneve.h"

namespace stackbond::lab {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* scenario_format = R"(
seed = 17
duration_s = {}
warmup_s = 1
servers = {{count = 3, max_bundles = 20}}
profiles.dsl = {{down_mbps = 25, up_mbps = 5, delay_ms = 12, loss_percent = 0.2, queue_ms = 60, mtu_bytes = 1492}}
groups.homes = {{count = 12, channels = ["dsl", "dsl", "dsl"], dial_window_s = 0.5}}
[traffic]
down_mbps = 3
up_mbps = 0.5
zipf_exponent = 0.7
site_cap_percent = 80
burst_on_ms = 1000
burst_off_ms = 1000
down_packet_mix = [[64, 30], [1500, 70]]
up_packet_mix = [[64, 70], [1500, 30]]
interactive_sites_percent = 100
interactive_packet_bytes = 200
interactive_interval_ms = 50
)";

constexpr const char* host_list_format = R"(
group_key_file = "group.key"
identity_key_file = "identity.key"
observer = "{0}.1"
ledger = ["{0}.2"]
gateways = ["{0}.3", "{0}.4"]
servers = ["{0}.5", "{0}.5", "{0}.6"]
sites = ["{0}.8", "{0}.8", "{0}.9", "{0}.9"]
)";

class MultiHostTest : public testing::Test {
 protected:
  void TearDown() override {
    processes_.clear();
    std::filesystem::remove_all(directory_);
  }

  // Returns at time 0 of the run. `extra_keys` are added to the host list.
  void start_run(int duration_s, const std::string& extra_keys = {}, size_t core_count = 2) {
    std::filesystem::create_directories(directory_);
    write_text_file(directory_ / "scenario.toml", fmt::format(fmt::runtime(scenario_format), duration_s));
    write_text_file(directory_ / "hosts.toml", fmt::format(fmt::runtime(host_list_format), network_) + extra_keys);
    for (const char* name : {"group.key", "identity.key"}) {
      replace_key_file(directory_ / name, SystemRandom().generate_array<sizeof(Key)>());
    }
    const std::array<size_t, all_host_roles.size()> counts{1, 1, 2, core_count, 3, 4};
    for (const HostRole role : all_host_roles) {
      for (size_t index = 0; index < counts[to_underlying(role)]; ++index) start_host({role, index});
    }
    // The observer prints the Unix time of time 0, the only line without a colon.
    for (std::string line; line.empty() || line.find(':') != std::string::npos;) {
      ASSERT_EQ(processes_.at({HostRole::observer})->get_exit_status(), std::nullopt) << read_logs();
      std::this_thread::sleep_for(20ms);
      const std::string log = "\n" + read_whole_file(directory_ / "observer-0.txt");
      line = start_unix_s_ = log.substr(log.rfind('\n', log.size() - 2) + 1);
    }
  }

  void start_host(HostId id) {
    processes_[id] = std::make_unique<Process>(ProcessOptions{
        .arguments = {STACKBOND_PROGRAM_DIRECTORY "/stackbond-lab", "host", std::string(get_name(id.role)),
                      directory_ / "scenario.toml", "--hosts", directory_ / "hosts.toml", "--index",
                      std::to_string(id.index), "--output-directory", records_[0], "--state-directory", directory_,
                      "--startup-timeout", "60"},
        .network_namespace = namespace_ ? &*namespace_ : nullptr,
        .output_path = directory_ / (id.get_name() + ".txt")});
  }

  void wait_for_hosts() {
    for (const auto& [id, process] : processes_) ASSERT_EQ(process->wait_for_exit(), 0) << read_logs();
  }

  [[nodiscard]] std::string read_logs() const {
    std::string text;
    for (const auto& [id, process] : processes_) {
      text += fmt::format("{}:\n{}\n", id.get_name(), read_log_tail(directory_ / (id.get_name() + ".txt")));
    }
    return text;
  }

  [[nodiscard]] Report merge_with_crash(size_t server_index, double at_s, double duration_s) const {
    write_text_file(directory_ / "faults.toml",
                    fmt::format("origin_unix_s = {}\n[[faults]]\nkind = 'server_crash'\nservers = [{}]\nat_s = {}\n"
                                "duration_s = {}\n",
                                std::stod(start_unix_s_) - 100, server_index, at_s + 100, duration_s));
    return merge_records(records_, directory_ / "faults.toml");
  }

  [[nodiscard]] double get_run_seconds() const {
    return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count() -
           std::stod(start_unix_s_);
  }

  [[nodiscard]] std::filesystem::path find_record(HostId id) const {
    for (const auto& entry : std::filesystem::directory_iterator(records_[0])) {
      if (entry.path().extension() == record_extension && read_host_record(entry).id == id) return entry;
    }
    return {};
  }

  // Each test process has its own loopback addresses, because the ports are fixed.
  std::string network_ = fmt::format("127.{}.{}", 1 + getpid() / 256 % 254, getpid() % 256);
  std::filesystem::path directory_ = fmt::format("/dev/shm/stackbond-hosts-{}", getpid());
  std::array<std::filesystem::path, 1> records_{directory_ / "records"};
  std::optional<NetworkNamespace> namespace_;
  std::map<HostId, std::unique_ptr<Process>> processes_;
  std::string start_unix_s_;
};

TEST_F(MultiHostTest, KeepsThePromisesThroughACrashFromOutside) {
  ASSERT_NO_FATAL_FAILURE(start_run(5));
  std::this_thread::sleep_for(2s);
  const double crash_s = get_run_seconds();
  processes_.erase({HostRole::server, 1});
  std::this_thread::sleep_for(2s);
  start_host({HostRole::server, 1});
  const double duration_s = get_run_seconds() - crash_s;
  ASSERT_NO_FATAL_FAILURE(wait_for_hosts());

  const Report report = merge_with_crash(1, crash_s, duration_s);
  EXPECT_EQ(get_exit_status(report), 0) << format_summary(report);
  EXPECT_EQ(report["sites"]["connected"], 12);
  EXPECT_EQ(report["delivery_ratio"]["up"], 1);
  EXPECT_GT(report["orphan_stall_ms"]["count"], 0);
  EXPECT_GT(report["orphan_stall_ms"]["p50"], 200);
  EXPECT_GT(report["traffic"]["down"]["lost_packets"], 0);
  ASSERT_EQ(report["phases"].size(), 2);
  EXPECT_EQ(report["phases"][0]["requests"]["until_commit_ms"]["count"], 12);
  const Report& recovery = report["phases"][1];
  EXPECT_EQ(recovery["requests"]["total_ms"]["count"], report["orphan_term_ms"]["count"]);
  EXPECT_GT(recovery["requests"]["until_eviction_ms"]["p50"], 150);
  EXPECT_EQ(recovery["time_shares"]["server"]["threads"]["worker"]["per_host"], 1);

  // Had server 0 crashed, its bundles would have needed a new owner.
  EXPECT_GT(merge_with_crash(0, crash_s, duration_s)["violations"]["resume_time"], 0);

  // Planted defect: a gateway that does not count the packets lost with the owner.
  const std::filesystem::path path = find_record({HostRole::observer});
  HostRecord record = read_host_record(path);
  for (Json& gateway : record.content["gateways"]) {
    management::Response response;
    ASSERT_TRUE(response.ParseFromString(decode_binary(gateway["response"])));
    for (auto& bundle : *response.mutable_bundle_counters()) bundle.mutable_down()->set_lost_packets(0);
    gateway["response"] = encode_binary(response.SerializeAsString());
  }
  std::filesystem::remove(path);
  write_host_record(records_[0], record);
  const Report defective = merge_with_crash(1, crash_s, duration_s);
  EXPECT_EQ(defective["violations"]["uncounted_loss"], report["traffic"]["down"]["lost_packets"]);

  std::filesystem::resize_file(find_record({HostRole::sites, 2}), 100);
  EXPECT_THAT([&] { merge_records(records_, {}); }, ThrowsMessage<std::runtime_error>(HasSubstr("damaged")));
}

TEST_F(MultiHostTest, FollowsAGatewayTakeoverWhileSiteHostsDialTwoServers) {
  ASSERT_NO_THROW(require_lab_privileges());
  // The gateways attach their deadline filters to its loopback interface.
  namespace_.emplace();
  ASSERT_NO_FATAL_FAILURE(
      start_run(6, fmt::format("cores = ['{}.7']\ncore_device = 'lo'\ndialed_server_count = 2\n", network_), 1));
  std::this_thread::sleep_for(2s);
  const double crash_s = get_run_seconds();
  processes_.erase({HostRole::gateway, 0});
  std::this_thread::sleep_for(2500ms);
  start_host({HostRole::gateway, 0});
  const double duration_s = get_run_seconds() - crash_s;
  ASSERT_NO_FATAL_FAILURE(wait_for_hosts());

  write_text_file(directory_ / "faults.toml",
                  fmt::format("[[faults]]\nkind = 'gateway_crash'\nat_s = {}\nduration_s = {}\n", crash_s, duration_s));
  const Report report = merge_records(records_, directory_ / "faults.toml");
  EXPECT_EQ(get_exit_status(report), 0) << format_summary(report);
  EXPECT_EQ(report["gateway_counters"]["takeovers"], 1);
  EXPECT_EQ(report["sites"]["unchecked"], 0);
  // Without a new route, the shard's downstream flows would stall until it returns to its home.
  EXPECT_GT(report["stall_ms"]["gateway_faulted"]["max"], 400);
  EXPECT_LT(report["stall_ms"]["gateway_faulted"]["max"], 1000);
  EXPECT_THAT(read_whole_file(directory_ / "core-0.txt"), HasSubstr("shard 1 has moved to gateway-1"));
}

TEST_F(MultiHostTest, FindsAPacketThatReachesTheCoreTwice) {
  ASSERT_NO_FATAL_FAILURE(start_run(2));
  std::this_thread::sleep_for(3s);
  // Planted defect: the first packet of site 0 arrives again, in an epoch before its first.
  std::array<uint8_t, 200> packet{};
  write_udp_packet({Direction::up, 0x64400002, interactive_flow, 0}, packet);
  const GeneveDatagram datagram{GenevePosition{get_bundle_id(0)}, packet};
  const UdpSocket socket({.local_address = *SocketAddress::parse(network_ + ".3:0")});
  UdpSender sender(socket);
  write_geneve_datagram(datagram, sender.append_datagram({.remote = *SocketAddress::parse(network_ + ".3:6082")},
                                                         get_geneve_size(datagram)));
  sender.flush();
  ASSERT_NO_FATAL_FAILURE(wait_for_hosts());

  const Report report = merge_records(records_, {});
  EXPECT_EQ(report["violations"]["duplicate"], 1) << format_summary(report);
  EXPECT_EQ(report["violations"]["epoch_order"], 1);
  EXPECT_NE(get_exit_status(report), 0);

  std::filesystem::remove(find_record({HostRole::sites, 1}));
  EXPECT_THAT([&] { merge_records(records_, {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("expected one record of sites-1, found 0")));
}

}  // namespace
}  // namespace stackbond::lab

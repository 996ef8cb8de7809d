// Measures EtcdStore against local etcd processes, with the watches and commits of a stack group.

#include <fmt/core.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "ledger/etcd/etcd_store.h"
#include "ledger/keys.h"
#include "provisioning/provisioning.h"
#include "tests/etcd/cluster/local_cluster.h"

namespace stackbond {
namespace {

struct Options {
  size_t member_count = 5;
  size_t client_count = 24;
  size_t subscriber_count = 40'000;
  size_t failover_count = 5;
  // Of a running, empty ledger. Empty: the benchmark starts one.
  std::vector<std::string> endpoints;
};

double read_cpu_seconds(pid_t process_id) {
  clockid_t clock = 0;
  timespec time{};
  STACKBOND_CHECK(clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double get_elapsed_ms(TimePoint start_time) { return to_milliseconds(read_monotonic_clock() - start_time); }

std::string format_distribution(std::vector<double> values_ms) {
  std::ranges::sort(values_ms);
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms", values_ms[values_ms.size() / 2],
                     values_ms[values_ms.size() * 99 / 100], values_ms.back());
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {
    const EtcdOptions etcd_options = options.endpoints.empty() ? cluster_.emplace(options.member_count).get_options()
                                                               : EtcdOptions{.endpoints = options.endpoints};
    for (size_t index = 0; index < options.client_count; ++index) {
      descriptors_.push_back({.fd = stores_.emplace_back(etcd_options).get_event_descriptor(), .events = POLLIN});
    }
  }

  void measure_provisioning() {
    LedgerClient client(stores_.front(), 60s);
    add_pool(client, {.ipv4_prefix = *IpPrefix::parse("100.64.0.0/10"), .gateway_id = GatewayId{1}});
    std::vector<SubscriberChange> subscribers;
    for (size_t index = 0; index < options_.subscriber_count; ++index)
      subscribers.push_back({fmt::format("site-{}", index), SystemRandom().generate_array<sizeof(Key)>()});
    TimePoint start_time = read_monotonic_clock();
    add_subscribers(client, subscribers);
    fmt::print("adding {} subscribers: {:.0f} ms\n", subscribers.size(), get_elapsed_ms(start_time));
    start_time = read_monotonic_clock();
    records_ = client.read_prefix(std::string(bundle_prefix));
    fmt::print("snapshot of all bundles: {:.0f} ms\n", get_elapsed_ms(start_time));
  }

  // Two clients watch each partition, and the first also watches all bundles, as a gateway does.
  void start_watches() {
    const TimePoint start_time = read_monotonic_clock();
    const auto count_snapshot = [this](const WatchUpdate& update) { snapshot_count_ += update.is_snapshot; };
    for (size_t index = 0; index < 2 * partition_count; ++index) {
      stores_[index % stores_.size()].start_watch(make_partition_prefix(index / 2), count_snapshot);
    }
    stores_.front().start_watch(std::string(bundle_prefix), count_snapshot);
    run_until([this] { return snapshot_count_ > 2 * partition_count; });
    fmt::print("starting {} watches: {:.0f} ms\n", snapshot_count_, get_elapsed_ms(start_time));
    for (size_t index = 0; index < stores_.size(); ++index) {
      stores_[index].start_watch(std::string(group_prefix), [this, index](const WatchUpdate& update) {
        for (const KeyValue& entry : update.entries) {
          if (entry.key == marker_key_) marker_times_ms_.try_emplace(index, get_elapsed_ms(fault_time_));
        }
      });
    }
  }

  void measure_idle_cost() {
    run_for(2s);
    const double client_seconds = read_cpu_seconds(0);
    const double etcd_seconds = read_etcd_cpu_seconds();
    run_for(5s);
    fmt::print("idle: clients {:.3f} cores, etcd {:.3f} cores\n", (read_cpu_seconds(0) - client_seconds) / 5,
               (read_etcd_cpu_seconds() - etcd_seconds) / 5);
  }

  // Starts `count` commits at `rate` per second, spread over the first `client_count` clients.
  void measure_commits(size_t count, double rate, size_t client_count) {
    latencies_ms_.clear();
    const size_t snapshot_count = snapshot_count_;
    const double etcd_seconds = read_etcd_cpu_seconds();
    const TimePoint start_time = read_monotonic_clock();
    size_t started_count = 0;
    run_until([&] {
      for (; started_count < count && static_cast<double>(started_count) <= get_elapsed_ms(start_time) * rate / 1e3;
           ++started_count) {
        start_commit(stores_[started_count % client_count]);
      }
      return latencies_ms_.size() == count;
    });
    const double seconds = get_elapsed_ms(start_time) / 1e3;
    fmt::print("{} commits from {} clients, {:.0f}/s: {}; etcd {:.2f} cores; {} new snapshots\n", count, client_count,
               static_cast<double>(count) / seconds, format_distribution(latencies_ms_),
               (read_etcd_cpu_seconds() - etcd_seconds) / seconds, snapshot_count_ - snapshot_count);
  }

  // At the fault, each client starts a commit and one writes a key that all of them watch.
  void measure_failover(bool pauses, bool fails_leader) {
    latencies_ms_.clear();
    std::vector<double> watch_times_ms;
    for (size_t round = 0; round < options_.failover_count; ++round) {
      const size_t member_index =
          (cluster_->find_leader() + (fails_leader ? 0 : 1 + marker_count_ % (options_.member_count - 1))) %
          options_.member_count;
      marker_key_ = fmt::format("{}marker/{}", group_prefix, ++marker_count_);
      marker_times_ms_.clear();
      pauses ? cluster_->pause_member(member_index) : cluster_->kill_member(member_index);
      fault_time_ = read_monotonic_clock();
      for (EtcdStore& store : stores_) start_commit(store);
      stores_[round % stores_.size()].commit_transaction({{{marker_key_, 0}}, {{marker_key_, "x"}}}, [](auto) {});
      run_until([&] {
        return marker_times_ms_.size() == stores_.size() && latencies_ms_.size() == (round + 1) * stores_.size();
      });
      for (const auto& [index, time_ms] : marker_times_ms_) watch_times_ms.push_back(time_ms);
      pauses ? cluster_->resume_member(member_index) : cluster_->start_member(member_index);
      run_for(3s);
    }
    fmt::print("{} {}: commit {}; watch {}\n", pauses ? "paused" : "killed", fails_leader ? "leader" : "follower",
               format_distribution(latencies_ms_), format_distribution(watch_times_ms));
  }

 private:
  // A record with a session has about 300 bytes. The second condition stands for the owner's membership.
  void start_commit(EtcdStore& store) {
    KeyValue& record = records_[next_record_index_++ % records_.size()];
    store.commit_transaction(
        {{{record.key, record.revision}, {make_member_key(ServerId{1}), 0}}, {{record.key, std::string(300, 'x')}}},
        [this, &record, start_time = read_monotonic_clock()](const TransactionResult& result) {
          record.revision = result.is_applied ? result.revision : result.current.front().revision;
          latencies_ms_.push_back(get_elapsed_ms(start_time));
        });
  }

  void run_until(const std::function<bool()>& is_done, int poll_timeout_ms = 1) {
    const TimePoint deadline = read_monotonic_clock() + 120s;
    while (!is_done()) {
      if (read_monotonic_clock() > deadline) throw std::runtime_error("a benchmark step took over 120 s");
      poll(descriptors_.data(), descriptors_.size(), poll_timeout_ms);
      for (EtcdStore& store : stores_) store.run_callbacks();
    }
  }

  void run_for(Duration duration) {
    run_until([deadline = read_monotonic_clock() + duration] { return read_monotonic_clock() >= deadline; }, 100);
  }

  [[nodiscard]] double read_etcd_cpu_seconds() const {
    double seconds = 0;
    for (size_t index = 0; cluster_ && index < options_.member_count; ++index)
      seconds += read_cpu_seconds(cluster_->get_process_id(index));
    return seconds;
  }

  Options options_;
  std::optional<LocalCluster> cluster_;
  std::deque<EtcdStore> stores_;
  std::vector<pollfd> descriptors_;
  std::vector<KeyValue> records_;
  size_t next_record_index_ = 0;
  size_t snapshot_count_ = 0;
  std::vector<double> latencies_ms_;
  std::string marker_key_;
  size_t marker_count_ = 0;
  TimePoint fault_time_;
  // Per client: the time from the fault until its watch reported the marker.
  std::map<size_t, double> marker_times_ms_;
};

void run_benchmark(const Options& options) {
  Benchmark benchmark(options);
  benchmark.measure_provisioning();
  benchmark.start_watches();
  benchmark.measure_idle_cost();
  benchmark.measure_commits(500, 100, options.client_count);
  benchmark.measure_commits(30'000, 6'000, options.client_count);
  benchmark.measure_commits(30'000, 15'000, options.client_count);
  benchmark.measure_commits(30'000, 1e9, options.client_count);
  benchmark.measure_commits(1'700, 1e9, options.client_count);
  benchmark.measure_commits(1'700, 1e9, 1);
  if (options.failover_count == 0 || !options.endpoints.empty()) return;
  for (const bool fails_leader : {false, true}) {
    for (const bool pauses : {false, true}) benchmark.measure_failover(pauses, fails_leader);
  }
}

}  // namespace
}  // namespace stackbond

int main(int argument_count, char** arguments) {
  stackbond::Options options;
  CLI::App app("Measures the ledger's commit rate and failover time on loopback.");
  app.option_defaults()->always_capture_default();
  app.add_option("--members", options.member_count, "etcd members")->check(CLI::Range(3, 7));
  app.add_option("--clients", options.client_count, "Clients")->check(CLI::Range(1, 1000));
  app.add_option("--subscribers", options.subscriber_count, "Bundle records")->check(CLI::Range(30'000, 1'000'000));
  app.add_option("--failovers", options.failover_count, "Trials of each fault");
  app.add_option("--endpoints", options.endpoints, "Uses this empty ledger instead, without faults and etcd's CPU time")
      ->delimiter(',');
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);
  try {
    stackbond::run_benchmark(options);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "lab/deployment/configuration.h"
#include "lab/hosts/channel_sockets.h"
#include "lab/hosts/core_link.h"
#include "lab/hosts/roles.h"
#include "lab/hosts/run_follower.h"
#include "lab/hosts/site_recorder.h"
#include "lab/run/workload_loop.h"
#include "net/tcp_transport.h"
#include "provisioning/provisioning.h"

namespace stackbond::lab {
namespace {

constexpr Duration batch_interval = 1ms;
constexpr Duration retry_interval = 250ms;
// The emulated ports, which never appear in a datagram.
constexpr uint16_t first_emulated_port = 1;
constexpr uint16_t emulated_port_count = 60'000;
// With this many ready descriptors, the event loop may have left others unread.
constexpr size_t min_backlog_descriptor_count = 32;

WorkloadOptions make_workload_options(const HostRun& run) {
  WorkloadOptions options{.group_public_key = run.identity.public_key,
                          .first_port = first_emulated_port,
                          .port_count = emulated_port_count,
                          .shard_index = run.options.id.index,
                          .shard_count = run.get_addresses(HostRole::sites).size()};
  for (const size_t index : run.list_dialed_servers()) {
    options.published_addresses.push_back(get_dialed_address(run.deployment, index));
  }
  return options;
}

// Connects a Workload to the servers through ChannelSockets, and to the gateways through their cores.
class SiteHost final : public EventSink, public WorkloadLoop {
 public:
  explicit SiteHost(const HostRun& run)
      : WorkloadLoop(run.plan, make_workload_options(run), batch_interval, *this),
        run_(run),
        recorder_(run.plan, run.options.id.index, run.get_addresses(HostRole::sites).size()),
        sockets_(get_loop(), run.get_address(run.options.id),
                 {run.plan.sites.size(), first_emulated_port, emulated_port_count},
                 [this](const DatagramPath& path, ByteView datagram, TimePoint now) {
                   get_workload().handle_site_datagram(path, datagram, now);
                 }),
        transport_(get_loop(), {[this](StreamId id, ByteView data) { handle_stream_data(id, data); },
                                [this](StreamId id) { close_link(id); }}) {
    for (const size_t index : run.list_linked_cores()) core_streams_[index] = {};
  }

  // Connects to the cores, reads the addresses of the sites with bulk TCP, and touches the heap.
  void prepare_sites(const std::stop_token& stop_token) {
    while (greeted_link_count_ < core_streams_.size() && !stop_token.stop_requested()) {
      connect_links();
      const TimePoint deadline = read_monotonic_clock() + retry_interval;
      while (read_monotonic_clock() < deadline) get_loop().run_once(deadline);
    }
    if (stop_token.stop_requested()) return;
    const size_t shard_count = run_.get_addresses(HostRole::sites).size();
    for (size_t index = run_.options.id.index; index < run_.plan.sites.size(); index += shard_count) {
      add_tcp_site(index, [&] { return wait_for_site_address(index, stop_token); });
    }
    prepare_thread();
  }

  HostRecord run_sites(TimePoint start_time, const std::stop_token& stop_token) {
    end_time_ = start_time + get_run_end(run_.plan.scenario);
    run_workload(start_time, stop_token);
    ShardStatistics statistics = sockets_.get_statistics();
    statistics.lag = get_lag();
    statistics.cpu_seconds = get_cpu_seconds();
    spdlog::info("generator lag: p95 {:.0f} ms, max {:.0f} ms", to_milliseconds(statistics.lag.get_percentile(95)),
                 to_milliseconds(statistics.lag.get_max()));
    record_.content = recorder_.finish();
    record_.content["statistics"] = statistics;
    return std::move(record_);
  }

 private:
  struct Link {
    size_t core_index = 0;
    CoreLinkReader reader;
    bool is_greeted = false;
  };

  void connect_links() {
    for (auto& [index, stream_id] : core_streams_) {
      if (links_.contains(stream_id)) continue;
      const StreamId id = stream_id =
          transport_.connect_stream({run_.get_address({HostRole::core, index}), core_link_port});
      const auto handle_greeting = [this, id](const CoreLinkGreeting& greeting) {
        ++greeted_link_count_;
        links_.at(id).is_greeted = true;
        return greeting.fingerprint == run_.fingerprint;
      };
      const auto handle_datagram = [this](const GeneveDatagram& datagram) {
        if (!datagram.position || !end_time_) return;
        const auto& [bundle_id, epoch, sequence] = *datagram.position;
        get_workload().handle_core_packet(bundle_id, epoch, sequence, datagram.packet, receive_time_);
      };
      links_.emplace(id, Link{index, CoreLinkReader({handle_greeting, handle_datagram})});
      write_greeting({run_.fingerprint, static_cast<uint16_t>(run_.options.id.index)}, transport_, id);
    }
    transport_.flush();
  }

  [[nodiscard]] IpAddress wait_for_site_address(size_t site_index, const std::stop_token& stop_token) const {
    std::optional<Subscriber> subscriber;
    access_ledger(run_, run_.options.startup_timeout, [&](LedgerClient& client) {
      while (!(subscriber = find_subscriber(client, fmt::format("site-{}", site_index))) &&
             !stop_token.stop_requested()) {
        std::this_thread::sleep_for(retry_interval);
      }
    });
    return IpAddress::from_ipv4(subscriber.value().record.ipv4_address());
  }

  void handle_stream_data(StreamId id, ByteView data) {
    receive_time_ = read_monotonic_clock();
    if (links_.at(id).reader.handle_data(data)) return;
    transport_.close_stream(id);
    close_link(id);
  }

  void close_link(StreamId id) {
    const Link link = std::move(links_.extract(id).mapped());
    if (link.is_greeted) --greeted_link_count_;
    if (!end_time_ || read_monotonic_clock() >= *end_time_) return;
    record_.invalid_reasons.push_back(
        fmt::format("{} lost its connection to core-{}", run_.options.id.get_name(), link.core_index));
  }

  void read_input(TimePoint deadline) override {
    while (get_loop().run_once(deadline) >= min_backlog_descriptor_count) deadline = distant_past;
  }

  void flush_output() override {
    transport_.flush();
    sockets_.close_retired_sockets(read_monotonic_clock());
  }

  void send_site_datagram(const DatagramPath& path, ByteView datagram) override {
    sockets_.send_datagram(path, datagram);
  }

  void send_core_packet(size_t /*site_index*/, ByteView packet) override {
    const auto stream =
        core_streams_.find(run_.get_home_gateway_index(packet) % run_.get_addresses(HostRole::core).size());
    if (stream != core_streams_.end()) write_core_datagram({.packet = packet}, transport_, stream->second);
  }

  void record_event(const Event& event) override { recorder_.record_event(event); }

  const HostRun& run_;
  HostRecord record_{run_.options.id};
  SiteRecorder recorder_;
  ChannelSockets sockets_;
  TcpTransport transport_;
  // By the index of the core.
  std::map<size_t, StreamId> core_streams_;
  std::map<StreamId, Link> links_;
  size_t greeted_link_count_ = 0;
  TimePoint receive_time_;
  // Empty before the run.
  std::optional<TimePoint> end_time_;
};

}  // namespace

HostRecord run_sites(const HostRun& run) {
  SiteHost host(run);
  std::atomic<bool> is_prepared = false;
  std::jthread thread;
  // Its destruction ends a thread that still waits for the start.
  std::promise<TimePoint> start_promise;
  std::packaged_task task([&, start = start_promise.get_future().share()](const std::stop_token& stop_token) {
    host.prepare_sites(stop_token);
    is_prepared = true;
    return host.run_sites(start.get(), stop_token);
  });
  std::future<HostRecord> result = task.get_future();
  thread = std::jthread(std::move(task));

  RunFollower follower(run, [&](Probe& probe) {
    // Before the stop request, the thread ends only with an exception, which this rethrows.
    if (result.wait_for(0s) == std::future_status::ready) result.get();
    probe.is_ready = probe.is_ready && is_prepared;
    probe.connected_site_count = static_cast<uint32_t>(host.get_connected_count());
    probe.recent_lag_us = static_cast<uint32_t>(host.take_recent_lag().count());
  });
  start_promise.set_value(follower.wait_for_start());
  follower.wait_for_phase(RunPhase::counters_read);
  thread.request_stop();
  HostRecord record = result.get();
  record.run_id = follower.get_run_id();
  record.content["clock_error_us"] = follower.get_clock_error().count();
  return record;
}

}  // namespace stackbond::lab

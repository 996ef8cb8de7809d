#include "lab/run/generator.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <latch>

namespace stackbond::lab {
namespace {

// A run is invalid if a thread was later than the first limit for over 5% of the time, or ever later than the second,
// which is half of the shortest promised time. Lag never shortens a measured time, so a lag below these limits can turn
// a pass into a failure but not the reverse.
constexpr Duration max_sustained_lag = 20ms;
constexpr double sustained_lag_percentile = 95;
constexpr Duration max_lag = 500ms;
// Beyond this share, the generator's own losses would distort the loss rates of the channels.
constexpr double max_lost_datagram_share = 1e-4;

// Sites and gateways have machines of their own in a real deployment. Here a generator thread that waits for a CPU
// falls behind, and a gateway overflows its core port; both invalidate the run. Without CAP_SYS_NICE this has no
// effect.
void raise_priority(pid_t process_id) { setpriority(PRIO_PROCESS, static_cast<id_t>(process_id), -10); }

std::vector<Subscriber> provision_sites(const RunPlan& plan, Deployment& deployment) {
  std::vector<Key> public_keys;
  public_keys.reserve(plan.sites.size());
  for (const SitePlan& site : plan.sites) public_keys.push_back(derive_site_keys(site).public_key);
  return deployment.provision_sites(public_keys);
}

}  // namespace

Generator::Generator(const RunPlan& plan, Deployment& deployment, const RunSizing& sizing,
                     const std::function<EventSink&()>& add_sink)
    : environment_{plan,
                   deployment,
                   sizing,
                   provision_sites(plan, deployment),
                   open_core_sockets(deployment),
                   std::deque<CoreInbox>(sizing.thread_count)} {
  for (size_t index = 0; index < sizing.thread_count; ++index) shards_.emplace_back(environment_, index, add_sink());
}

TimePoint Generator::start() {
  const auto sites_per_thread = static_cast<int64_t>(environment_.plan.sites.size() / shards_.size());
  for (size_t index = 0; index < environment_.core_sockets.size(); ++index) {
    raise_priority(environment_.deployment.get_process_id(get_gateway_host(index)));
  }
  const auto prepared = std::make_shared<std::latch>(std::ssize(shards_));
  std::promise<TimePoint> start_promise;
  const std::shared_future<TimePoint> start_future = start_promise.get_future().share();
  for (Shard& shard : shards_) {
    threads_.push_back(
        std::async(std::launch::async, [&shard, prepared, start_future, token = stop_source_.get_token()] {
          pthread_setname_np(pthread_self(), "lab-generator");
          raise_priority(gettid());
          shard.prepare_thread();
          prepared->count_down();
          shard.run_workload(start_future.get(), token);
        }));
  }
  prepared->wait();
  const TimePoint start_time = read_monotonic_clock() + 100ms + sites_per_thread * 50us;
  start_promise.set_value(start_time);
  return start_time;
}

void Generator::stop() {
  stop_source_.request_stop();
  for (std::future<void>& thread : threads_) thread.get();
}

size_t Generator::get_connected_count() const {
  size_t count = 0;
  for (const Shard& shard : shards_) count += shard.get_connected_count();
  return count;
}

Duration Generator::take_recent_lag() {
  Duration lag{};
  for (Shard& shard : shards_) lag = std::max(lag, shard.take_recent_lag());
  return lag;
}

ShardStatistics Generator::sum_statistics() const {
  ShardStatistics total{.core_packet_counts = std::vector<uint64_t>(environment_.core_sockets.size())};
  for (const Shard& shard : shards_) {
    const ShardStatistics statistics = shard.get_statistics();
    total.lag += statistics.lag;
    for (size_t index = 0; index < total.core_packet_counts.size(); ++index) {
      total.core_packet_counts[index] += statistics.core_packet_counts[index];
    }
    total.sent_datagram_count += statistics.sent_datagram_count;
    total.received_datagram_count += statistics.received_datagram_count;
    total.lost_datagram_count += statistics.lost_datagram_count;
    total.malformed_core_datagram_count += statistics.malformed_core_datagram_count;
    total.cpu_seconds += statistics.cpu_seconds;
  }
  return total;
}

void Generator::add_to_report(std::span<const std::optional<uint64_t>> received_counts, Report& report) const {
  const ShardStatistics total = sum_statistics();
  Report lag = summarize_histogram(total.lag);
  lag.erase("count");
  report["generator"] = {{"threads", shards_.size()},
                         {"cpu_seconds", total.cpu_seconds},
                         {"lag_ms", lag},
                         {"sent_datagrams", total.sent_datagram_count},
                         {"received_datagrams", total.received_datagram_count},
                         {"lost_datagrams", total.lost_datagram_count}};

  Report& reasons = report["invalid_reasons"];
  Duration sustained_lag{};
  for (const Shard& shard : shards_) {
    sustained_lag = std::max(sustained_lag, shard.get_statistics().lag.get_percentile(sustained_lag_percentile));
  }
  if (sustained_lag > max_sustained_lag || total.lag.get_max() > max_lag) {
    reasons.push_back(
        fmt::format("the generator fell behind its schedule: p{} {:.0f} ms (limit {}), max {:.0f} ms (limit {})",
                    sustained_lag_percentile, to_milliseconds(sustained_lag), to_milliseconds(max_sustained_lag),
                    to_milliseconds(total.lag.get_max()), to_milliseconds(max_lag)));
  }
  const uint64_t datagram_count = total.sent_datagram_count + total.received_datagram_count;
  if (static_cast<double>(total.lost_datagram_count) > max_lost_datagram_share * static_cast<double>(datagram_count)) {
    reasons.push_back(
        fmt::format("the sites' sockets lost {} of {} datagrams", total.lost_datagram_count, datagram_count));
  }
  for (size_t index = 0; index < environment_.core_sockets.size(); ++index) {
    if (const uint32_t count = environment_.core_sockets[index].get_receive_drop_count(); count > 0) {
      reasons.push_back(fmt::format("the core's socket dropped {} datagrams from gateway-{}", count, index));
    }
    const uint64_t sent_count = total.core_packet_counts[index];
    if (const uint64_t received_count = received_counts[index].value_or(sent_count); received_count < sent_count) {
      reasons.push_back(fmt::format("the kernel dropped {} of the core's {} packets before gateway-{} read them",
                                    sent_count - received_count, sent_count, index));
    }
  }
  if (total.malformed_core_datagram_count > 0) {
    report["failures"].push_back(fmt::format("the core received {} datagrams without the position of a bundle",
                                             total.malformed_core_datagram_count));
  }
}

}  // namespace stackbond::lab

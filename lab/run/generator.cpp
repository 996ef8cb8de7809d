#include "lab/run/generator.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>
#include <latch>

#include "lab/time_dilation/time_dilation.h"

namespace stackbond::lab {
namespace {

// Sites and gateways have machines of their own in a real deployment. Here a generator thread that waits for a CPU
// falls behind, and a gateway overflows its core port; both invalidate the run. Without CAP_SYS_NICE this has no
// effect.
void raise_priority(pid_t thread_id) { setpriority(PRIO_PROCESS, static_cast<id_t>(thread_id), -10); }

std::vector<Subscriber> provision_sites(const RunPlan& plan, Deployment& deployment) {
  std::vector<Key> public_keys;
  public_keys.reserve(plan.sites.size());
  for (const SitePlan& site : plan.sites) public_keys.push_back(derive_site_keys(site).public_key);
  return deployment.provision_sites(public_keys);
}

// Holds several hundred milliseconds of a thread's traffic, so that a thread that is late loses nothing.
uint32_t choose_site_ring_size(const RunSizing& sizing) {
  const double size = sizing.packet_rate / static_cast<double>(sizing.thread_count) * max_packet_size / 2;
  return std::bit_ceil(static_cast<uint32_t>(std::clamp<double>(size, 16 << 20, 256 << 20)));
}

}  // namespace

Generator::Generator(const RunPlan& plan, Deployment& deployment, const RunSizing& sizing,
                     const std::function<EventSink&()>& add_sink)
    : environment_{plan, deployment, sizing, provision_sites(plan, deployment)} {
  if (deployment.get_options().core_port != CorePortKind::geneve) {
    environment_.interrupt_meter = std::make_unique<InterruptMeter>();
  }
  if (std::ranges::none_of(plan.scenario.faults, &Fault::is_filter_fault)) {
    environment_.site_rings = std::make_unique<SiteRings>(deployment.get_namespace(sites_host), sizing.thread_count,
                                                          choose_site_ring_size(sizing));
  }
  for (size_t index = 0; index < sizing.thread_count; ++index) shards_.emplace_back(environment_, index, add_sink());
}

TimePoint Generator::start() {
  const auto sites_per_thread = static_cast<int64_t>(environment_.plan.sites.size() / shards_.size());
  for (size_t index = 0; index < environment_.deployment.get_gateway_count(); ++index) {
    const pid_t process_id = environment_.deployment.get_process_id(get_gateway_host(index));
    for (const auto& task : std::filesystem::directory_iterator("/proc/" + std::to_string(process_id) + "/task")) {
      raise_priority(std::stoi(task.path().filename()));
    }
  }
  const auto prepared = std::make_shared<std::latch>(std::ssize(shards_));
  std::promise<TimePoint> start_promise;
  const std::shared_future<TimePoint> start_future = start_promise.get_future().share();
  const CpuList& cpus = environment_.sizing.cpu_sets.generator;
  for (Shard& shard : shards_) {
    const std::span<const int> cpu = cpus.empty() ? std::span(cpus) : std::span(cpus).subspan(threads_.size(), 1);
    threads_.push_back(
        std::async(std::launch::async, [&shard, cpu, prepared, start_future, token = stop_source_.get_token()] {
          pthread_setname_np(pthread_self(), "lab-generator");
          raise_priority(gettid());
          if (!cpu.empty()) set_thread_cpus(cpu);
          shard.prepare_thread();
          prepared->count_down();
          shard.run_workload(start_future.get(), token);
        }));
  }
  threads_.push_back(std::async(std::launch::async, [this, &cpus, token = stop_source_.get_token()] {
    pthread_setname_np(pthread_self(), "lab-core");
    raise_priority(gettid());
    if (!cpus.empty()) set_thread_cpus(cpus);
    environment_.core_reader.read_packets(environment_.sizing.batch_interval / 2, token);
  }));
  prepared->wait();
  const TimePoint start_time = read_monotonic_clock() + 100ms + sites_per_thread * 50us / get_time_dilation();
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

double Generator::get_interrupt_seconds() const {
  return environment_.interrupt_meter ? environment_.interrupt_meter->get_seconds() : 0;
}

Duration Generator::take_recent_lag() {
  Duration lag{};
  for (Shard& shard : shards_) lag = std::max(lag, shard.take_recent_lag());
  return lag;
}

void Generator::add_to_report(std::span<const std::optional<uint64_t>> received_counts, Report& report) const {
  std::vector<ShardStatistics> shards;
  const Deployment& deployment = environment_.deployment;
  std::vector<CoreStatistics> cores(deployment.get_gateway_count());
  cores.front().dropped_datagram_count = environment_.core_reader.count_dropped_datagrams();
  cores.front().malformed_datagram_count = environment_.core_reader.get_malformed_count();
  for (const Shard& shard : shards_) {
    shards.push_back(shard.get_statistics());
    for (size_t index = 0; index < cores.size(); ++index) {
      cores[index].sent_packet_count += shard.get_core_packet_counts()[index];
    }
  }
  if (environment_.site_rings) shards.front().lost_datagram_count += environment_.site_rings->get_drop_count();
  add_generator_figures(shards, cores, received_counts, report);
}

}  // namespace stackbond::lab

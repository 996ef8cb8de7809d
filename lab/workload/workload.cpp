#include "lab/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/deque.hpp>

#include "lab/workload/site.h"

namespace stackbond::lab {
namespace {

// Real sites do not share memory, so the shared pool must never be what limits one of them.
constexpr size_t pool_size = size_t{16} << 30;

size_t check_site_count(size_t site_count) {
  if (site_count <= ChannelAddresses::max_site_count) return site_count;
  throw std::invalid_argument(
      fmt::format("the scenario has {} sites; the lab supports {}", site_count, ChannelAddresses::max_site_count));
}

}  // namespace

class Workload::Impl {
 public:
  Impl(const RunPlan& plan, const WorkloadOptions& options, WorkloadNetwork& network, EventSink& sink,
       RandomSource& random)
      : environment_{.plan = plan,
                     .options = options,
                     .network = network,
                     .sink = sink,
                     .random = random,
                     .addresses = {check_site_count(plan.sites.size()), options.first_port, options.port_count},
                     .pool = PacketPool(pool_size)} {
    for (size_t index = 0; index < plan.sites.size(); ++index) {
      if (!has_site(index)) continue;
      const Site& site = sites_.emplace_back(environment_, index);
      timers_.emplace_back().schedule.set_deadline(get_position(index), site.get_schedule_deadline(), schedule_timers_);
    }
  }

  void prefetch_site(const DatagramPath& path, int level) const {
    const ChannelId id = environment_.addresses.find_channel(path.local.address);
    if (has_site(id.site_index)) sites_[get_position(id.site_index)].prefetch_state(std::nullopt, id.channel, level);
  }

  void handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now) {
    const ChannelId id = environment_.addresses.find_channel(path.local.address);
    if (Site* site = enter_site(id.site_index, now)) site->receive_datagram(id.channel, path, datagram);
  }

  void handle_core_packet(BundleId bundle_id, Epoch epoch, SequenceNumber sequence, ByteView packet, TimePoint now) {
    const size_t site_index = size_t{to_underlying(bundle_id)} - 1;
    if (enter_site(site_index, now) != nullptr)
      environment_.record_delivery(site_index, Direction::up, epoch, sequence, packet);
  }

  void offer_tcp_packet(size_t site_index, Direction direction, Direction connection, MutableByteView packet,
                        TimePoint now) {
    if (Site* site = enter_site(site_index, now)) {
      site->offer_tcp_packet(direction, connection, packet);
      if (direction == Direction::up) get_task(get_position(site_index)).agent_access = LinkAccess::poll;
    }
  }

  TimePoint poll(TimePoint now) {
    environment_.now = now;
    collect_tasks(now);
    const size_t collected_count = tasks_.size();
    run_prefetch_pipeline<Site::prefetch_level_count>(
        collected_count, /*distance=*/1, [this](size_t index, int level) { prefetch_task(tasks_[index], level); },
        [this](size_t index) { run_task(tasks_[index]); });
    // A task may add another, by offering a TCP packet.
    for (size_t index = collected_count; index < tasks_.size(); ++index) run_task(tasks_[index]);
    tasks_.clear();
    arrivals_.clear();
    send_due_packets();
    return std::min({environment_.datagrams.get_next_deadline(), schedule_timers_.get_next_deadline(),
                     agent_timers_.get_next_deadline()});
  }

  [[nodiscard]] size_t get_connected_count() const { return environment_.connected_count; }

 private:
  static constexpr uint32_t no_index = UINT32_MAX;

  // Apart from the sites, so that it stays in the cache.
  struct SiteTimers {
    MovableTimer schedule;
    MovableTimer agent;
    uint32_t task_index = no_index;
  };

  // A datagram that is due, in the list of its site.
  struct Arrival {
    DelayQueue<DatagramLabel>::Entry entry;
    uint32_t next_index = no_index;
  };

  // Everything that is due at one site, so that each poll() loads the site into the cache once.
  struct Task {
    uint32_t position = 0;
    uint32_t first_arrival_index = no_index;
    uint32_t last_arrival_index = no_index;
    bool is_schedule_due = false;
    std::optional<ChannelIndex> arrival_channel;
    // Set if the agent must be polled.
    std::optional<LinkAccess> agent_access;
  };

  [[nodiscard]] bool has_site(size_t site_index) const {
    const WorkloadOptions& options = environment_.options;
    return site_index < environment_.plan.sites.size() && options.get_shard_index(site_index) == options.shard_index;
  }

  [[nodiscard]] uint32_t get_position(size_t site_index) const {
    return static_cast<uint32_t>(site_index / environment_.options.shard_count);
  }

  // Sets the time. Returns nothing for a site of no or another shard.
  Site* enter_site(size_t site_index, TimePoint now) {
    if (!has_site(site_index)) return nullptr;
    environment_.now = now;
    return &sites_[get_position(site_index)];
  }

  Task& get_task(uint32_t position) {
    uint32_t& index = timers_[position].task_index;
    if (index == no_index) {
      index = static_cast<uint32_t>(tasks_.size());
      tasks_.push_back({position});
    }
    return tasks_[index];
  }

  void collect_tasks(TimePoint now) {
    while (const auto entry = environment_.datagrams.pop_due(now)) arrivals_.push_back({*entry});
    while (const auto timer = schedule_timers_.pop_expired(now)) {
      if (timers_[timer->second].schedule.handle_expiry(*timer, schedule_timers_, now))
        get_task(timer->second).is_schedule_due = true;
    }
    while (const auto timer = agent_timers_.pop_expired(now)) {
      if (timers_[timer->second].agent.handle_expiry(*timer, agent_timers_, now))
        get_task(timer->second).agent_access = LinkAccess::poll;
    }
    for (uint32_t index = 0; index < arrivals_.size(); ++index) {
      const DatagramLabel& label = arrivals_[index].entry.label;
      Task& task = get_task(get_position(label.site_index));
      const uint32_t previous_index = std::exchange(task.last_arrival_index, index);
      (previous_index == no_index ? task.first_arrival_index : arrivals_[previous_index].next_index) = index;
      task.arrival_channel = label.channel;
      if (label.direction == Direction::down) task.agent_access = LinkAccess::receive;
    }
  }

  void prefetch_task(const Task& task, int level) const {
    sites_[task.position].prefetch_state(task.agent_access, task.arrival_channel, level);
    if (level == Site::prefetch_level_count - 1) prefetch_arrival(task.first_arrival_index);
  }

  void prefetch_arrival(uint32_t index) const {
    if (index == no_index) return;
    const ByteView datagram = arrivals_[index].entry.datagram;
    prefetch_memory(datagram.data(), datagram.size());
  }

  void run_task(Task task) {
    Site& site = sites_[task.position];
    SiteTimers& timers = timers_[task.position];
    timers.task_index = no_index;
    for (uint32_t index = task.first_arrival_index; index != no_index; index = arrivals_[index].next_index) {
      const auto& entry = arrivals_[index].entry;
      prefetch_arrival(arrivals_[index].next_index);
      site.handle_arrival(entry.label, entry.datagram);
      environment_.datagrams.release(entry);
    }
    const bool has_agent_input = task.is_schedule_due && site.run_schedule();
    if (task.is_schedule_due)
      timers.schedule.set_deadline(task.position, site.get_schedule_deadline(), schedule_timers_);
    if (has_agent_input || task.agent_access)
      timers.agent.set_deadline(task.position, site.poll_agent(), agent_timers_);
  }

  // Packets that are due together leave in the order of their sizes, because only equal sizes share a GSO batch.
  void send_due_packets() {
    std::vector<DuePacket>& packets = environment_.due_packets;
    std::ranges::stable_sort(packets, std::greater<>(), &DuePacket::size);
    for (const DuePacket& packet : packets) packet.site->offer_udp_packet(Direction::down, packet.flow, packet.size);
    packets.clear();
  }

  SiteEnvironment environment_;
  // These two are indexed by position, which is also the key of the timer queues.
  boost::container::deque<Site, void, boost::container::deque_options_t<boost::container::block_size<256>>> sites_;
  std::vector<SiteTimers> timers_;
  TimerWheel<uint32_t> schedule_timers_;
  TimerWheel<uint32_t> agent_timers_;
  std::vector<Task> tasks_;
  std::vector<Arrival> arrivals_;
};

Workload::Workload(const RunPlan& plan, const WorkloadOptions& options, WorkloadNetwork& network, EventSink& sink,
                   RandomSource& random)
    : impl_(std::make_unique<Impl>(plan, options, network, sink, random)) {}

Workload::~Workload() = default;

void Workload::handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now) {
  impl_->handle_site_datagram(path, datagram, now);
}

void Workload::prefetch_site(const DatagramPath& path, int level) const { impl_->prefetch_site(path, level); }

void Workload::handle_core_packet(BundleId bundle_id, Epoch epoch, SequenceNumber sequence, ByteView packet,
                                  TimePoint now) {
  impl_->handle_core_packet(bundle_id, epoch, sequence, packet, now);
}

void Workload::offer_tcp_packet(size_t site_index, Direction direction, Direction connection, MutableByteView packet,
                                TimePoint now) {
  impl_->offer_tcp_packet(site_index, direction, connection, packet, now);
}

TimePoint Workload::poll(TimePoint now) { return impl_->poll(now); }

size_t Workload::get_connected_count() const { return impl_->get_connected_count(); }

}  // namespace stackbond::lab

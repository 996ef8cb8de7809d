#include "lab/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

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
    for (size_t index = options.shard_index; index < plan.sites.size(); index += options.shard_count) {
      Entry& entry = entries_.emplace_back(environment_, index);
      schedule_timers_.schedule(get_position(index), entry.site.get_schedule_deadline(), entry.schedule_deadline);
    }
  }

  void handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now) {
    const ChannelId id = environment_.addresses.find_channel(path.local.address);
    if (Site* site = enter_site(id.site_index, now)) site->receive_datagram(id.channel, path, datagram);
  }

  void handle_core_packet(BundleId bundle_id, Epoch epoch, SequenceNumber sequence, ByteView packet, TimePoint now) {
    if (Site* site = enter_site(size_t{to_underlying(bundle_id)} - 1, now)) {
      site->record_delivery(Direction::up, epoch, sequence, packet);
    }
  }

  void offer_tcp_packet(size_t site_index, Direction direction, Direction connection, MutableByteView packet,
                        TimePoint now) {
    if (Site* site = enter_site(site_index, now)) {
      site->offer_tcp_packet(direction, connection, packet);
      if (direction == Direction::up) schedule_agent(get_position(site_index));
    }
  }

  TimePoint poll(TimePoint now) {
    environment_.now = now;
    const auto prefetch_label = [](const DatagramLabel& label) { prefetch_object(*label.site); };
    environment_.datagrams.deliver_due(now, prefetch_label, [&](const DatagramLabel& label, ByteView datagram) {
      label.site->handle_arrival(label, datagram);
      if (label.direction == Direction::down) schedule_agent(get_position(label.site->get_index()));
    });
    run_schedules(now);
    send_due_packets();
    poll_agents(now);
    return std::min({environment_.datagrams.get_next_deadline(), schedule_timers_.get_next_deadline(),
                     agent_timers_.get_next_deadline()});
  }

  [[nodiscard]] size_t get_connected_count() const { return environment_.connected_count; }

 private:
  struct Entry {
    Entry(SiteEnvironment& environment, size_t index) : site(environment, index) {}

    TimePoint schedule_deadline = no_deadline;
    TimePoint agent_deadline = no_deadline;
    // The position is in ready_positions_.
    bool is_agent_ready = false;
    Site site;
  };

  [[nodiscard]] uint32_t get_position(size_t site_index) const {
    return static_cast<uint32_t>(site_index / environment_.options.shard_count);
  }

  // Sets the time. Returns nothing for a site of no or another shard.
  Site* enter_site(size_t site_index, TimePoint now) {
    const WorkloadOptions& options = environment_.options;
    if (site_index >= environment_.plan.sites.size() || site_index % options.shard_count != options.shard_index)
      return nullptr;
    environment_.now = now;
    return &entries_[get_position(site_index)].site;
  }

  void schedule_agent(uint32_t position) {
    if (!std::exchange(entries_[position].is_agent_ready, true)) ready_positions_.push_back(position);
  }

  void run_schedules(TimePoint now) {
    while (const auto timer = schedule_timers_.pop_expired(now)) {
      Entry& entry = entries_[timer->second];
      if (entry.site.run_schedule()) schedule_agent(timer->second);
      entry.schedule_deadline = no_deadline;
      schedule_timers_.schedule(timer->second, entry.site.get_schedule_deadline(), entry.schedule_deadline);
    }
  }

  // Packets that are due together leave in the order of their sizes, because only equal sizes share a GSO batch.
  void send_due_packets() {
    std::vector<DuePacket>& packets = environment_.due_packets;
    std::ranges::stable_sort(packets, std::greater<>(), &DuePacket::size);
    for (const DuePacket& packet : packets) packet.site->offer_udp_packet(Direction::down, packet.flow, packet.size);
    packets.clear();
  }

  void poll_agents(TimePoint now) {
    while (const auto timer = agent_timers_.pop_expired(now)) {
      Entry& entry = entries_[timer->second];
      if (timer->first != entry.agent_deadline) continue;
      entry.agent_deadline = no_deadline;
      if (!entry.is_agent_ready) entry.site.prefetch_state();
      schedule_agent(timer->second);
    }
    for (const uint32_t position : ready_positions_) {
      Entry& entry = entries_[position];
      entry.is_agent_ready = false;
      agent_timers_.schedule(position, entry.site.poll_agent(), entry.agent_deadline);
    }
    ready_positions_.clear();
  }

  SiteEnvironment environment_;
  std::deque<Entry> entries_;
  // The keys are positions in entries_.
  TimerQueue<uint32_t> schedule_timers_;
  TimerQueue<uint32_t> agent_timers_;
  std::vector<uint32_t> ready_positions_;
};

Workload::Workload(const RunPlan& plan, const WorkloadOptions& options, WorkloadNetwork& network, EventSink& sink,
                   RandomSource& random)
    : impl_(std::make_unique<Impl>(plan, options, network, sink, random)) {}

Workload::~Workload() = default;

void Workload::handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now) {
  impl_->handle_site_datagram(path, datagram, now);
}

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

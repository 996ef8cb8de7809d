#include "lab/simulator/virtual_process.h"

#include <fmt/core.h>
#include "lab/simulator/memory_count_archive.h"
#include "lab/workload/emulated_router.h"
#include "provisioning/prefix_range.h"

#include "wire/channel_header.h"

#include "wire/ip_packet.h"

namespace stackbond::lab {
namespace {

constexpr Duration thread_message_delay = 10us;
// Far below the daemon's, so that the light traffic of random plans overflows it.
constexpr size_t core_queue_length = 64;

// The deadline passes during half of the writes that start less than this before it.
constexpr Duration max_write_stall = 40ms;

// Half of the hosts have just booted.
HostClock draw_clock(RandomStream& random, double max_drift) {
  return {random.draw_index(2) == 0 ? Duration{} : random.draw_duration(std::chrono::days(100)),
          max_drift * (2 * random.draw_uniform() - 1)};
}

}  // namespace

Infrastructure::Infrastructure(std::vector<FabricHost> ledger_hosts, uint64_t seed, size_t lane_count,
                               size_t thread_count)
    : seeds(seed),
      events(lane_count, thread_count),
      fabric(events, seeds.draw_uint64()),
      streams{events, fabric, RandomStream(seeds.draw_uint64())},
      ledger(events, fabric, std::move(ledger_hosts), seeds.draw_uint64()) {}

VirtualProcess::VirtualProcess(Infrastructure& infrastructure, FabricHost host, size_t thread_count,
                               double max_clock_drift)
    : host_(host),
      clock_(draw_clock(infrastructure.seeds, max_clock_drift)),
      random_(infrastructure.seeds.draw_uint64()),
      threads_(make_threads(infrastructure, host, thread_count, clock_)),
      store_(infrastructure.events, infrastructure.fabric, infrastructure.ledger, host, threads_.front(),
             infrastructure.seeds.draw_uint64()) {}

std::deque<VirtualThread> VirtualProcess::make_threads(Infrastructure& infrastructure, FabricHost host,
                                                       size_t thread_count, const HostClock& clock) {
  const LaneIndex lane =
      host.role == FabricHost::Role::server ? infrastructure.events.select_lane(host.index) : main_lane;
  std::deque<VirtualThread> threads;
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back(fmt::format("{}/{}", get_host_name(host), index), infrastructure.events, clock,
                         infrastructure.seeds.draw_uint64(), lane);
  }
  return threads;
}

void VirtualProcess::set_running(bool is_running) {
  if (is_running == this->is_running()) return;
  if (is_running) {
    ++start_count_;
    return start_components();
  }
  for (VirtualThread& thread : threads_) thread.stop();
  destroy_components();
  store_.reset_client();
}

VirtualServer::WorkerSlot::WorkerSlot(Infrastructure& infrastructure, FabricHost host, VirtualThread& worker_thread)
    : thread(worker_thread),
      site_sender(infrastructure.fabric, host, sites_host),
      tunnel_sender(infrastructure.fabric, host),
      trunks(infrastructure.streams, host, thread,
             {[this](StreamId stream_id, ByteView data, TimePoint now) {
                worker->handle_stream_data(stream_id, data, now);
              },
              [this](StreamId stream_id, TimePoint now) { worker->handle_stream_closed(stream_id, now); }}) {}

VirtualServer::VirtualServer(Infrastructure& infrastructure, size_t index, ServerOptions options,
                             double max_clock_drift)
    : VirtualProcess(infrastructure, get_server_host(index), 1 + size_t{options.worker_count}, max_clock_drift),
      options_(std::move(options)),
      control_sender_(infrastructure.fabric, get_host()),
      management_streams_(
          infrastructure.streams, get_host(), get_thread(0),
          {[this](StreamId stream_id, ByteView data, TimePoint now) {
             control_plane_->handle_stream_data(stream_id, data, now);
           },
           [this](StreamId stream_id, TimePoint) { control_plane_->handle_stream_closed(stream_id); }}) {
  for (size_t thread_index = 1; thread_index < get_thread_count(); ++thread_index) {
    workers_.emplace_back(infrastructure, get_host(), get_thread(thread_index));
  }
  management_streams_.listen_at(options_.control_address);
  infrastructure.fabric.set_receiver(
      get_host(), [this](const DatagramPath& path, Bytes datagram) { receive_datagram(path, std::move(datagram)); },
      [lane = get_thread(0).get_lane()](const SocketAddress&) { return lane; });
}

void VirtualServer::start_shutdown() {
  is_shutting_down_ = true;
  get_thread(0).run_step(StepKind::thread_message,
                         [this](TimePoint now) { control_plane_->start_shutdown(options_.drain_timeout, now); });
}

void VirtualServer::start_components() {
  is_shutting_down_ = false;
  channel_quota_.emplace(options_.max_channels);
  for (uint16_t index = 0; index < options_.worker_count; ++index) start_worker(index);
  get_thread(0).start([this](TimePoint now) {
    const TimePoint deadline = control_plane_->poll(now);
    control_sender_.transmit_datagrams();
    management_streams_.transmit_streams();
    return deadline;
  });
  control_plane_ = std::make_unique<ControlPlane>(
      options_,
      ControlEnvironment{
          .control_sender = control_sender_,
          .management_streams = management_streams_,
          .store = get_store(),
          .random = get_random(),
          .post_command = [this](uint16_t index, WorkerCommand command) { post_command(index, std::move(command)); },
          .get_command_backlog = [this](uint16_t index) { return workers_.at(index).command_backlog; },
          .read_wall_clock = [] { return WallTime(emulated_date); }},
      get_thread(0).get_local_time());
}

void VirtualServer::start_worker(uint16_t index) {
  WorkerSlot& slot = workers_[index];
  slot.event_backlog = slot.command_backlog = 0;
  slot.worker = std::make_unique<Worker>(
      options_, index,
      WorkerEnvironment{slot.site_sender, slot.tunnel_sender, slot.trunks, get_random(), *channel_quota_,
                        [this, index](WorkerEvent event) { post_event(index, std::move(event)); },
                        [&slot] { return slot.event_backlog; }});
  slot.thread.start([&slot](TimePoint now) {
    const TimePoint deadline = slot.worker->poll(now);
    slot.site_sender.transmit_datagrams();
    slot.tunnel_sender.transmit_datagrams();
    slot.trunks.transmit_streams();
    return deadline;
  });
}

void VirtualServer::destroy_components() {
  control_plane_.reset();
  control_sender_.discard_datagrams();
  management_streams_.abort_streams();
  for (WorkerSlot& slot : workers_) {
    slot.worker.reset();
    slot.site_sender.discard_datagrams();
    slot.tunnel_sender.discard_datagrams();
    slot.trunks.abort_streams();
  }
}

void VirtualServer::post_command(uint16_t worker_index, WorkerCommand command) {
  WorkerSlot& slot = workers_.at(worker_index);
  ++slot.command_backlog;
  slot.thread.post_step(thread_message_delay, StepKind::thread_message,
                        [&slot, command = std::move(command)](TimePoint now) mutable {
                          --slot.command_backlog;
                          slot.worker->handle_command(std::move(command), now);
                        });
}

void VirtualServer::post_event(uint16_t worker_index, WorkerEvent event) {
  ++workers_[worker_index].event_backlog;
  get_thread(0).post_step(thread_message_delay, StepKind::thread_message,
                          [this, worker_index, event = std::move(event)](TimePoint now) mutable {
                            --workers_[worker_index].event_backlog;
                            control_plane_->handle_worker_event(worker_index, std::move(event), now);
                          });
}

void VirtualServer::receive_datagram(const DatagramPath& path, Bytes datagram) {
  if (path.local == options_.control_address) {
    return get_thread(0).run_step(StepKind::datagram, [this, datagram = std::move(datagram)](TimePoint now) {
      control_plane_->handle_control_datagram(datagram, now);
    });
  }
  ByteReader reader(datagram);
  reader.read_bytes(worker_selector_offset);
  WorkerSlot& slot = workers_[reader.read<uint32_t>() % workers_.size()];
  slot.thread.run_step(StepKind::datagram, [this, &slot, path, arrival_time = slot.thread.get_local_time(),
                                            datagram = std::move(datagram)](TimePoint now) {
    const Duration queue_delay = now - arrival_time;
    if (path.local == options_.tunnel_address) return slot.worker->handle_tunnel_datagram(datagram, now, queue_delay);
    slot.worker->handle_site_datagram(path, datagram, now, queue_delay);
  });
}

VirtualGateway::VirtualGateway(Infrastructure& infrastructure, size_t index, const GroupKeyring& group_key,
                               std::string zone, CoreUplink& uplink, double max_clock_drift)
    : VirtualProcess(infrastructure, get_gateway_host(index), 1, max_clock_drift),
      options_{static_cast<GatewayId>(index + 1), get_host_name(get_host()), group_key, get_trunk_address(index)},
      events_(infrastructure.events),
      uplink_(uplink),
      thread_(get_thread(0)),
      streams_(infrastructure.streams, get_host(), get_thread(0),
               {[this](StreamId stream_id, ByteView data, TimePoint now) {
                  gateway_->handle_stream_data(stream_id, data, now);
                },
                [this](StreamId stream_id, TimePoint) { gateway_->handle_stream_closed(stream_id); }}) {
  options_.zone = std::move(zone);
  options_.convert_to_unix_ms = [this](TimePoint time) {
    return get_clock().to_virtual_time(time).time_since_epoch() / 1ms;
  };
  streams_.listen_at(options_.trunk_address);
}

void VirtualGateway::send_core_packet(ByteView packet, Duration delay) {
  // The core port reserves ring space for probes.
  if (thread_.is_paused() && queued_count_ >= core_queue_length && !parse_path_probe(packet)) {
    const IpAddress address = read_ip_destination(packet).value_or(IpAddress());
    auto destination = destinations_.end();
    for (int length = address.is_ipv4() ? 32 : 64; length > 0 && destination == destinations_.end(); --length)
      destination = destinations_.find({length, truncate_prefix({address}, length).address});
    ++dropped_counts_[destination != destinations_.end() ? destination->second : BundleId{}];
    return;
  }
  ++queued_count_;
  const TimePoint arrival_time = get_clock().to_local_time(events_.get_time() + delay);
  thread_.post_step(delay, StepKind::thread_message,
                    [this, arrival_time, copy = Bytes(packet.begin(), packet.end())](TimePoint) {
                      --queued_count_;
                      arrival_time_ = arrival_time;
                      gateway_->handle_core_packet(copy);
                    });
}

void VirtualGateway::write_packets(std::span<CorePacket> packets, const WriteOptions& options) {
  TimePoint time = thread_.get_local_time();
  for (CorePacket& packet : packets) {
    if (options.deadline - max_write_stall < time && get_random().generate_uint64() % 2 == 0) time += max_write_stall;
    if (time >= options.deadline) {
      packet.result = WriteResult::expired;
    } else {
      packet.result = WriteResult::written;
      uplink_.send_packet(get_host().index, options.path_index % get_router_count(), packet);
    }
  }
}

void VirtualGateway::start_shutdown() {
  thread_.post_step({}, StepKind::thread_message,
                    [this](TimePoint now) { gateway_->start_shutdown(now, Gateway::shutdown_timeout); });
}

void VirtualGateway::start_components() {
  queued_count_ = 0;
  dropped_counts_.clear();
  destinations_.clear();
  routes_ = {};
  // A longer stop is taken for one of the host.
  constexpr Duration max_restart_duration = 1s;
  if (stop_time_ < events_.get_time() - max_restart_duration)
    options_.count_archive = std::make_shared<MemoryCountArchive>();
  gateway_ = std::make_unique<Gateway>(options_, get_store(), streams_, static_cast<CorePort&>(*this), get_random());
  thread_.start([this](TimePoint now) {
    for (const auto& [bundle_id, count] : std::exchange(dropped_counts_, {})) {
      gateway_->count_core_drops({.bundle_id = bundle_id, .overflow_count = count});
    }
    const TimePoint deadline = gateway_->poll(now);
    if (std::optional<GatewayRoutes> routes = gateway_->take_route_change()) routes_ = std::move(*routes);
    streams_.transmit_streams();
    return deadline;
  });
}

void VirtualGateway::destroy_components() {
  stop_time_ = events_.get_time();
  gateway_.reset();
  streams_.abort_streams();
}

}  // namespace stackbond::lab

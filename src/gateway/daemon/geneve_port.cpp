#include "gateway/daemon/geneve_port.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "wire/geneve.h"

namespace stackbond {
namespace {

// All downstream traffic of the gateway arrives on this one socket.
constexpr int socket_buffer_size = 32 << 20;

}  // namespace

GenevePort::GenevePort(const SocketAddress& local_address, const SocketAddress& remote_address)
    : endpoint_(UdpSocket(
          {.local_address = local_address, .is_fragmentation_allowed = true, .buffer_size = socket_buffer_size})),
      path_{endpoint_.get_socket().get_local_address(), remote_address} {}

// GSO needs consecutive packets of one size. Each packet joins the latest run of its size, unless an earlier packet of
// its bundle is in a later run. The tables are lossy: a collision costs an extra run and never reorders a bundle.
void GenevePort::sort_into_runs(std::span<const CorePacket> packets) {
  struct SizeRun {
    size_t packet_size = 0;
    uint32_t run_index = 0;
  };
  std::array<SizeRun, 61> size_runs{};
  std::array<uint32_t, 1024> bundle_run_indexes{};
  uint32_t run_count = 0;
  send_order_.clear();
  for (const CorePacket& packet : packets) {
    SizeRun& run = size_runs[packet.packet.size() % size_runs.size()];
    uint32_t& bundle_run_index = bundle_run_indexes[to_underlying(packet.bundle_id) % bundle_run_indexes.size()];
    if (run.packet_size != packet.packet.size() || run.run_index < bundle_run_index) {
      run = {packet.packet.size(), run_count++};
    }
    bundle_run_index = run.run_index;
    send_order_.emplace_back(run.run_index, send_order_.size());
  }
  std::ranges::sort(send_order_);
}

void GenevePort::write_packets(std::span<CorePacket> packets) {
  sort_into_runs(packets);
  UdpSender& sender = endpoint_.get_sender();
  for (const auto& [run_index, packet_index] : send_order_) {
    CorePacket& packet = packets[packet_index];
    const GeneveDatagram datagram{GenevePosition{packet.bundle_id, packet.epoch, packet.sequence}, packet.packet};
    const size_t size = get_geneve_size(datagram);
    if (!sender.has_capacity(size)) flush_queued_packets();
    write_geneve_datagram(datagram, sender.append_datagram(path_, size));
    packet.is_written = true;
    queued_packets_.push_back(&packet);
  }
  flush_queued_packets();
}

void GenevePort::flush_queued_packets() {
  for (const uint32_t index : endpoint_.flush(read_monotonic_clock())) queued_packets_[index]->is_written = false;
  queued_packets_.clear();
}

bool GenevePort::read_packets(size_t max_count, const std::function<void(ByteView)>& handle_packet) {
  return endpoint_.receive_datagrams(receiver_, max_count, [&](const ReceivedDatagram& received, TimePoint /*now*/) {
    const auto datagram = parse_geneve_datagram(received.payload);
    if (datagram && received.path.remote.address == path_.remote.address) {
      handle_packet(datagram->packet);
    } else {
      count_rejected_datagram(received.path.remote);
    }
  });
}

uint64_t GenevePort::take_drop_count() {
  // The kernel counts a dropped GRO batch as one datagram.
  constexpr uint64_t max_gro_segment_count = 64;
  const uint32_t count = endpoint_.get_socket().get_receive_drop_count();
  return max_gro_segment_count * (count - std::exchange(socket_drop_count_, count));
}

void GenevePort::count_rejected_datagram(const SocketAddress& source) {
  // Logging at powers of two keeps a flood out of the log.
  if (!std::has_single_bit(++rejected_datagram_count_)) return;
  spdlog::warn("core port: dropped a datagram from {} that is malformed or not from remote_address ({} in total)",
               source.to_string(), rejected_datagram_count_);
}

}  // namespace stackbond

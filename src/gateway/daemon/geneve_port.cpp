#include "gateway/daemon/geneve_port.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/prefetch.h"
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

void GenevePort::open_receive_ring(uint32_t ring_size) {
  ring_.emplace(endpoint_.get_socket(), ring_size);
  endpoint_.get_drop_log().ignore_receive_drops();
}

// GSO needs consecutive packets of one size. Each packet joins the first run of its size that does not precede an
// earlier packet of its bundle. The table is lossy: a collision may cost an extra run and never reorders a bundle.
void GenevePort::sort_into_runs(std::span<const CorePacket> packets) {
  constexpr ptrdiff_t max_searched_run_count = 64;
  std::array<uint32_t, 1024> bundle_run_indexes{};
  run_sizes_.clear();
  send_order_.clear();
  for (const CorePacket& packet : packets) {
    uint32_t& run_index = bundle_run_indexes[to_underlying(packet.bundle_id) % bundle_run_indexes.size()];
    const auto first_run = std::max(run_sizes_.begin() + run_index,
                                    run_sizes_.end() - std::min(std::ssize(run_sizes_), max_searched_run_count));
    run_index =
        static_cast<uint32_t>(std::find(first_run, run_sizes_.end(), packet.packet.size()) - run_sizes_.begin());
    if (run_index == run_sizes_.size()) run_sizes_.push_back(packet.packet.size());
    send_order_.emplace_back(run_index, send_order_.size());
  }
  std::ranges::sort(send_order_);
}

void GenevePort::write_packets(std::span<CorePacket> packets, const WriteOptions& /*options*/) {
  sort_into_runs(packets);
  UdpSender& sender = endpoint_.get_sender();
  for (const auto& [run_index, packet_index] : send_order_) {
    CorePacket& packet = packets[packet_index];
    GeneveDatagram datagram{.packet = packet.packet};
    if (packet.bundle_id != BundleId{}) datagram.position = {packet.bundle_id, packet.epoch, packet.sequence};
    const size_t size = get_geneve_size(datagram);
    if (!sender.has_capacity(size)) flush_queued_packets();
    write_geneve_datagram(datagram, sender.append_datagram(path_, size));
    packet.result = WriteResult::written;
    queued_packets_.push_back(&packet);
  }
  flush_queued_packets();
}

void GenevePort::flush_queued_packets() {
  for (const uint32_t index : endpoint_.flush(read_monotonic_clock()))
    queued_packets_[index]->result = WriteResult::failed;
  queued_packets_.clear();
}

bool GenevePort::read_packets(size_t max_count, const BatchHandler& handle_batch) {
  for (size_t count = 0; count < max_count;) {
    const auto datagrams = ring_ ? ring_->receive_batch() : receiver_.receive_batch(endpoint_.get_socket());
    handle_datagrams(datagrams, handle_batch);
    if (ring_) ring_->release_batch();
    if (!(ring_ ? ring_->is_batch_full() : receiver_.is_batch_full())) return false;
    count += datagrams.size();
  }
  return true;
}

void GenevePort::handle_datagrams(std::span<const ReceivedDatagram> datagrams, const BatchHandler& handle_batch) {
  received_packets_.clear();
  for (const ReceivedDatagram& received : datagrams) prefetch_memory(received.payload.data(), cache_line_size);
  for (const ReceivedDatagram& received : datagrams) {
    const auto datagram = parse_geneve_datagram(received.payload);
    if (datagram && received.path.remote.address == path_.remote.address) {
      received_packets_.push_back(datagram->packet);
    } else {
      count_rejected_datagram(received.path.remote);
    }
  }
  handle_batch(received_packets_);
}

uint64_t GenevePort::take_drop_count() {
  if (ring_) {
    const uint64_t total = ring_->get_drop_count();
    return total - std::exchange(ring_drop_count_, total);
  }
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

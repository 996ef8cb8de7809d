#include "net/bpf/datagram_ring.h"

#include <datagram_ring.skel.h>

#include <bit>

#include "net/bpf/datagram_record.h"
#include "net/socket_calls.h"

namespace stackbond {
namespace {

auto load_ring_program(uint32_t ring_size, uint32_t urgent_ring_size) {
  enable_libbpf_logging();
  std::unique_ptr<datagram_ring_bpf, void (*)(datagram_ring_bpf*)> object(datagram_ring_bpf__open(),
                                                                          datagram_ring_bpf__destroy);
  if (!object) throw_system_error("cannot open the BPF program");
  bpf_map__set_max_entries(object->maps.ring, ring_size);
  bpf_map__set_max_entries(object->maps.urgent_ring, urgent_ring_size);
  check_bpf_call(datagram_ring_bpf__load(object.get()), "cannot load the BPF program");
  return object;
}

// A datagram that has arrived after `now` gets a time 8.6 s earlier, which is before the ring was last empty.
TimePoint expand_tick(uint16_t tick, TimePoint now) {
  const int64_t current_tick = std::chrono::nanoseconds(now.time_since_epoch()).count() >> arrival_tick_shift;
  const int64_t elapsed_ticks = static_cast<uint16_t>(current_tick - tick);
  return now - std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(elapsed_ticks << arrival_tick_shift));
}

uint32_t to_urgent_time(TimePoint time) {
  return static_cast<uint32_t>(std::chrono::nanoseconds(time.time_since_epoch()).count() >> urgent_time_shift);
}

}  // namespace

DatagramRing::DatagramRing(const UdpSocket& socket, uint32_t ring_size, uint32_t urgent_ring_size)
    : object_(load_ring_program(ring_size, urgent_ring_size)),
      readers_{RingReader(get_descriptor(), ring_size), RingReader(get_descriptor(Lane::urgent), urgent_ring_size)},
      local_address_(socket.get_local_address()) {
  set_socket_option(socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_BPF, bpf_program__fd(object_->progs.sb_receive_udp),
                    "SO_ATTACH_BPF");
}

int DatagramRing::get_descriptor(Lane lane) const {
  return bpf_map__fd(lane == Lane::urgent ? object_->maps.urgent_ring : object_->maps.ring);
}

std::span<const ReceivedDatagram> DatagramRing::read_batch(Lane lane) {
  lane_ = lane;
  datagrams_.clear();
  const TimePoint now = read_monotonic_clock();
  has_more_ = readers_[static_cast<size_t>(lane)].read_batch<datagram_record>(
      [&](const datagram_record& record, ByteView payload) {
        const SocketAddress source{std::bit_cast<IpAddress>(record.source_address), ntohs(record.source_port)};
        split_segments({{local_address_, source}, payload, expand_tick(record.arrival_tick, now)}, record.segment_size,
                       datagrams_);
      });
  return datagrams_;
}

bool DatagramRing::release_batch() {
  RingReader& reader = readers_[static_cast<size_t>(lane_)];
  if (datagrams_.empty()) {
    reader.release_batch();
  } else {
    reader.release_batch_and_keep_polling();
  }
  return has_more_;
}

void DatagramRing::set_urgent_key(uint32_t key, TimePoint end_time) {
  std::atomic_ref(object_->bss->urgent_end_times[key % urgent_key_count])
      .store(to_urgent_time(end_time) + 1, std::memory_order_relaxed);
}

// Each store would take the cache line from the receiving CPUs.
void DatagramRing::set_time(TimePoint now) {
  const std::atomic_ref time(object_->bss->urgent_time);
  if (time.load(std::memory_order_relaxed) != to_urgent_time(now)) time.store(to_urgent_time(now));
}

uint32_t DatagramRing::get_drop_count() const {
  return std::atomic_ref(object_->bss->drop_count).load(std::memory_order_relaxed);
}

}  // namespace stackbond

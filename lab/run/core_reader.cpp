#include "lab/run/core_reader.h"

#include <poll.h>

#include "lab/scenario/plan.h"
#include "lab/workload/packets.h"

namespace stackbond::lab {

CoreReader::CoreReader(const Deployment& deployment, std::span<const Subscriber> subscribers,
                       std::span<const uint16_t> thread_indexes)
    : router_(deployment.get_core_router()),
      thread_indexes_(thread_indexes),
      inboxes_(std::ranges::max(thread_indexes) + 1) {
  for (size_t index = 0; index < subscribers.size(); ++index) {
    bundle_ids_by_address_[subscribers[index].record.ipv4_address()] = get_bundle_id(index);
  }
}

void CoreReader::read_packets(Duration batch_interval, const std::stop_token& stop_token) {
  constexpr int stop_check_interval_ms = 50;
  constexpr int max_batch_count = 64;
  CoreRing* const ring = router_.find_ring();
  pollfd socket{ring != nullptr ? ring->get_descriptor() : router_.get_geneve_socket().get_descriptor(), POLLIN};
  while (!stop_token.stop_requested()) {
    ::poll(&socket, 1, stop_check_interval_ms);
    const TimePoint start_time = read_monotonic_clock();
    int batch_count = 0;
    while (batch_count < max_batch_count && (ring != nullptr ? read_ip_batch(*ring) : read_geneve_batch())) {
      ++batch_count;
    }
    for (CoreInbox& inbox : inboxes_) inbox.post_packets();
    if (batch_count < max_batch_count) std::this_thread::sleep_until(start_time + batch_interval);
  }
}

bool CoreReader::read_geneve_batch() {
  const std::span<const ReceivedDatagram> datagrams = geneve_receiver_.receive_batch(router_.get_geneve_socket());
  const TimePoint now = read_monotonic_clock();
  for (const ReceivedDatagram& datagram : datagrams) {
    const GeneveDatagram geneve = parse_geneve_datagram(datagram.payload).value_or(GeneveDatagram{});
    pass_packet(geneve.position.value_or(GenevePosition{}), now, geneve.packet);
  }
  return !datagrams.empty();
}

bool CoreReader::read_ip_batch(CoreRing& ring) {
  constexpr size_t batch_size = 64;
  const TimePoint now = read_monotonic_clock();
  return ring.read_packets(batch_size, [&](ByteView packet) {
    const auto entry = packet.size() < min_packet_size
                           ? bundle_ids_by_address_.end()
                           : bundle_ids_by_address_.find(read_udp_packet_fields(Direction::up, packet).site_address);
    pass_packet({entry == bundle_ids_by_address_.end() ? BundleId{} : entry->second, unknown_epoch}, now, packet);
  });
}

void CoreReader::pass_packet(const GenevePosition& position, TimePoint now, ByteView packet) {
  const size_t site_index = size_t{to_underlying(position.bundle_id)} - 1;
  if (site_index < thread_indexes_.size())
    return inboxes_[thread_indexes_[site_index]].append_packet(position, now, packet);
  ++malformed_count_;
}

uint64_t CoreReader::count_dropped_datagrams() const {
  const CoreRing* const ring = router_.find_ring();
  return ring != nullptr ? ring->get_drop_count() : router_.get_geneve_socket().get_receive_drop_count();
}

}  // namespace stackbond::lab

#include "server/daemon/worker_endpoint.h"

#include <spdlog/spdlog.h>

#include "net/bpf/datagram_record.h"
#include "wire/channel_header.h"

namespace stackbond {
namespace {

constexpr uint32_t ring_size = 8 << 20;
// A worker reads its sites' datagrams before it sends more. They carry the receipts, without which it would repair and
// probe in vain, and one poll answers everything that a bundle has received. Only a flood reaches this budget, which
// takes a few milliseconds.
constexpr size_t max_datagrams_per_read = 2048;
// On a thread that is short of CPU time, the calls and the tunnels must not wait for a whole budget. A read lasts for a
// part of its datagrams' delay, because the polls between short reads would keep a late worker late.
constexpr Duration min_normal_read_duration = 4ms;
constexpr Duration max_normal_read_duration = 32ms;
constexpr int read_duration_divisor = 16;

static_assert(urgent_key_offset == worker_selector_offset);

}  // namespace

WorkerEndpoint::WorkerEndpoint(Kind kind, UdpSocket socket, const UdpSenderOptions& options, UdpReceiver& receiver,
                               BatchHandler handle_batch)
    : kind_(kind),
      socket_(std::move(socket)),
      sender_(socket_, options),
      receiver_(receiver),
      handle_batch_(std::move(handle_batch)) {
  try {
    ring_.emplace(socket_, ring_size, kind == Kind::site ? ring_size : DatagramRing::min_ring_size);
  } catch (const std::system_error& error) {
    spdlog::warn("socket {}: receiving with system calls, which takes more CPU time: {}",
                 get_local_address().to_string(), error.what());
    socket_.enable_arrival_times();
  }
}

void WorkerEndpoint::add_readers(EventLoop& loop) {
  loop.add_reader(ring_ ? ring_->get_descriptor() : socket_.get_descriptor(),
                  [this] { return read_lane(Lane::normal); });
  if (has_urgent_lane())
    loop.add_reader(ring_->get_descriptor(Lane::urgent), [this] { return read_lane(Lane::urgent); });
}

void WorkerEndpoint::read_datagrams() {
  read_lane(Lane::normal);
  if (has_urgent_lane()) read_lane(Lane::urgent);
}

bool WorkerEndpoint::read_lane(Lane lane) {
  const TimePoint start_time = read_monotonic_clock();
  TimePoint& empty_time = empty_times_[static_cast<size_t>(lane)];
  const auto handle_batch = [&](std::span<const ReceivedDatagram> datagrams, TimePoint now) {
    handle_batch_(datagrams, {empty_time, now});
  };
  const bool has_more =
      ring_ ? read_ring(lane, start_time) : receiver_.receive_batches(socket_, max_datagrams_per_read, handle_batch);
  if (!has_more) empty_time = start_time;
  return has_more;
}

bool WorkerEndpoint::read_ring(Lane lane, TimePoint start_time) {
  for (size_t count = 0; count < max_datagrams_per_read;) {
    const std::span<const ReceivedDatagram> datagrams = ring_->read_batch(lane);
    const TimePoint now = read_monotonic_clock();
    count += datagrams.size();
    const ArrivalWindow window{empty_times_[static_cast<size_t>(lane)], now};
    const Duration delay = datagrams.empty() ? 0ms : window.get_queue_delay(datagrams.front());
    handle_batch_(datagrams, window);
    if (!ring_->release_batch()) return false;
    const Duration max_duration =
        std::clamp(delay / read_duration_divisor, min_normal_read_duration, max_normal_read_duration);
    if (has_urgent_lane() && lane == Lane::normal && now - start_time >= max_duration) break;
  }
  return true;
}

void WorkerEndpoint::flush(TimePoint now) {
  if (drop_log_.start_interval(now))
    drop_log_.log_new_drops(get_local_address(), read_drop_count(), sender_.get_counters());
  if (has_urgent_lane()) ring_->set_time(now);
  sender_.flush();
}

}  // namespace stackbond

#include "server/daemon/worker_endpoint.h"

#include <spdlog/spdlog.h>

namespace stackbond {
namespace {

constexpr uint32_t ring_size = 8 << 20;
// A worker reads its sites' datagrams before it sends more. They carry the receipts, without which it would repair and
// probe in vain, and one poll answers everything that a bundle has received. Only a flood reaches this budget, which
// takes a few milliseconds.
constexpr size_t max_datagrams_per_read = 2048;

}  // namespace

WorkerEndpoint::WorkerEndpoint(UdpSocket socket, const UdpSenderOptions& options, UdpReceiver& receiver,
                               BatchHandler handle_batch)
    : socket_(std::move(socket)),
      sender_(socket_, options),
      receiver_(receiver),
      handle_batch_(std::move(handle_batch)) {}

void WorkerEndpoint::attach_ring() {
  try {
    ring_.emplace(socket_, ring_size);
  } catch (const std::system_error& error) {
    spdlog::warn("socket {}: receiving with system calls, which takes more CPU time: {}",
                 get_local_address().to_string(), error.what());
  }
}

bool WorkerEndpoint::read_datagrams() {
  const TimePoint start_time = read_monotonic_clock();
  const auto handle_batch = [this](std::span<const ReceivedDatagram> datagrams, TimePoint now) {
    handle_batch_(datagrams, {empty_time_, now});
  };
  const bool has_more = ring_ ? read_ring() : receiver_.receive_batches(socket_, max_datagrams_per_read, handle_batch);
  if (!has_more) empty_time_ = start_time;
  return has_more;
}

bool WorkerEndpoint::read_ring() {
  for (size_t count = 0; count < max_datagrams_per_read;) {
    const std::span<const ReceivedDatagram> datagrams = ring_->read_batch();
    count += datagrams.size();
    handle_batch_(datagrams, {empty_time_, read_monotonic_clock()});
    if (!ring_->release_batch()) return false;
  }
  return true;
}

void WorkerEndpoint::flush(TimePoint now) {
  if (drop_log_.start_interval(now))
    drop_log_.log_new_drops(get_local_address(), read_drop_count(), sender_.get_counters());
  sender_.flush();
}

}  // namespace stackbond

#include "agent/daemon/delivery_pacer.h"

#include <cmath>

#include "multilink/ip_packet.h"

namespace stackbond {
namespace {

// Linux's default receive buffer holds about 90 full packets.
constexpr double max_burst_count = 32;
// A backlog leaves at this multiple of the recent rate, at least at the minimum rate, and within about the given time.
constexpr double rate_gain = 2;
constexpr double min_packet_rate = 12'000;
constexpr Duration max_backlog_time = 20ms;
constexpr Duration rate_averaging_time = 200ms;
// The event loop may wake only this often.
constexpr Duration release_interval = 1ms;

}  // namespace

void DeliveryPacer::add_packet(ByteView packet, TimePoint now) {
  refill_tokens(now);
  if (!is_tcp_segment(packet)) ++recent_count_;
  if (backlog_.empty() && try_write_packet(packet)) return;
  if (PacketPtr copy = account_.allocate(packet.size())) {
    copy->size = static_cast<uint16_t>(packet.size());
    copy_bytes(packet, copy->get_storage());
    return backlog_.push_back(std::move(copy));
  }
  flush_backlog();
  output_(packet);
}

void DeliveryPacer::flush_backlog() {
  while (!backlog_.empty()) output_(backlog_.pop_front()->get_bytes());
}

TimePoint DeliveryPacer::poll(TimePoint now) {
  refill_tokens(now);
  while (!backlog_.empty() && try_write_packet(backlog_.front()->get_bytes())) backlog_.pop_front();
  return backlog_.empty() ? no_deadline : now + release_interval;
}

void DeliveryPacer::refill_tokens(TimePoint now) {
  if (now <= refill_time_) return;
  const double seconds = to_seconds(now - std::exchange(refill_time_, now));
  recent_count_ *= std::exp(-seconds / to_seconds(rate_averaging_time));
  const double rate = get_rate();
  token_count_ =
      std::min(token_count_ + rate * seconds, std::max(max_burst_count, rate * to_seconds(release_interval)));
}

bool DeliveryPacer::try_write_packet(ByteView packet) {
  if (!is_tcp_segment(packet)) {
    if (token_count_ < 1) return false;
    --token_count_;
  }
  output_(packet);
  return true;
}

double DeliveryPacer::get_rate() const {
  return std::max({min_packet_rate, rate_gain * recent_count_ / to_seconds(rate_averaging_time),
                   static_cast<double>(backlog_.size()) / to_seconds(max_backlog_time)});
}

}  // namespace stackbond

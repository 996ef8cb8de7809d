#include "multilink/speed_run.h"

#include "base/address.h"
#include "base/random.h"

namespace stackbond {
namespace {

constexpr size_t speed_header_size = channel_header_size + sizeof(SpeedStep::id);
// Keeps the rate when a thread wakes only every 4 ms.
constexpr int max_speed_burst_count = 512;
constexpr Duration min_speed_send_interval = 1ms;
// Covers the exchange of both documents on a geostationary channel, and one repair.
constexpr Duration speed_start_timeout = 5s;
constexpr Duration max_speed_arrival_gap = 250ms;
constexpr Duration max_speed_drain_time = 3s;

// A modem that compresses gains nothing from it.
ByteView get_speed_filler() {
  static const auto filler = SeededRandom(0).generate_array<max_channel_datagram_size>();
  return filler;
}

}  // namespace

bool SpeedRun::is_valid_step(const SpeedStep& step) {
  return step.id != 0 && step.channel < max_channel_count && step.rate_kbps > 0 && step.rate_kbps <= max_rate_kbps &&
         step.duration_ms * 1ms <= max_duration;
}

TimePoint SpeedRun::send_datagrams(ChannelHeader header, size_t datagram_size, LinkListener& output, TimePoint now) {
  const TimePoint start_time = *(start_time_ = start_time_.value_or(now));
  const TimePoint end_time = std::min(start_time + get_duration(), get_expiry_time());
  if (now >= end_time || datagram_size < speed_header_size) return no_deadline;
  const auto get_send_time = [&] {
    return start_time + static_cast<int64_t>(own_bytes_ * 8000 / step_.rate_kbps) * 1us;
  };
  header.channel = step_.channel;
  for (int count = 0; count < max_speed_burst_count && get_send_time() <= now; ++count) {
    ByteWriter writer(output.append_datagram(step_.channel, datagram_size));
    write_channel_header(header, writer);
    writer.write(step_.id);
    writer.write_bytes(get_speed_filler().first(writer.get_remaining_size()));
    own_bytes_ += datagram_size + ipv4_and_udp_header_size;
  }
  return std::max(get_send_time(), now + min_speed_send_interval);
}

bool SpeedRun::try_count_datagram(ByteView datagram, uint64_t link_bytes, TimePoint now) {
  if (datagram.size() < speed_header_size || now >= get_expiry_time() ||
      boost::endian::load_big_u64(&datagram[channel_header_size]) != step_.id) {
    return false;
  }
  if (now >= get_end_time()) return true;
  start_time_ = start_time_.value_or(now);
  own_bytes_ += datagram.size() + ipv4_and_udp_header_size;
  last_sample_ = {now, own_bytes_ + link_bytes};
  if (now <= *start_time_ + get_duration() / 3) first_sample_ = last_sample_;
  return true;
}

TimePoint SpeedRun::get_end_time() const {
  if (!start_time_) return creation_time_ + speed_start_timeout;
  const TimePoint send_end_time = *start_time_ + get_duration();
  return std::min(std::max(send_end_time, last_sample_.time) + max_speed_arrival_gap,
                  send_end_time + max_speed_drain_time);
}

std::optional<uint32_t> SpeedRun::compute_result(TimePoint now) const {
  if (now < get_end_time()) return std::nullopt;
  if (last_sample_.time == first_sample_.time || last_sample_.bytes < first_sample_.bytes) return 0;
  const auto duration_us = static_cast<uint64_t>((last_sample_.time - first_sample_.time) / 1us);
  return static_cast<uint32_t>(
      std::min<uint64_t>((last_sample_.bytes - first_sample_.bytes) * 8000 / duration_us, max_rate_kbps));
}

}  // namespace stackbond

#include "multilink/mtu_prober.h"

#include <algorithm>
#include <utility>

namespace stackbond {
namespace {

constexpr uint16_t no_failed_size = max_channel_datagram_size + 1;
// IPv4 MTUs of 1,428 (cellular), 1,492 (PPPoE) and 1,500, in ascending order.
constexpr std::array<uint16_t, 4> common_sizes{MtuProber::initial_size, 1400, 1464, max_channel_datagram_size};
constexpr int search_precision = 24;
constexpr uint16_t black_hole_loss_count = 3;
// A lost probe may have been a random loss and a path may change, so the search repeats at growing intervals.
constexpr Duration first_search_interval = 5s;
constexpr uint8_t max_search_count = 4;
// The probes would delay the backlog with which a term starts.
constexpr Duration term_search_delay = 2s;

}  // namespace

void MtuProber::assume_size(size_t size) {
  max_size_ = delivered_size_ = static_cast<uint16_t>(std::clamp<size_t>(size, min_size, max_channel_datagram_size));
  is_measured_ = true;
}

void MtuProber::start_term() {
  cancel_probes();
  if (max_size_ <= initial_size) return;
  restart_search();
  assume_size(initial_size);
  is_search_deferred_ = true;
}

MtuProber::ProbeSizes MtuProber::start_probes(TimePoint now) {
  ProbeSizes sizes;
  if (std::exchange(is_search_deferred_, false)) next_probe_time_ = now + term_search_delay;
  if (outstanding_count_ > 0 || now < next_probe_time_) return sizes;
  if (failed_size_ == no_failed_size) {
    std::ranges::copy_if(common_sizes, std::back_inserter(sizes),
                         [&](uint16_t size) { return size > delivered_size_; });
  } else {
    for (int quarter = 1; quarter < 4; ++quarter) {
      sizes.push_back(static_cast<uint16_t>(delivered_size_ + (failed_size_ - delivered_size_) * quarter / 4));
    }
  }
  outstanding_count_ = static_cast<uint8_t>(sizes.size());
  return sizes;
}

void MtuProber::handle_probe_result(size_t size, bool is_delivered, TimePoint now) {
  if (outstanding_count_ == 0) return;
  if (is_delivered) {
    handle_delivery(size);
  } else if (size > delivered_size_) {
    failed_size_ = std::min(failed_size_, static_cast<uint16_t>(size));
  }
  if (--outstanding_count_ > 0) return;
  max_size_ = delivered_size_;
  is_measured_ = true;
  if (failed_size_ - delivered_size_ > search_precision) return;
  failed_size_ = no_failed_size;
  next_probe_time_ = now + first_search_interval * (1 << 2 * search_count_);
  search_count_ = std::min<uint8_t>(search_count_ + 1, max_search_count);
}

void MtuProber::handle_delivery(size_t size) {
  if (size >= largest_lost_size_) loss_count_ = 0;
  delivered_size_ = std::max(delivered_size_, static_cast<uint16_t>(size));
  if (failed_size_ <= delivered_size_) failed_size_ = no_failed_size;
  // After a burst of random losses, the datagrams that were in flight end the fallback to min_size.
  max_size_ = std::max(max_size_, delivered_size_);
  is_measured_ = is_measured_ || delivered_size_ == max_channel_datagram_size;
}

void MtuProber::handle_loss(size_t size) {
  if (size <= min_size || size > max_size_) return;
  const auto lost_size = static_cast<uint16_t>(size);
  largest_lost_size_ = loss_count_ == 0 ? lost_size : std::max(largest_lost_size_, lost_size);
  loss_count_ = std::min<uint16_t>(loss_count_ + 1, black_hole_loss_count);
}

void MtuProber::detect_black_hole() {
  if (loss_count_ >= black_hole_loss_count) restart_search();
}

void MtuProber::restart_search() {
  size_limit_ = std::exchange(*this, MtuProber()).size_limit_;
  max_size_ = min_size;
}

}  // namespace stackbond

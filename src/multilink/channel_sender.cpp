#include "multilink/channel_sender.h"

#include <cmath>
#include "base/address.h"
#include "multilink/link_options.h"

namespace stackbond {
namespace {

// A burst is this long at the pacing rate, and as much longer for each of the first batch levels. It leaves in one
// system call.
constexpr Duration burst_duration = 4ms;
constexpr int max_burst_level = 2;
// A timer that fires up to this late costs no throughput.
constexpr Duration timer_slack = 2500us;
constexpr Duration timeout_margin = 15ms;
constexpr Duration unknown_delay_timeout = 1200ms;
constexpr Duration max_timeout = 3s;
// While the owner is late, each timeout is at least this much longer, and each receipt with progress restarts it.
// Otherwise the repairs and probes of all sites would keep the owner overloaded (journal/calls_under_overload.md).
constexpr Duration late_owner_margin = 400ms;
// An idle site must still find the successor of a failed owner within the resume limit.
constexpr Duration max_late_owner_margin = 1s;
// The ordered stream waits for such a queue. A much longer one would cause retransmission timeouts in TCP.
constexpr Duration max_replaceable_queue = 80ms;
// How long an overdue datagram can still be confirmed.
constexpr Duration record_lifetime = 5s;
// The delay that a loss adds to a packet and to those behind it, as the scheduler values it.
constexpr Duration loss_cost = 400ms;
constexpr Duration stall_cost = 15ms;
constexpr Duration max_penalty = 1s;
constexpr Duration penalty_half_life = 1s;
// The time between the gaps of a low-orbit link.
constexpr Duration stall_half_life = 15s;
constexpr Duration queue_half_life = 200ms;
// A full datagram at 0.3 Mbit/s, and its receipt.
constexpr Duration max_thin_line_receipt_gap = 40ms + get_receipt_delay(ReceiptMode::normal) + timeout_margin;
constexpr Duration min_foreign_queue = 15ms;
constexpr Duration max_stale_delay = 250ms;

double get_decay(Duration elapsed, Duration half_life) {
  return std::exp2(-to_seconds(elapsed) / to_seconds(half_life));
}

}  // namespace

void ChannelSender::start_term() {
  const Duration rtt = get_rtt();
  log_.clear();
  forward_delay_ = reverse_delay_ = {};
  base_delay_ = base_reverse_delay_ = {};
  sample_ = {};
  assume_path(rtt, {});
  controller_.start_term();
  mtu_prober_.start_term();
  penalty_ = stall_time_ = {};
  is_stalled_ = has_foreign_queue_ = false;
}

void ChannelSender::assume_path(Duration rtt, PathHint hint) {
  if (rtt > Duration::zero() && !forward_delay_.is_known()) {
    forward_delay_.assume(rtt / 2);
    if (!reverse_delay_.is_known()) reverse_delay_.assume(rtt / 2);
  }
  if (hint.kilobits_per_second > 0 && !controller_.is_measured()) {
    controller_.assume_capacity(hint.kilobits_per_second * 125.0);
  }
  if (hint.max_datagram_size > 0 && !mtu_prober_.is_measured()) mtu_prober_.assume_size(hint.max_datagram_size);
}

PathHint ChannelSender::get_hint() const {
  return {
      .kilobits_per_second = controller_.is_measured() ? static_cast<uint32_t>(controller_.get_capacity() / 125) : 0,
      .max_datagram_size = static_cast<uint16_t>(mtu_prober_.is_measured() ? mtu_prober_.get_max_size() : 0)};
}

ChannelSender::Burst ChannelSender::start_burst(bool carries_slow_start, uint8_t batch_level, TimePoint now) {
  carries_slow_start_ = carries_slow_start;
  is_burst_limited_ = is_waiting_ || now <= next_send_time_ + timer_slack;
  Burst burst = start_control_burst(now);
  burst.end_time = now + (1 + std::min<int>(batch_level, max_burst_level)) * burst_duration;
  burst.window = get_window(now);
  burst.max_window = controller_.get_max_window(get_base_feedback_delay());
  return burst;
}

ChannelSender::Burst ChannelSender::start_control_burst(TimePoint now) {
  // The scheduler assumes that the queue of an unused channel has drained. The timeouts must too, or they stay as long
  // as the stall that delayed the latest sample.
  if (!is_stalled_ && !has_data_in_flight()) {
    const Duration expected_delay = get_forward_delay(now);
    if (forward_delay_.get_mean() - expected_delay > max_stale_delay) forward_delay_.assume(expected_delay);
  }
  if (log_.forget_before(now - record_lifetime)) mtu_prober_.cancel_probes();
  return {.now = now, .microseconds_per_byte = 1e6 / controller_.get_pacing_rate(carries_slow_start_, now)};
}

void ChannelSender::forget_reverse_queue() {
  if (reverse_delay_.has_sample() && reverse_delay_.get_mean() - base_reverse_delay_.get_minimum() > max_stale_delay)
    reverse_delay_.assume(base_reverse_delay_.get_minimum());
}

bool ChannelSender::can_continue_burst(const Burst& burst) const {
  return next_send_time_ < burst.end_time && log_.get_in_flight_bytes() < burst.window;
}

TimePoint ChannelSender::set_waiting(bool is_waiting, TimePoint now, Duration added_batch_delay) {
  if (!std::exchange(is_waiting_, is_waiting) && is_waiting) waiting_start_time_ = now;
  if (is_waiting && now - waiting_start_time_ >= added_batch_delay) waiting_time_ = now;
  return is_waiting && has_window(now) ? std::max(next_send_time_, now + 1us) : no_deadline;
}

ReceiptMode ChannelSender::select_receipt_mode(const Burst& burst) {
  const TimePoint now = burst.now;
  const bool needs_window = log_.get_in_flight_bytes() > burst.max_window / 2;
  if ((needs_window || (is_waiting_ && controller_.is_accelerating())) &&
      now - last_immediate_time_ >= immediate_receipt_interval) {
    last_immediate_time_ = now;
    return ReceiptMode::immediate;
  }
  return log_.get_in_flight_bytes() < burst.window / 2 && !is_waiting_ ? ReceiptMode::relaxed : ReceiptMode::normal;
}

uint64_t ChannelSender::add_datagram(const Burst& burst, SentDatagram datagram, std::span<const Piece> pieces) {
  const auto wire_size = static_cast<int>(datagram.size + ipv4_and_udp_header_size);
  // NOLINTNEXTLINE(bugprone-incorrect-roundings): the value is positive, and std::lround() is a library call.
  const Duration duration(static_cast<Duration::rep>(wire_size * burst.microseconds_per_byte + 0.5));
  next_send_time_ = std::max(next_send_time_, burst.now - timer_slack) + duration;
  datagram.send_time = burst.now;
  datagram.burst_time = std::max(next_send_time_ - burst.now, Duration::zero());
  datagram.is_light = log_.get_in_flight_bytes() <= 2 * max_packet_size && !is_stalled_;
  has_carried_data_ = has_carried_data_ || !pieces.empty();
  datagram.is_limited = is_burst_limited_ && !pieces.empty();
  const uint64_t number = log_.get_next_number();
  log_.add_datagram(datagram, pieces);
  return number;
}

bool ChannelSender::handle_receipt(const ChannelReceipt& receipt, TimePoint peer_time, TimePoint now) {
  const uint64_t largest = expand_number(receipt.largest, log_.get_next_number());
  if (largest >= log_.get_next_number()) return false;
  reorder_delay_ = receipt.reorder_delay;
  std::optional<SentDatagram> newest;
  if (const SentDatagram* const datagram = log_.find_datagram(largest)) newest = *datagram;

  // A missing datagram would have arrived before the newest one by the difference of their send times.
  TimePoint lost_before = now;
  if (receipt.age < reorder_delay_)
    lost_before = newest ? newest->send_time + receipt.age - reorder_delay_ : distant_past;
  bool has_progress = false;
  log_.apply_receipt(receipt, largest, lost_before, [&](const SentDatagram& datagram, bool is_delivered) {
    handle_result(datagram, is_delivered, now);
    has_progress = true;
  });
  if (newest) {
    receipt_age_ = receipt.age;
    handle_arrival(*newest, peer_time - receipt.age, now);
  }
  mtu_prober_.detect_black_hole();
  // The timeout was needless if the peer has everything that is due, and the newest datagram has met no queue. A long
  // path would otherwise idle for a round trip, while another one repeats its data.
  if (is_stalled_ && newest) {
    const Duration max_delay = forward_delay_.get_mean() + 3 * forward_delay_.get_deviation() + timeout_margin;
    if (peer_time - receipt.age - newest->send_time <= max_delay) log_.cancel_overdue(peer_time - max_delay);
  }
  // While the channel is stalled it carries only probes, so the receipt of a recent one proves that its queue is gone.
  if (is_stalled_ && has_progress && (!log_.has_overdue() || (newest && newest->is_probe))) {
    is_stalled_ = false;
    if (std::exchange(has_carried_data_, false) && is_stall_confirmed_ && !has_foreign_queue_)
      stall_time_ = std::max(stall_time_, std::min(now - penalty_time_, 2 * max_replaceable_queue));
  }
  return has_progress;
}

// A receipt's age includes the time for which its datagram has waited at the servers.
Duration ChannelSender::get_lateness_margin() const {
  return is_owner_late_ ? std::clamp(2 * receipt_age_, late_owner_margin, max_late_owner_margin) : 0ms;
}

TimePoint ChannelSender::get_deadline() const {
  if (log_.get_in_flight_bytes() == 0) return no_deadline;
  TimePoint deadline = log_.get_data_receipt_time();
  if (deadline != no_deadline) deadline += get_data_timeout() + get_lateness_margin();
  if (log_.get_probe_receipt_time() != no_deadline)
    deadline = std::min(deadline, log_.get_probe_receipt_time() + get_probe_timeout());
  if (is_owner_late_) deadline = std::max(deadline, last_sample_time_ + get_lateness_margin());
  // How long a burst takes on a channel of unknown rate is unknown too, so none is overdue while receipts arrive.
  if (controller_.is_measured() || is_stalled_) return deadline;
  return std::max(deadline, last_sample_time_ + max_thin_line_receipt_gap);
}

void ChannelSender::handle_timeout(TimePoint now) {
  log_.mark_overdue();
  if (is_stalled_) return;
  is_stalled_ = true;
  is_stall_confirmed_ = false;
  // A thin line times out while its rate is only a guess.
  has_carried_data_ = has_carried_data_ && controller_.is_measured();
  controller_.restart_interval();
  stall_time_ = get_recent_stall_time(now);
  add_penalty(stall_cost + get_penalty(now) / 2, now);
}

Duration ChannelSender::get_expected_delay(TimePoint now) const {
  return get_forward_delay(now) + get_failure_cost(now);
}

Duration ChannelSender::get_failure_cost(TimePoint now) const {
  const Duration cost = transport_cost_ + get_penalty(now);
  return loss_fraction_ <= 0.02 ? cost : cost + scale_duration(loss_cost, get_recent_loss_fraction(now));
}

Duration ChannelSender::get_recent_stall_time(TimePoint now) const {
  if (stall_time_ == Duration::zero() || now - penalty_time_ > 10 * stall_half_life) return {};
  return scale_duration(stall_time_, get_decay(now - penalty_time_, stall_half_life));
}

bool ChannelSender::needs_parity(TimePoint now) const {
  const bool is_lossless = random_loss_count_ == 0 && result_count_ >= 16 * loss_memory_count;
  return !is_lossless && was_recently_full(now) &&
         controller_.get_capacity() * to_seconds(get_base_feedback_delay()) > min_parity_group_count * max_packet_size;
}

size_t ChannelSender::get_prompt_size() const {
  return static_cast<size_t>(controller_.get_capacity() * to_seconds(burst_duration) / 2);
}

double ChannelSender::get_recent_loss_fraction(TimePoint now) const {
  if (loss_fraction_ == 0 || last_sample_time_ == distant_past) return loss_fraction_;
  return loss_fraction_ * get_decay(now - last_sample_time_, 4 * penalty_half_life);
}

Duration ChannelSender::get_feedback_delay(TimePoint now) const {
  return std::clamp<Duration>(get_forward_delay(now) + return_delay_.get_mean(), 1ms, max_timeout);
}

Duration ChannelSender::get_rtt() const {
  if (!forward_delay_.is_known() || !reverse_delay_.is_known()) return {};
  return std::clamp<Duration>(forward_delay_.get_mean() + reverse_delay_.get_mean(), 100us, max_timeout);
}

Duration ChannelSender::get_probe_timeout() const {
  const Duration rtt = get_rtt();
  if (rtt == Duration::zero()) return unknown_delay_timeout;
  const Duration deviation = forward_delay_.get_deviation() + reverse_delay_.get_deviation();
  return std::min(rtt + 3 * deviation + timeout_margin + get_lateness_margin(), max_timeout);
}

size_t ChannelSender::get_window(TimePoint now) const {
  const Duration flight_time = get_base_feedback_delay() + 2 * return_delay_.get_deviation() +
                               controller_.get_tolerated_delay() + get_receipt_delay(ReceiptMode::normal) +
                               timeout_margin;
  return std::min(static_cast<size_t>(controller_.get_window_rate(now) * to_seconds(flight_time)) + 2 * max_packet_size,
                  controller_.get_max_window(get_base_feedback_delay()));
}

Duration ChannelSender::get_forward_delay(TimePoint now) const {
  const Duration idle_time = now - last_sample_time_ - queue_half_life / 2;
  if (!is_confirmed() || idle_time <= Duration::zero() || has_foreign_queue_) return forward_delay_.get_mean();
  // The link's own queue drains while the channel is unused.
  const Duration base = base_delay_.get_minimum();
  if (idle_time > 10 * queue_half_life) return base;
  return base + scale_duration(forward_delay_.get_mean() - base, get_decay(idle_time, queue_half_life));
}

Duration ChannelSender::get_base_feedback_delay() const {
  const Duration forward_delay = is_confirmed() ? base_delay_.get_minimum() : forward_delay_.get_mean();
  return std::clamp<Duration>(forward_delay + return_delay_.get_mean(), 1ms, max_timeout);
}

Duration ChannelSender::get_data_timeout() const {
  if (!forward_delay_.is_known() || !return_delay_.is_known()) return unknown_delay_timeout;
  const Duration deviation = forward_delay_.get_deviation() + return_delay_.get_deviation();
  // If a faster channel fails, the receipts move to this one without notice.
  const Duration usual_delay = return_delay_.get_mean();
  const Duration return_delay = reverse_delay_.is_known()
                                    ? std::clamp(reverse_delay_.get_mean(), usual_delay, usual_delay + slow_entry_skew)
                                    : usual_delay;
  Duration delay = forward_delay_.get_mean() + 3 * deviation;
  if (is_replaceable_ && is_confirmed()) {
    delay = std::min(delay, base_delay_.get_minimum() + controller_.get_tolerated_delay() +
                                3 * return_delay_.get_deviation() + max_replaceable_queue);
  }
  return std::clamp(delay + return_delay + reorder_delay_ + timeout_margin, timeout_margin, max_timeout);
}

void ChannelSender::handle_result(const SentDatagram& datagram, bool is_delivered, TimePoint now) {
  const size_t wire_size = datagram.size + ipv4_and_udp_header_size;
  if (datagram.is_mtu_probe) {
    mtu_prober_.handle_probe_result(datagram.size, is_delivered, now);
    if (!is_delivered) return;
  } else if (is_delivered) {
    mtu_prober_.handle_delivery(datagram.size);
  } else {
    mtu_prober_.handle_loss(datagram.size);
    ++lost_count_;
    if (sample_loss_count_ < 3) ++sample_loss_count_;
  }
  ++result_count_;
  loss_history_ = loss_history_ << 1 | (is_delivered ? 0 : 1);
  (is_delivered ? sample_.delivered_bytes : sample_.lost_bytes) += wire_size;
  if (datagram.is_limited) sample_.limited_bytes += wire_size;
  loss_fraction_ += ((is_delivered ? 0.0 : 1.0) - loss_fraction_) / loss_memory_count;
  if (loss_sample_count_ < loss_memory_count) ++loss_sample_count_;
  // Keeps the average out of the subnormal range, where arithmetic is slow.
  if (loss_fraction_ < 1e-6) loss_fraction_ = 0;
}

void ChannelSender::handle_arrival(const SentDatagram& datagram, TimePoint arrival_time, TimePoint now) {
  const Duration delay = arrival_time - datagram.send_time;
  const Duration elapsed = now - last_sample_time_;
  if (elapsed > queue_half_life) {
    loss_fraction_ = get_recent_loss_fraction(now);
    loss_sample_count_ = 0;
  }
  last_sample_time_ = now;
  // The datagrams that a stall held back say nothing about the delay after it.
  if (!is_stalled_ || datagram.is_probe || !is_confirmed()) forward_delay_.add_sample(delay);
  base_delay_.add_sample(delay, now);
  // A queue that a light load finds is due to traffic outside the bundle, so only a later sample shows its end.
  const bool has_queue = delay - base_delay_.get_minimum() > controller_.get_tolerated_delay() + min_foreign_queue;
  if (has_foreign_queue_ && !has_queue) forward_delay_.assume_mean(delay);
  has_foreign_queue_ = has_queue && (has_foreign_queue_ || datagram.is_light);

  sample_.send_time = datagram.send_time;
  sample_.arrival_time = arrival_time;
  sample_.base_delay = base_delay_.get_minimum();
  sample_.delay = std::max(delay - datagram.burst_time, sample_.base_delay);
  controller_.add_sample(sample_, get_base_feedback_delay(), now);
  // The limit has ended these losses, so the channel is fit for their repairs.
  if (controller_.get_policer().has_limited_since(datagram.send_time)) loss_fraction_ = 0;
  sample_ = {};
  count_random_losses(delay, elapsed, now);
}

void ChannelSender::count_random_losses(Duration delay, Duration elapsed, TimePoint now) {
  constexpr float harmful_loss_fraction = 0.0015;
  const uint8_t loss_count = std::exchange(sample_loss_count_, 0);
  // The counts cover thousands of datagrams, or the last seconds of a light load.
  const auto decay = static_cast<float>(std::min(to_seconds(elapsed), 1.0) / to_seconds(stall_half_life));
  const float factor = std::min(1 - decay, 32 * loss_memory_count / (result_count_ + 1));
  result_count_ *= factor;
  random_loss_count_ = random_loss_count_ < 0.01F ? 0 : random_loss_count_ * factor;
  const bool is_delayed = delay - base_delay_.get_minimum() > 2 * controller_.get_tolerated_delay();
  const bool is_random = !is_delayed && !controller_.has_overshot();
  if (is_random) random_loss_count_ += loss_count;
  if (is_random && !is_stalled_ && loss_count > 2) {
    stall_time_ = std::max(get_recent_stall_time(now), get_base_feedback_delay());
    add_penalty(0ms, now);
  }
  is_stall_confirmed_ = is_stall_confirmed_ || is_delayed || loss_count > 0;
  // Two losses may be chance.
  const float harmful_count = harmful_loss_fraction * result_count_;
  has_random_loss_ = random_loss_count_ > (has_random_loss_ ? harmful_count / 2 : harmful_count + 2);
}

void ChannelSender::add_penalty(Duration penalty, TimePoint now) {
  penalty_ = std::min(get_penalty(now) + penalty, max_penalty);
  penalty_time_ = now;
}

Duration ChannelSender::get_penalty(TimePoint now) const {
  if (now - penalty_time_ > 10 * penalty_half_life) return {};
  return scale_duration(penalty_, get_decay(now - penalty_time_, penalty_half_life));
}

}  // namespace stackbond

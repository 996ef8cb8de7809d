#include "agent/daemon/tcp_dialer.h"

#include <spdlog/spdlog.h>

#include <system_error>

namespace stackbond {
namespace {

// Added to the measured round trips: the group's time for an answer, or one retransmission.
constexpr Duration answer_time_margin = 300ms;
constexpr Duration connection_budget_poll_interval = 250ms;
// These pings, and their pongs, fill two segments. A server answers no larger datagram without a session.
constexpr size_t probe_ping_count = 2560 / (stream_length_size + sizeof(PingDatagram));
// One retransmission timeout can be a random loss.
constexpr int min_blocked_timeout_count = 2;

}  // namespace

void TcpDialer::set_stalled(bool is_stalled, TimePoint now) {
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) return;
  successor_.reset();
  if (!is_stalled || get_replacement_time() != no_deadline) return;
  stalled_progress_count_ = stream_->get_progress_count();
  stall_time_ = now;
  if (stalled_progress_count_ && successor_budget_.try_acquire_token(now)) successor_ = try_open_stream();
}

bool TcpDialer::poll(TimePoint now) {
  const bool is_due = now >= get_replacement_time();
  if (!is_due && (!successor_ || !successor_->is_connected())) return false;
  if (!is_due && stream_->get_progress_count() != stalled_progress_count_) {
    successor_.reset();
    return false;
  }
  mark_unanswered(now);
  if (!successor_ && !connection_budget_.try_acquire_token(now)) return false;
  if (is_due && stream_ && stream_->is_open()) {
    // The round trip may have grown.
    if (!has_pong_) answer_timeout_ = std::min(answer_timeout_ * 3 / 2, max_answer_timeout);
    // A fall of the path MTU looks like any other stall, and a connection with full segments would stall again.
    uses_min_segments_ = uses_min_segments_ || has_carried_channel_ || missing_pong_count_ > 0;
    successor_.reset();
  }
  connect_time_ = successor_ ? stall_time_ : now;
  stream_ = successor_ ? std::move(successor_) : try_open_stream();
  missing_pong_count_ = 0;
  is_connected_ = has_pong_ = has_carried_channel_ = false;
  // The channel's data could fill the stream's queue before the first pong.
  if (!is_due && !uses_min_segments_) start_probe(now);
  return stream_ != nullptr;
}

std::unique_ptr<DatagramStream> TcpDialer::try_open_stream() {
  try {
    auto stream =
        std::make_unique<DatagramStream>(loop_, callbacks_.connect_socket(uses_min_segments_),
                                         DatagramStream::Handlers{std::bind_front(&TcpDialer::handle_datagram, this)});
    stream->send_datagram(ping_);
    stream->flush();
    return stream;
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
    return nullptr;
  }
}

TimePoint TcpDialer::get_replacement_time() const {
  if (!stream_ || !stream_->is_open()) return distant_past;
  if (answered_until_ != no_deadline) return connect_time_ + answer_timeout_;
  return missing_pong_count_ > 0 ? probe_deadline_ : no_deadline;
}

TimePoint TcpDialer::get_deadline(TimePoint now) const {
  return get_replacement_time() > now ? get_replacement_time() : now + connection_budget_poll_interval;
}

void TcpDialer::stop_dialing() {
  stream_.reset();
  successor_.reset();
  answer_timeout_ = initial_answer_timeout;
  uses_min_segments_ = has_passed_probe_ = false;
  answered_until_ = distant_past;
}

void TcpDialer::request_new_connection(TimePoint now) {
  if (now >= std::max(connect_time_, last_data_time_) + answer_timeout_) return mark_unanswered(now);
  // The server's segments arrive and the agent's do not, as after a fall of the path MTU during an upload.
  if (stream_ && now < last_data_time_ + answer_timeout_ / 2 &&
      stream_->get_timeout_count() >= min_blocked_timeout_count) {
    mark_unanswered(now);
  }
}

void TcpDialer::mark_unanswered(TimePoint now) {
  answered_until_ = std::min(answered_until_, now + 2 * max_answer_timeout);
}

void TcpDialer::handle_datagram(ByteView datagram) {
  const TimePoint now = read_monotonic_clock();
  const auto parsed = parse_channel_header(datagram);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  if (header != nullptr && header->type == DatagramType::data) last_data_time_ = now;
  if (!std::ranges::equal(datagram, pong_)) {
    has_carried_channel_ = true;
    return callbacks_.handle_datagram(datagram, now);
  }
  handle_pong(now);
}

void TcpDialer::handle_pong(TimePoint now) {
  if (std::exchange(has_pong_, true)) {
    if (missing_pong_count_ > 0 && --missing_pong_count_ == 0) has_passed_probe_ = true;
    return;
  }
  answered_until_ = no_deadline;
  // The pong took two round trips, and a join with its confirmation takes two more.
  answer_timeout_ = std::min(2 * (now - connect_time_) + answer_time_margin, max_answer_timeout);
  if (!uses_min_segments_ && !has_passed_probe_) start_probe(now);
}

void TcpDialer::start_probe(TimePoint now) {
  missing_pong_count_ = probe_ping_count;
  probe_deadline_ = now + answer_timeout_;
  for (size_t index = 0; index < probe_ping_count; ++index) stream_->send_datagram(ping_);
}

}  // namespace stackbond

#include "server/trunk_connection.h"

namespace stackbond {
namespace {

constexpr int connect_timeout_tick_count = 2 * TrunkConnection::unreachable_tick_count;
// A connection takes five round trips, and a retransmission three. A new one costs 20 KB, and ends the terms.
constexpr int round_trips_per_timeout = 8;
// The address quarantine relies on this bound by the clock.
constexpr Duration max_silence = 10s;
// Less credit than this waits for other records, or for the next heartbeat.
constexpr uint64_t min_credit_bytes = trunk::min_window_size / 4;
// A gateway confirms upstream packets after its batching delays, which are half of this.
constexpr Duration suspicion_delay = timing::heartbeat_interval / 2;

}  // namespace

TrunkConnection::TrunkConnection(const SocketAddress& address, const GroupKeyring& group_key,
                                 StreamTransport& transport, RandomSource& random, TimePoint now)
    : address_(address),
      transport_(transport),
      stream_id_(transport.connect_stream(address)),
      stream_(group_key, StreamPurpose::trunk, transport, stream_id_, random),
      early_messages_{trunk::encode_signal({trunk::SignalKind::padding})},
      last_receive_time_(now) {}

bool TrunkConnection::handle_data(ByteView data, TimePoint now, const std::function<bool(ByteView)>& handle_message,
                                  const SecureStream::BufferAllocator& allocate_buffer) {
  last_receive_time_ = now;
  unanswered_flush_time_ = no_deadline;
  is_suspected_ = false;
  if (is_established_ && !is_reachable()) is_lease_report_stale_ = true;
  is_handling_data_ = true;
  const auto filter_message = [&](ByteView message) {
    const std::optional<trunk::Signal> signal = trunk::parse_signal(message);
    if (signal && signal->kind == trunk::SignalKind::progress) {
      if (is_established_) silent_tick_count_ = 0;
      if (signal->token != trunk::Token{}) next_unleased_shard_ids_.insert(signal->shard_id);
      return true;
    }
    if (const std::optional<trunk::LoadReport> report = trunk::parse_load_report(message)) {
      gateway_load_ = *report;
      return true;
    }
    const bool is_padding = signal && signal->kind == trunk::SignalKind::padding;
    const bool is_starved = signal && signal->kind == trunk::SignalKind::starved;
    if (is_padding && signal->token != trunk::Token{}) {
      stream_.send_message(trunk::encode_signal({trunk::SignalKind::padding}));
      return true;
    }
    if (message.empty() || is_padding || is_starved) {
      is_established_ = is_established_ || is_padding;
      is_starved_ = is_starved;
      if (!is_padding) unleased_shard_ids_ = std::exchange(next_unleased_shard_ids_, {});
      is_lease_report_stale_ = false;
      unanswered_tick_count_ = 0;
      if (is_established_) silent_tick_count_ = 0;
      return true;
    }
    if (!signal) handled_bytes_ += message.size();
    return handle_message(message);
  };
  const bool is_valid = stream_.handle_data(data, filter_message, allocate_buffer);
  is_handling_data_ = false;
  if (!is_valid || !stream_.is_ready()) return is_valid;
  for (const Bytes& message : std::exchange(early_messages_, {})) stream_.send_message(message);
  return true;
}

bool TrunkConnection::handle_tick(Duration congested_round_trip, TimePoint now) {
  round_trip_tick_count_ = std::max(static_cast<int>(congested_round_trip / trunk::heartbeat_interval),
                                    silent_tick_count_ > 0 ? round_trip_tick_count_ : 0);
  const int max_tick_count = (is_established_ ? disconnect_tick_count : connect_timeout_tick_count) +
                             round_trips_per_timeout * round_trip_tick_count_;
  if (++silent_tick_count_ > max_tick_count || now - last_receive_time_ > max_silence) return false;
  if (!is_established_) return true;
  if (credited_bytes_ != handled_bytes_) stream_.send_message(trunk::OwnerRecords::encode_message(take_credit()));
  if (unanswered_tick_count_++ == 0) stream_.send_message({});
  return true;
}

trunk::Credit TrunkConnection::take_credit() {
  return {credited_bytes_ = handled_bytes_, !std::exchange(has_been_idle_, false)};
}

void TrunkConnection::send_message(ByteView message) {
  if (!stream_.is_ready()) return early_messages_.push_back({message.begin(), message.end()});
  writer_.flush(stream_);
  stream_.send_message(message);
}

void TrunkConnection::set_auxiliary(bool is_auxiliary) {
  if (std::exchange(is_auxiliary_, is_auxiliary) != is_auxiliary)
    send_message(trunk::encode_signal({trunk::SignalKind::auxiliary, {}, trunk::Token{is_auxiliary ? 1U : 0U}}));
}

bool TrunkConnection::take_flush_request() {
  backlog_size_ = transport_.get_backlog_size(stream_id_);
  const bool has_output = !writer_.empty() || handled_bytes_ - credited_bytes_ >= min_credit_bytes;
  return has_output && !std::exchange(has_requested_flush_, true);
}

void TrunkConnection::flush_records(TimePoint now) {
  has_requested_flush_ = false;
  if (credited_bytes_ != handled_bytes_) send_record(take_credit());
  writer_.flush(stream_);
  unanswered_flush_time_ = std::min(unanswered_flush_time_, now);
  if (now - unanswered_flush_time_ < suspicion_delay || std::exchange(is_suspected_, true)) return;
  // Credits and checkpoints have no answer of their own.
  if (unanswered_tick_count_ == 0) stream_.send_message({});
}

}  // namespace stackbond

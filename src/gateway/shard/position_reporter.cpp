#include "gateway/shard/position_reporter.h"

#include "base/check.h"

namespace stackbond {
namespace {

// Keeps a message far below max_stream_message_size.
constexpr size_t max_positions_per_report = 4096;

}  // namespace

void PositionReporter::finish_tenure(Incarnation tenure, std::optional<SocketAddress> successor_address) {
  // A bundle without a position has written nothing in `tenure`, so its bound still holds.
  const WriteBounds bounds = std::exchange(context_.forwarder.get_write_bounds(shard_id_), {});
  context_.forwarder.close_shard(shard_id_);
  stream_.reset();
  tenure_ = tenure;
  successor_address_ = successor_address;
  positions_.clear();
  const EpochFence& fence = context_.forwarder.get_fence(shard_id_);
  for (const FencedBundle& bundle : fence.get_bundles()) {
    STACKBOND_CHECK(bundle.unsettled_count == 0);
    const SessionId session_id = bundle.position.get_session_id();
    std::optional<SequenceNumber> position = bundle.position.get_position();
    if (!position) position = bounds.find_bound(bundle.id, session_id);
    if (position) positions_.push_back({bundle.id, session_id, *position});
  }
  expiry_time_ = fence.get_bundle_count() > 0 ? context_.now + timing::resume_limit : distant_past;
}

void PositionReporter::request_positions(Incarnation tenure, const SocketAddress& address) {
  const standby::PositionRequest request{shard_id_, tenure, context_.options.get_own_address()};
  request_stream_.emplace(context_, address, StreamPurpose::standby, standby::StandbyRecords::encode_message(request),
                          [](ByteView) { return false; });
}

TimePoint PositionReporter::send_positions(const ShardRecordCopy& record) {
  const TimePoint now = context_.now;
  if (now >= expiry_time_ || (!successor_address_ && record.get_holder_id() == context_.options.gateway_id)) {
    stream_.reset();
    positions_.clear();
    return no_deadline;
  }
  if (stream_ && !stream_->is_closed() && now < stream_->get_receive_time() + standby::lease_duration)
    return stream_->get_receive_time() + standby::lease_duration;
  if (now < retry_time_) return retry_time_;
  if (const auto address =
          successor_address_ ? successor_address_ : SocketAddress::parse(record.get_record().trunk_address()))
    stream_.emplace(context_, *address, StreamPurpose::standby, encode_batch(),
                    [this](ByteView) { return handle_answer(); });
  return retry_time_ = now + standby::response_timeout;
}

size_t PositionReporter::get_batch_size() const { return std::min(positions_.size(), max_positions_per_report); }

Bytes PositionReporter::encode_batch() const {
  const std::span batch = std::span(positions_).last(get_batch_size());
  return standby::StandbyRecords::encode_message(
      standby::PositionReport{shard_id_, tenure_, {batch.begin(), batch.end()}, batch.size() == positions_.size()});
}

bool PositionReporter::handle_answer() {
  positions_.resize(positions_.size() - get_batch_size());
  if (positions_.empty()) {
    expiry_time_ = distant_past;
    return false;
  }
  stream_->send_message(encode_batch());
  return true;
}

}  // namespace stackbond

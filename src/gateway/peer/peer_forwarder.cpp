#include "gateway/peer/peer_forwarder.h"

namespace stackbond {
namespace {

// What a failed holder has been sent is lost, and what waits here can still be delivered after a takeover.
constexpr Duration max_answer_age = timing::heartbeat_interval;
constexpr Duration connection_interval = timing::heartbeat_interval;
// From the last probe before the failure of a link until PathMonitor reports it, with one round to spare.
constexpr Duration link_failure_delay = 5 * probe_interval;
constexpr size_t max_waiting_probe_count = 1024;
constexpr size_t max_peer_backlog_size = size_t{64} << 20;

}  // namespace

bool PeerForwarder::has_responsive_holder() const {
  return is_connected() && context_.now < answer_time_ + max_answer_age;
}

void PeerForwarder::forward_probe(const ForeignProbe& probe) {
  has_input_ = true;
  if (probes_.size() < max_waiting_probe_count) probes_.push_back({probe.token, probe.number});
}

TimePoint PeerForwarder::poll(const ShardRecordCopy* record) {
  const TimePoint now = context_.now;
  if (std::exchange(has_input_, false)) {
    if (!is_active()) start_time_ = now - 2 * probe_interval;
    input_time_ = now;
  }
  for (std::unique_ptr<OutgoingStream>* stream : {&stream_, &ending_stream_}) {
    if (*stream && ((*stream)->is_closed() ||
                    context_.health.measure_silence((*stream)->get_receive_time()) >= peer::silence_timeout)) {
      stream->reset();
    }
  }
  if (!stream_) writer_ = {};
  if (record != nullptr) detect_dead_member();
  const bool is_needed = record != nullptr && (is_active() || !queue_.empty() || receiver_.is_tracking());
  if (stream_ && (!is_needed || record->get_tenure() != tenure_)) end_connection();
  if (!is_active()) {
    probes_.clear();
    link_failure_.reset();
  }
  if (!is_needed) return no_deadline;
  if (now >= next_marker_time_) detect_link_failure();
  if (!stream_ && (now >= next_connection_time_ || record->get_tenure() != tenure_)) connect(*record);
  if (!is_connected()) return now + peer::marker_interval;
  if (now >= next_marker_time_) send_marker();
  if (has_responsive_holder()) {
    if (has_measured_offset_)
      queue_.take_packets(queue_.size(), [this](const TimedPacket& packet) { send_packet(packet); });
    for (const peer::ForwardedProbe& probe : probes_) writer_.append_record(probe, *stream_);
    probes_.clear();
    if (link_failure_) writer_.append_record(*link_failure_, *stream_);
    link_failure_.reset();
  }
  writer_.flush(*stream_);
  return next_marker_time_;
}

void PeerForwarder::detect_link_failure() {
  const TimePoint start_time = context_.now - link_failure_delay;
  const bool has_failure =
      input_time_ >= start_time && (context_.path.has_new_link_failure() ||
                                    context_.core_port.read_carrier_loss_time() >= std::max(start_time, start_time_));
  if (!std::exchange(had_link_failure_, has_failure) && has_failure && !link_failure_)
    link_failure_ = {peer::encode_time(start_time)};
}

// The probes can find a dead member of a link aggregate after the last packet has arrived. Counting that as an input
// keeps a connection for the report.
void PeerForwarder::detect_dead_member() {
  const TimePoint start_time = context_.now - FlowSweep::max_detection_time;
  const bool has_dead_member = input_time_ >= start_time && context_.path.has_silent_flows();
  if (std::exchange(had_dead_member_, has_dead_member) || !has_dead_member) return;
  link_failure_ = {peer::encode_time(start_time)};
  input_time_ = context_.now;
}

void PeerForwarder::connect(const ShardRecordCopy& record) {
  next_connection_time_ = context_.now + connection_interval;
  tenure_ = record.get_tenure();
  answer_time_ = next_marker_time_ = distant_past;
  clock_offset_ = {};
  has_measured_offset_ = std::exchange(successor_tenure_, {}) == tenure_;
  const std::optional<SocketAddress> address = SocketAddress::parse(record.get_record().trunk_address());
  if (!address) return;
  const standby::ForwardingStart start{shard_id_, context_.options.gateway_id, tenure_};
  stream_ = std::make_unique<OutgoingStream>(context_, *address, StreamPurpose::standby,
                                             standby::StandbyRecords::encode_message(start),
                                             std::bind_front(&PeerForwarder::handle_answer, this, ++connection_count_));
}

bool PeerForwarder::handle_answer(uint64_t connection_number, ByteView message) {
  return peer::ReceiverRecords::parse_message(message, [&](const auto& record) {
    if (connection_number == connection_count_) handle_record(record);
  });
}

void PeerForwarder::handle_record(const peer::Answer& answer) {
  if (std::exchange(answer_time_, context_.now) != distant_past) has_measured_offset_ = true;
  clock_offset_.add_message(answer.send_time, context_.now);
}

// The history lacks what the holders before this gateway have delivered.
void PeerForwarder::handle_record(const peer::FlowQuery& query) {
  if (!stream_) return;
  const FlowHistory& history = context_.forwarder.get_flow_history();
  peer::FlowTimes response;
  for (const uint64_t hash : query.flow_hashes)
    response.times.push_back(peer::encode_time(std::max(history.get_time(hash), tenure_start_time_)));
  writer_.append_record(response, *stream_);
}

void PeerForwarder::end_connection() {
  if (is_connected()) {
    writer_.append_record(peer::ForwardingEnd{}, *stream_);
    writer_.flush(*stream_);
    ending_stream_ = std::move(stream_);
  }
  stream_.reset();
  tenure_ = {};
}

void PeerForwarder::send_packet(const TimedPacket& packet) {
  if (packet.hop_count >= peer::max_hop_count || packet.bytes.size() > max_packet_size ||
      stream_->get_backlog_size() > max_peer_backlog_size) {
    return queue_.drop_packet(packet);
  }
  packet_time_ = context_.now;
  ++context_.counters[GatewayCounter::forwarded_packets];
  writer_.append_record(peer::ForwardedPacket{packet.bundle_id,
                                              counters_.count_passed_packet(packet.bundle_id),
                                              peer::encode_time(packet.earliest_time),
                                              peer::encode_time(packet.latest_time),
                                              packet.is_stale,
                                              static_cast<uint8_t>(packet.hop_count + 1),
                                              packet.bytes,
                                              {packet.forwarder_id}},
                        *stream_);
}

// The holder takes the offset between the clocks from it. So it precedes the queued packets, in a message of its own
// that fits into a new connection's first window.
void PeerForwarder::send_marker() {
  next_marker_time_ = context_.now + peer::marker_interval;
  const TimePoint watermark = std::min(receiver_.get_watermark(), queue_.get_earliest_time());
  const auto clock_offset = static_cast<uint64_t>(clock_offset_.get_offset(context_.now).count());
  writer_.append_record(peer::Marker{peer::encode_time(context_.now), clock_offset, peer::encode_time(watermark)},
                        *stream_);
  writer_.flush(*stream_);
}

}  // namespace stackbond

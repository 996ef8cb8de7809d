#include "gateway/peer/peer_receiver.h"

namespace stackbond {
namespace {

// A forwarder whose first packets are older has been stalled or cut off, and their flows may have moved on.
constexpr Duration max_connection_delay = timing::progress_timeout;
// After a stall or a takeover, several gateways withdraw and restore their routes in any order.
constexpr Duration max_flapping_duration = 2 * timing::stall_timeout;
// A FlowQuery fits into one message of a MessageWriter, and delays the predecessor's first packets.
constexpr size_t max_queried_flow_count = 7000;

}  // namespace

void PeerReceiver::expect_forwarder(GatewayId gateway_id, const peer::ClockOffsetRange& clock_offset,
                                    TimePoint delivery_end_time) {
  handover_time_ = context_.now;
  output_.drop_packets_before(std::min(delivery_end_time, context_.now - max_connection_delay));
  oldest_waiting_time_ =
      std::min(output_.get_earliest_time(), get_watermark() - context_.path.get_max_round_trip_time());
  link_failure_times_.clear();
  // The output's packets precede those of the core port that already wait.
  const FlowSequencer::SourceId source =
      is_tracking() ? sequencer_.add_source(context_.now) : FlowSequencer::SourceId::core_port;
  peers_.push_back({.gateway_id = gateway_id,
                    .source = sequencer_.add_predecessor(context_.now),
                    .receive_time = context_.now,
                    .clock_offset = clock_offset,
                    .is_predecessor = true});
  std::vector<uint64_t>& flow_hashes = peers_.back().query.flow_hashes;
  output_.take_packets(output_.size(), [&](const TimedPacket& packet) {
    if (packet.earliest_time < delivery_end_time) {
      const std::optional<uint64_t> hash = sequencer_.assume_delivery(packet, delivery_end_time);
      if (hash && flow_hashes.size() < max_queried_flow_count) flow_hashes.push_back(*hash);
    }
    sequencer_.add_packet(source, packet);
  });
  if (source != FlowSequencer::SourceId::core_port) sequencer_.remove_source(source);
}

void PeerReceiver::cancel_expected_forwarder() {
  const auto peer = std::ranges::find(peers_, StreamId{}, &Peer::stream_id);
  if (peer != peers_.end()) remove_peer(peer);
}

void PeerReceiver::add_core_packet(BundleId bundle_id, ByteView bytes, TimePoint arrival_time) {
  core_arrival_time_ = arrival_time;
  sequencer_.set_core_delay(context_.path.get_max_round_trip_time());
  sequencer_.add_core_packet(bundle_id, bytes, arrival_time);
}

void PeerReceiver::restart_connection_timeout() {
  for (Peer& peer : peers_) {
    if (peer.stream_id == StreamId{}) peer.receive_time = context_.now;
  }
}

void PeerReceiver::add_connection(StreamId stream_id, SecureStream& stream, const standby::ForwardingStart& start) {
  const TimePoint now = context_.now;
  auto peer = std::ranges::find_if(peers_, [&](const Peer& candidate) {
    return candidate.gateway_id == start.gateway_id && candidate.stream_id == StreamId{};
  });
  if (peer == peers_.end()) {
    sequencer_.set_core_delay(context_.path.get_max_round_trip_time());
    peer = peers_.insert(peer, {.gateway_id = start.gateway_id,
                                .source = sequencer_.add_source(now),
                                .min_packet_time = std::max(handover_time_, now - max_connection_delay)});
  }
  peer->stream_id = stream_id;
  peer->receive_time = now;
  if (peer->query.flow_hashes.empty()) return send_answer(stream);
  // In one message, so that the forwarder sends no marker in between.
  MessageWriter<peer::ReceiverRecords> writer;
  writer.append_record(peer::Answer{peer::encode_time(now)}, stream);
  writer.append_record(peer->query, stream);
  writer.flush(stream);
}

void PeerReceiver::send_answer(SecureStream& stream) const {
  constexpr size_t size = record_header_size + sizeof(uint64_t);
  std::array<uint8_t, size> message{};
  peer::ReceiverRecords::encode_record(peer::Answer{peer::encode_time(context_.now)}, message);
  stream.send_message(message);
}

bool PeerReceiver::has_connection(StreamId stream_id) const {
  return std::ranges::find(peers_, stream_id, &Peer::stream_id) != peers_.end();
}

bool PeerReceiver::handle_message(StreamId stream_id, SecureStream& stream, ByteView message) {
  Peer& peer = *std::ranges::find(peers_, stream_id, &Peer::stream_id);
  peer.receive_time = context_.now;
  const bool is_valid = peer::ForwarderRecords::parse_message(message, [&]<typename Record>(const Record& record) {
    handle_record(peer, record);
    if (std::is_same_v<Record, peer::Marker>) send_answer(stream);
  });
  return is_valid && !peer.has_ended;
}

void PeerReceiver::handle_record(Peer& peer, const peer::Marker& marker) {
  peer.clock_offset.add_message(marker.send_time, Duration(static_cast<int64_t>(marker.clock_offset)), context_.now);
  const Duration min_offset = peer.clock_offset.get_min_offset(context_.now);
  const TimePoint watermark(Duration(marker.watermark) + min_offset);
  // The packets from a predecessor's trunks can be older than its watermark.
  if (!peer.is_predecessor || watermark >= handover_time_) sequencer_.set_watermark(peer.source, watermark);
}

void PeerReceiver::handle_record(Peer& peer, const peer::ForwardedPacket& record) {
  if (record.bytes.empty()) return;
  counters_.count_received_packet(record.bundle_id, record.sender);
  const Duration min_offset = peer.clock_offset.get_min_offset(context_.now);
  const Duration max_offset = peer.clock_offset.get_max_offset(context_.now);
  const Duration clock_error = peer.clock_offset.get_propagation_delay();
  const TimePoint arrival_time = TimePoint(Duration(record.latest_time) + min_offset + clock_error);
  const TimePoint stall_end_time = context_.health.get_stall_end_time();
  const TimePoint fault_time =
      std::max(stall_end_time > start_time_ ? stall_end_time : distant_past, output_.get_min_packet_time());
  const Duration queueing_error = max_offset - min_offset - 2 * clock_error;
  const bool may_flap = !peer.is_predecessor && arrival_time < fault_time + max_flapping_duration;
  TimedPacket packet{.bundle_id = record.bundle_id,
                     .bytes = record.bytes,
                     .earliest_time = TimePoint(Duration(record.earliest_time) + min_offset),
                     .latest_time = TimePoint(Duration(record.latest_time) + max_offset),
                     .is_stale = record.is_stale || may_flap || queueing_error > FlowSequencer::max_path_skew,
                     .hop_count = record.hop_count,
                     .forwarder_id = peer.gateway_id,
                     .clock_error = clock_error,
                     .queueing_error = queueing_error};
  if (arrival_time < std::max(peer.min_packet_time, context_.now - FlowSequencer::max_packet_age))
    return output_.drop_packet(packet);
  // The predecessor does not know for how long a packet has waited for a trunk.
  if (peer.is_predecessor && packet.hop_count > 1 && packet.earliest_time < handover_time_)
    packet.earliest_time =
        std::min(packet.earliest_time, std::max(oldest_waiting_time_, output_.get_min_packet_time()));
  if (!peer.is_predecessor || record.previous_forwarder_id.value != context_.options.gateway_id)
    return sequencer_.add_packet(peer.source, packet);
  // Two links have widened the times of a packet that this gateway has forwarded, but it precedes all that wait here.
  packet.latest_time = std::max(packet.earliest_time, std::min(packet.latest_time, oldest_waiting_time_));
  sequencer_.add_returned_packet(peer.source, packet);
}

void PeerReceiver::handle_record(Peer& /*peer*/, const peer::ForwardedProbe& record) {
  context_.path.handle_forwarded_probe({shard_id_, record.token, record.number});
}

void PeerReceiver::handle_record(Peer& peer, const peer::LinkFailure& failure) {
  link_failure_times_[peer.gateway_id] =
      TimePoint(Duration(failure.start_time) + peer.clock_offset.get_min_offset(context_.now));
}

void PeerReceiver::handle_record(Peer& peer, const peer::FlowTimes& response) {
  const std::vector<uint64_t> flow_hashes = std::exchange(peer.query.flow_hashes, {});
  // Both bounds have widened equally since the handover.
  const Duration offset =
      (peer.clock_offset.get_min_offset(context_.now) + peer.clock_offset.get_max_offset(context_.now)) / 2;
  for (size_t index = 0; index < std::min(flow_hashes.size(), response.times.size()); ++index)
    sequencer_.set_delivery_time(flow_hashes[index], TimePoint(Duration(response.times[index]) + offset));
}

void PeerReceiver::handle_stream_closed(StreamId stream_id) {
  const auto peer = std::ranges::find(peers_, stream_id, &Peer::stream_id);
  if (peer != peers_.end()) remove_peer(peer);
}

void PeerReceiver::remove_peer(std::vector<Peer>::iterator peer) {
  sequencer_.remove_source(peer->source);
  peers_.erase(peer);
}

TimePoint PeerReceiver::poll() {
  const auto silent_peer = std::ranges::find_if(peers_, [this](const Peer& peer) {
    return context_.health.measure_silence(peer.receive_time) >= peer::silence_timeout;
  });
  if (silent_peer != peers_.end()) {
    const StreamId stream_id = silent_peer->stream_id;
    remove_peer(silent_peer);
    if (stream_id != StreamId{}) context_.acceptor.close_connection(stream_id);
  }
  sequencer_.set_watermark(FlowSequencer::SourceId::core_port, std::max(context_.core_watermark, core_arrival_time_));
  sequencer_.poll(context_.now);
  return is_tracking() ? context_.now + peer::marker_interval : no_deadline;
}

}  // namespace stackbond

#include "gateway/peer/peer_receiver.h"

namespace stackbond {
namespace {

// A forwarder whose first packets are older has been stalled or cut off, and their flows may have moved on.
constexpr Duration max_connection_delay = timing::progress_timeout;
// A flow that the core port has not carried for this long after a new forwarder's connection may use that forwarder.
constexpr Duration settling_duration = 2 * FlowSequencer::max_path_skew;

}  // namespace

void PeerReceiver::expect_forwarder(GatewayId gateway_id) {
  if (!is_tracking()) unordered_time_ = distant_past;
  link_failure_times_.clear();
  peers_.push_back({.gateway_id = gateway_id,
                    .source = sequencer_.add_source(distant_past, context_.now + peer::silence_timeout),
                    .receive_time = context_.now});
  output_.take_packets(output_.size(), [this](const TimedPacket& packet) {
    sequencer_.add_packet(FlowSequencer::SourceId::core_port, packet);
  });
}

void PeerReceiver::add_core_packet(BundleId bundle_id, ByteView bytes, TimePoint arrival_time) {
  const Duration core_delay = std::min(context_.path.get_max_round_trip_time(), FlowSequencer::max_path_skew);
  core_arrival_time_ = arrival_time;
  sequencer_.add_packet(FlowSequencer::SourceId::core_port,
                        {bundle_id, bytes, arrival_time - core_delay, arrival_time});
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
    if (!is_tracking()) unordered_time_ = std::min(context_.last_core_packet_time, now);
    peer = peers_.insert(peer, {.gateway_id = start.gateway_id,
                                .source = sequencer_.add_source(now + settling_duration),
                                .min_packet_time = std::max(unordered_time_ - FlowSequencer::max_path_skew,
                                                            now - max_connection_delay)});
    // The core's packets pass without waiting until the new source has settled, and overtake those that have waited for
    // the takeover.
    if (now < takeover_time_ + timing::resume_limit && connected_ids_.insert(start.gateway_id).second)
      peer->min_packet_time = now + settling_duration;
  }
  peer->stream_id = stream_id;
  peer->receive_time = now;
  send_answer(stream);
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
  peer.max_clock_offset.add_message(marker.send_time, context_.now);
  peer.min_clock_offset = -Duration(static_cast<int64_t>(marker.clock_offset));
  sequencer_.set_watermark(peer.source, TimePoint(Duration(marker.watermark) + peer.min_clock_offset));
}

void PeerReceiver::handle_record(Peer& peer, const peer::ForwardedPacket& record) {
  if (record.bytes.empty()) return;
  counters_.count_received_packet(record.bundle_id, record.sender);
  const Duration max_offset = peer.max_clock_offset.get_offset(context_.now);
  const TimedPacket packet{
      .bundle_id = record.bundle_id,
      .bytes = record.bytes,
      .earliest_time = TimePoint(Duration(record.earliest_time) + peer.min_clock_offset),
      .latest_time = TimePoint(Duration(record.latest_time) + max_offset),
      .is_stale = record.is_stale || max_offset - peer.min_clock_offset > 2 * FlowSequencer::max_path_skew,
      .hop_count = record.hop_count};
  // A new connection's first marker can be late, which makes its packets seem later than they are.
  const TimePoint min_arrival_time = TimePoint(Duration(record.latest_time) + peer.min_clock_offset);
  const TimePoint time = packet.estimate_arrival_time();
  const bool is_older = std::min(time, min_arrival_time) < peer.min_packet_time;
  // The core port's packets that have passed since then were no tail of a slower path.
  if (is_older && !std::exchange(peer.has_had_older_packet, true)) peer.min_packet_time += FlowSequencer::max_path_skew;
  if (is_older || time < context_.now - FlowSequencer::max_packet_age) return output_.drop_packet(packet);
  sequencer_.add_packet(peer.source, packet);
}

void PeerReceiver::handle_record(Peer& /*peer*/, const peer::ForwardedProbe& record) {
  context_.path.handle_forwarded_probe({shard_id_, record.token, record.number});
}

void PeerReceiver::handle_record(Peer& peer, const peer::LinkFailure& failure) {
  link_failure_times_[peer.gateway_id] = TimePoint(Duration(failure.start_time) + peer.min_clock_offset);
}

void PeerReceiver::handle_stream_closed(StreamId stream_id) {
  const auto peer = std::ranges::find(peers_, stream_id, &Peer::stream_id);
  if (peer != peers_.end()) remove_peer(peer);
}

void PeerReceiver::remove_peer(std::vector<Peer>::iterator peer) {
  if (!peer->has_ended) unordered_time_ = context_.now;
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

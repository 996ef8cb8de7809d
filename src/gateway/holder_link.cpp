#include "gateway/holder_link.h"

namespace stackbond {
namespace {

constexpr Duration silence_timeout = 600ms;
// Three keepalives of a forwarding holder.
constexpr Duration forwarding_silence_timeout = 3s;
// The owners have claimed their bundles by then, and the shard has not yet returned to its home.
constexpr Duration deposed_report_delay = 1500ms;
constexpr size_t max_queued_bytes = size_t{256} << 20;
// Lets the trunks drain between two releases.
constexpr size_t max_release_count = 2048;

}  // namespace

HolderLink::HolderLink(ShardContext& context, const SocketAddress& address, const standby::Offer& offer)
    : context_(context),
      offer_(offer),
      replica_(context.forwarder.get_replicator(offer.shard_id)),
      stream_id_(context.streams.connect_stream(address)),
      stream_(std::in_place, context.options.group_key, StreamPurpose::standby, context.streams, stream_id_,
              context.random),
      start_time_(context.now),
      silence_deadline_(context.now + silence_timeout) {}

void HolderLink::handle_stream_data(ByteView data) {
  const bool was_ready = stream_->is_ready();
  const auto handle_message = [this](ByteView message) {
    if (message.empty()) stream_->send_message({});
    return standby::HolderRecords::parse_message(message, [this](const auto& record) { handle_record(record); });
  };
  if (!stream_->handle_data(data, handle_message) || is_refused_ || is_forwarding_finished_) return close_connection();
  if (!was_ready && stream_->is_ready()) writer_.append_record(offer_, *stream_);
  if (has_route_changed_) return;
  silence_deadline_ = context_.now + (is_handed_over_ ? forwarding_silence_timeout : silence_timeout);
}

void HolderLink::handle_record(const standby::Heartbeat& heartbeat) {
  last_grant_time_ = context_.now;
  if (heartbeats_since_report_) ++*heartbeats_since_report_;
  has_complete_replica_ = heartbeat.is_replica_complete;
  is_standby_required_ = heartbeat.is_standby_required;
  replica_.get_fence().set_unattributed_count(heartbeat.unattributed_count);
  writer_.append_record(
      standby::Grant{heartbeat.send_time, static_cast<uint64_t>(record_revision_), has_complete_replica_,
                     context_.store.has_quorum(), context_.is_hearing_servers(), context_.is_draining},
      *stream_);
}

void HolderLink::handle_record(const standby::Handover& handover) {
  is_handed_over_ = true;
  context_.forwarder.import_handover(offer_.shard_id, handover, context_.now);
}

void HolderLink::handle_record(const standby::ForwardingFinished& record) {
  is_forwarding_finished_ = true;
  if (record.unattributed_count > 0) replica_.get_fence().add_unattributed_count(record.unattributed_count);
}

TimePoint HolderLink::poll() {
  if (context_.now >= std::max(silence_deadline_, context_.stall_end_time + standby::heartbeat_interval)) {
    close_connection();
  }
  if (!stream_) return no_deadline;
  writer_.flush(*stream_);
  return std::max(silence_deadline_, context_.stall_end_time + standby::heartbeat_interval);
}

bool HolderLink::deliver_deposed_report(const DeposedTenure& deposed) {
  // So many heartbeats need a grant that followed the report.
  if (heartbeats_since_report_) return *heartbeats_since_report_ > standby::max_unanswered_heartbeat_count;
  if (!stream_ || !has_complete_replica_ || context_.now < start_time_ + deposed_report_delay) return false;
  writer_.append_record(standby::DeposedReport{deposed.tenure, deposed.unattributed_count}, *stream_);
  for (const auto& [bundle_id, count] : deposed.read_counts) {
    writer_.append_record(standby::DeposedCount{bundle_id, count}, *stream_);
  }
  heartbeats_since_report_ = 0;
  return false;
}

void HolderLink::queue_core_packet(BundleId bundle_id, ByteView packet) {
  if (!std::exchange(has_route_changed_, true) && stream_) {
    writer_.append_record(standby::RouteChanged{}, *stream_);
    silence_deadline_ = context_.now + silence_timeout;
  }
  queue_packet(bundle_id, packet, core_packets_);
}

void HolderLink::queue_packet(BundleId bundle_id, ByteView packet, std::deque<Bytes>& queue) {
  if (queued_bytes_ + packet.size() > max_queued_bytes) {
    return context_.forwarder.count_dropped_packets(offer_.shard_id, bundle_id, 1);
  }
  queued_bytes_ += queue.emplace_back(packet.begin(), packet.end()).size();
}

bool HolderLink::has_releasable_packet() const {
  return !forwarded_packets_.empty() || (is_closed() && !core_packets_.empty());
}

bool HolderLink::release_packets() {
  for (size_t count = 0; count < max_release_count && has_releasable_packet(); ++count) {
    std::deque<Bytes>& queue = forwarded_packets_.empty() ? core_packets_ : forwarded_packets_;
    context_.forwarder.forward_packet(queue.front());
    queued_bytes_ -= queue.front().size();
    queue.pop_front();
  }
  if (!is_closed() || has_releasable_packet()) return false;
  // The previous holder failed with an unknown number of packets.
  if (!is_forwarding_finished_) replica_.record_failover();
  return true;
}

void HolderLink::close_connection() {
  if (stream_) context_.streams.close_stream(stream_id_);
  stream_.reset();
}

}  // namespace stackbond

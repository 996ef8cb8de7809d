#include "gateway/shard.h"

#include <spdlog/spdlog.h>

#include "ledger/keys.h"

namespace stackbond {
namespace {

// How long a draining holder without a standby waits for an offer.
constexpr Duration standby_search_timeout = 1s;
// After a handover both gateways announce the shard for this long, so that the core is never without a route. A router
// may use both meanwhile, so it is well below the time for which this gateway forwards.
constexpr Duration announcement_overlap = 40ms;

}  // namespace

Shard::Shard(ShardContext& context, GatewayId shard_id)
    : context_(context),
      id_(shard_id),
      fence_(context.forwarder.get_fence(shard_id)),
      replicator_(context.forwarder.get_replicator(shard_id)),
      accounts_(context, shard_id),
      quarantine_(context.store) {
  update_forwarder();
}

void Shard::apply_record(const KeyValue& entry) {
  if (entry.revision > revision_) set_record(entry);
}

void Shard::set_record(const KeyValue& entry) {
  revision_ = entry.revision;
  if (!record_.ParseFromString(entry.value)) {
    spdlog::error("ignoring a malformed shard record: key={}", entry.key);
    record_.Clear();
  }
  update_forwarder();
}

void Shard::commit_record(const ledger::ShardRecord& record, std::vector<Transaction::Write> writes) {
  proposed_record_ = record;
  const std::string key = make_shard_key(id_);
  const std::string value = record.SerializeAsString();
  writes.push_back({key, value});
  context_.store.commit_transaction({{{key, revision_}}, std::move(writes)}, [this, key, value, revision = revision_](
                                                                                 const TransactionResult& result) {
    proposed_record_.reset();
    const KeyValue entry = result.is_applied ? KeyValue{key, value, result.revision} : result.current[0];
    if (entry.revision > revision_ || revision == revision_) set_record(entry);
  });
}

void Shard::set_role(Role role) {
  role_ = role;
  role_time_ = context_.now;
}

void Shard::reset_fence() {
  // A deposed holder needs the addresses to count packets, and the replica overwrites the rest.
  deposed_ ? context_.forwarder.close_shard(id_) : context_.forwarder.reset_shard(id_);
  is_fence_complete_ = false;
}

TimePoint Shard::poll() {
  last_grant_time_ = std::min(last_grant_time_, context_.now);
  if (std::exchange(followed_revision_, revision_) != revision_) follow_record();
  TimePoint deadline = is_held() ? poll_tenure() : no_deadline;
  if (role_ == Role::forwarding) deadline = poll_forwarding();
  if (role_ == Role::idle) deadline = poll_idle();
  update_forwarder();
  return deadline;
}

void Shard::follow_record() {
  record_time_ = context_.now;
  const bool is_own_tenure = tenure_ != Incarnation{} && Incarnation{record_.tenure()} == tenure_;
  if (is_own_tenure && role_ == Role::idle) start_tenure();
  if (deposed_ && deposed_->successor_tenure != Incarnation{record_.tenure()}) deposed_.reset();
  if (is_own_tenure || !is_held()) return;
  spdlog::warn("lost a shard: shard_id={} holder_id={}", to_underlying(id_), record_.holder_id());
  ++context_.counters[GatewayCounter::shards_lost];
  close_standby_link();
  close_holder_link();
  end_tenure();
  if (is_serving()) {
    deposed_ = {std::exchange(fence_tenure_, {}), Incarnation{record_.tenure()}, fence_.get_unattributed_count()};
    replicator_.export_read_counts(
        [this](const standby::DeposedCount& count) { deposed_->read_counts[count.bundle_id] = count.packet_count; });
    reset_fence();
  }
  set_role(Role::idle);
}

void Shard::update_forwarder() {
  context_.forwarder.set_lease_deadline(id_, context_.is_stopping ? distant_past : get_lease_deadline());
  const bool is_receiving = holder_link_ && holder_link_->is_handed_over();
  Forwarder::PacketHandler divert_packet;
  if ((!is_held() && !is_acquiring()) || is_receiving || context_.is_stopping) {
    divert_packet = [this](BundleId bundle_id, ByteView packet) { divert_core_packet(bundle_id, packet); };
  }
  context_.forwarder.divert_packets(id_, std::move(divert_packet));
}

void Shard::divert_core_packet(BundleId bundle_id, ByteView packet) {
  if (holder_link_ && holder_link_->is_handed_over()) return holder_link_->queue_core_packet(bundle_id, packet);
  if (role_ == Role::forwarding && standby_link_) return standby_link_->forward_packet(bundle_id, packet);
  if (deposed_) ++deposed_->read_counts[bundle_id];
  ++context_.counters[GatewayCounter::misrouted_packets];
}

void Shard::add_core_port_drops(uint64_t count) {
  if (is_serving()) {
    fence_.add_unattributed_count(count);
  } else if (role_ == Role::loading || is_acquiring()) {
    early_drop_count_ += count;
  } else if (role_ == Role::forwarding && standby_link_) {
    standby_link_->add_core_port_drops(count);
  } else if (deposed_) {
    deposed_->unattributed_count += count;
  }
}

bool Shard::handle_holder_data(StreamId stream_id, ByteView data) {
  if (!holder_link_ || holder_link_->is_closed() || holder_link_->get_stream_id() != stream_id) return false;
  holder_link_->handle_stream_data(data);
  update_forwarder();
  return true;
}

void Shard::handle_holder_closed(StreamId stream_id) {
  if (holder_link_ && holder_link_->get_stream_id() == stream_id) holder_link_->handle_stream_closed();
}

void Shard::handle_stream_closed(StreamId stream_id) {
  if (standby_link_ && standby_link_->get_stream_id() == stream_id) standby_link_.reset();
}

bool Shard::is_routed_here() const {
  return is_held() || (role_ == Role::forwarding &&
                       (get_holder_id() == get_self_id() || context_.now < record_time_ + announcement_overlap));
}

bool Shard::is_ready() const {
  const bool is_assigned = revision_ == 0 ? id_ == get_self_id() : get_holder_id() == get_self_id();
  return !is_assigned || is_serving() || role_ == Role::forwarding;
}

bool Shard::is_idle() const {
  const bool is_needed = holder_link_ && (holder_link_->is_handed_over() || get_standby_id() == get_self_id());
  return role_ == Role::idle && !proposed_record_ && !is_needed;
}

bool Shard::is_saved() const { return !is_serving() || accounts_.is_idle(replicator_) || !context_.store.has_quorum(); }

bool Shard::is_drained() const {
  if (is_idle()) return true;
  const bool has_candidate = standby_link_ && !standby_link_->get_grant().is_draining;
  const bool may_get_offer = context_.registered_ids.size() > 1 &&
                             context_.now - std::max(record_time_, context_.drain_start_time) < standby_search_timeout;
  return role_ == Role::serving && !holder_link_ && !has_candidate && !may_get_offer;
}

bool Shard::is_blocked_by_ledger() const {
  if (role_ == Role::serving) return has_working_standby() && !standby_link_->get_grant().has_quorum;
  if (role_ == Role::forwarding) return standby_link_ && !context_.store.has_quorum();
  return holder_link_ && get_standby_id() == get_self_id() && holder_link_->is_standby_required();
}

void Shard::add_status(management::GatewayStatus& status) const {
  if (!is_serving()) return;
  management::ShardStatus& shard = *status.add_shards();
  shard.set_shard_id(to_underlying(id_));
  shard.set_standby_id(record_.standby_id());
  shard.set_is_takeover_allowed(record_.is_takeover_allowed());
  shard.set_unattributed_packets(fence_.get_unattributed_count());
}

}  // namespace stackbond

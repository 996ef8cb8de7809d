// The part of Shard that acts as the holder.

#include <spdlog/spdlog.h>

#include "gateway/shard.h"

namespace stackbond {
namespace {

// Leaves 300 ms of the lease for the commit that removes the standby.
constexpr Duration standby_timeout = 200ms;
constexpr Duration standby_link_timeout = 1s;
// After a handover, the previous holder's last packets reach the core within this time.
constexpr Duration core_port_delay = 30ms;
// The longest waits of a handover: for the owners to suspend their trunks, and to resume them.
constexpr Duration suspension_timeout = 500ms;
constexpr Duration resumption_timeout = 500ms;
// How long the previous holder waits for its successor's commit while the ledger has a quorum.
constexpr Duration handover_timeout = 1500ms;
// A handover stalls the shard until the successor's commit. It therefore starts only this soon after a commit that has
// applied and that the successor has read.
constexpr Duration max_probe_age = 250ms;
// A holder that hears no server for this long gives the shard to a standby that does, or that alone reaches the ledger.
constexpr Duration isolation_timeout = 400ms;
// Gives the servers time to connect before a new holder counts as isolated.
constexpr Duration min_isolated_tenure = 1500ms;
// The shard returns to its home gateway after that has been the standby for this long.
constexpr Duration return_delay = 3s;
// Lets the announcement end on time.
constexpr Duration forwarding_poll_interval = 10ms;

}  // namespace

// The standby in a proposed record counts too, because that commit may have applied.
TimePoint Shard::get_lease_deadline() const {
  const bool has_standby = record_.standby_id() != 0 || (proposed_record_ && proposed_record_->standby_id() != 0);
  if (Incarnation{record_.tenure()} != tenure_) return distant_past;
  return has_standby && record_.is_takeover_allowed() ? lease_start_ + standby::lease_duration : no_deadline;
}

void Shard::handle_offer(StreamId stream_id, SecureStream& stream, const standby::Offer& offer) {
  const bool is_current = role_ == Role::serving && offer.tenure == tenure_;
  const bool is_home = offer.gateway_id == id_;
  const bool is_vacant = get_standby_id() == GatewayId{} && !proposed_record_;
  const bool can_replace = !standby_link_ || is_home || standby_link_->get_standby_id() == offer.gateway_id;
  if (is_current && (offer.gateway_id == get_standby_id() || (is_vacant && can_replace))) {
    close_standby_link();
    if (is_vacant) lease_start_ = distant_past;
    standby_link_.emplace(context_, stream_id, stream, offer.gateway_id, id_);
    return;
  }
  if (is_current && is_home && !proposed_record_) {
    ledger::ShardRecord record = record_;
    record.clear_standby_id();
    commit_record(record);
  }
  trunk::MessageWriter<standby::HolderRecords> writer;
  writer.append_record(standby::Refusal{}, stream);
  writer.flush(stream);
}

bool Shard::handle_standby_message(StreamId stream_id, ByteView message) {
  if (!standby_link_ || standby_link_->get_stream_id() != stream_id || !standby_link_->handle_message(message)) {
    return false;
  }
  lease_start_ = std::max(lease_start_, standby_link_->get_lease_start());
  return true;
}

TimePoint Shard::poll_tenure() {
  const TimePoint now = context_.now;
  if (role_ == Role::loading) {
    load_epochs();
    if (!has_epochs_) return no_deadline;
    if (holder_link_ && now < role_time_ + core_port_delay) return role_time_ + core_port_delay;
    spdlog::info("serving a shard: shard_id={} load_ms={:.0f}", to_underlying(id_), to_milliseconds(now - role_time_));
    set_role(Role::serving);
    context_.forwarder.open_shard(id_, now);
    if (early_drop_count_ > 0) fence_.add_unattributed_count(std::exchange(early_drop_count_, 0));
  }
  TimePoint deadline = std::min(release_queued_packets(), quarantine_.poll(now));
  if (role_ == Role::serving) {
    update_standby();
    deadline = std::min(deadline, accounts_.poll(replicator_, revision_, context_.is_stopping));
    if (prepare_handover()) {
      set_role(Role::suspending);
      context_.forwarder.suspend_shard(id_, now);
    }
  }
  if (role_ == Role::suspending && (context_.forwarder.is_suspended(id_) || now >= role_time_ + suspension_timeout))
    hand_over();
  return standby_link_ ? std::min(deadline, standby_link_->poll()) : deadline;
}

TimePoint Shard::release_queued_packets() {
  if (!holder_link_) return no_deadline;
  const TimePoint deadline = holder_link_->poll();
  if (context_.forwarder.has_unresumed_trunk(id_) && context_.now < role_time_ + resumption_timeout) {
    return std::min(deadline, role_time_ + resumption_timeout);
  }
  if (!holder_link_->release_packets()) return holder_link_->has_releasable_packet() ? context_.now + 1us : deadline;
  holder_link_.reset();
  return no_deadline;
}

// A stopping gateway has left packets uncounted, so it must not hand over its accounts as exact.
bool Shard::has_responsive_standby() const {
  return standby_link_ && !context_.is_stopping && context_.now - lease_start_ < standby_timeout;
}

bool Shard::has_working_standby() const { return has_responsive_standby() && !standby_link_->get_grant().is_draining; }

void Shard::update_standby() {
  if (standby_link_ && context_.now - std::max(lease_start_, standby_link_->get_start_time()) > standby_link_timeout) {
    close_standby_link();
  }
  if (proposed_record_) return;
  ledger::ShardRecord record = record_;
  if (get_standby_id() != GatewayId{}) {
    // A broken connection alone is no reason: the standby connects again within standby_timeout.
    const bool is_draining = standby_link_ && standby_link_->get_grant().is_draining;
    if (context_.now - lease_start_ < standby_timeout && !is_draining) return;
    // A holder that hears no server either has nothing to write, and may be the one that receives nothing. Its commit
    // could still apply, and would leave the shard without a standby to take it.
    if (!is_draining && context_.forwarder.get_last_trunk_message_time() < lease_start_ + standby_timeout / 2) return;
    record.clear_standby_id();
  } else if (standby_link_ && standby_link_->get_grant().is_draining) {
    return close_standby_link();
  } else {
    // Without a quorum the commit would wait, and the shard would depend on the lease meanwhile.
    if (!has_working_standby() || !standby_link_->get_grant().has_complete_replica || !context_.store.has_quorum())
      return;
    // A standby that has just been removed leaves the home gateway time for its offer.
    if (standby_link_->get_start_time() < record_time_ && id_ != get_self_id() &&
        context_.now - record_time_ < standby_timeout) {
      return;
    }
    record.set_standby_id(to_underlying(standby_link_->get_standby_id()));
  }
  spdlog::info("changing the standby: shard_id={} standby_id={}", to_underlying(id_), record.standby_id());
  commit_record(record);
}

bool Shard::is_isolated() const {
  const Duration silence =
      context_.now - std::max(context_.forwarder.get_last_trunk_message_time(), context_.stall_end_time);
  // The standby's report of a quorum may be as old as the holder's loss of it.
  const bool has_lost_ledger =
      context_.now - std::max(context_.last_quorum_time, context_.stall_end_time) > isolation_timeout;
  return silence > isolation_timeout && context_.now - role_time_ > min_isolated_tenure &&
         (standby_link_->get_grant().is_hearing_servers || has_lost_ledger);
}

bool Shard::prepare_handover() {
  if (holder_link_ || !has_responsive_standby() || standby_link_->get_standby_id() != get_standby_id() ||
      !standby_link_->get_grant().has_quorum || !standby_link_->get_grant().has_complete_replica) {
    return false;
  }
  // An isolated holder's commit may never finish. If it applies, the successor repeats its own. Even a draining
  // standby serves the shard better than an isolated holder.
  if (is_isolated()) return true;
  if (proposed_record_ || !has_working_standby()) return false;
  const bool is_return_due = get_standby_id() == id_ && context_.now - standby_link_->get_start_time() >= return_delay;
  if ((!context_.is_draining && !is_return_due) || !context_.store.has_quorum()) return false;
  if (context_.now - probe_time_ < max_probe_age) {
    return standby_link_->get_grant().record_revision >= static_cast<uint64_t>(revision_);
  }
  probe_time_ = context_.now;
  commit_record(record_);
  return false;
}

// Without a connection to the standby, the trunks close and this gateway acquires the shard again.
void Shard::hand_over() {
  spdlog::info("handing over a shard: shard_id={} standby_id={}", to_underlying(id_), record_.standby_id());
  if (standby_link_) standby_link_->hand_over();
  end_tenure();
  set_role(Role::forwarding);
}

TimePoint Shard::poll_forwarding() {
  if (standby_link_ && get_holder_id() == get_self_id()) standby_link_->restart_idle_timeout();
  const TimePoint deadline = standby_link_ ? standby_link_->poll() : no_deadline;
  const bool is_abandoned = get_holder_id() == get_self_id() &&
                            context_.now >= std::max(role_time_, context_.last_no_quorum_time) + handover_timeout;
  // The standby closes the connection once it has read ForwardingFinished.
  if (standby_link_ && !is_abandoned) return std::min(deadline, context_.now + forwarding_poll_interval);
  close_standby_link();
  set_role(Role::idle);
  return no_deadline;
}

void Shard::close_standby_link() {
  if (standby_link_) context_.acceptor.close_connection(standby_link_->get_stream_id());
}

void Shard::end_tenure() {
  tenure_ = {};
  epoch_reader_.reset();
  cancel_watch(account_watch_id_);
  cancel_watch(notice_watch_id_);
  context_.forwarder.close_shard(id_);
}

}  // namespace stackbond

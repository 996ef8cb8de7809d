#include "lab/simulator/modelled_store.h"

namespace stackbond::lab {
namespace {

// A request and a response each take between this and three times this.
constexpr Duration min_delay = 500us;
constexpr Duration request_timeout = 150ms;
constexpr Duration probe_interval = 150ms;
constexpr Duration quorum_timeout = 1s;
// A request or a response.
constexpr PacketTraits ledger_segment{TransportProtocol::tcp, ledger_client_port, ledger_client_port, 500};

}  // namespace

ModelledStore::ModelledStore(EventQueue& events, FabricModel& fabric, LedgerModel& ledger, FabricHost host,
                             VirtualThread& thread, uint64_t seed)
    : events_(events),
      fabric_(fabric),
      ledger_(ledger),
      host_(host),
      thread_(thread),
      random_(seed),
      member_(random_.draw_index(ledger.get_hosts().size())) {
  events_.schedule_after(random_.draw_duration(probe_interval), [this] { probe_quorum(); });
}

void ModelledStore::commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) {
  events_.run_exclusively([this, request = Request{std::move(transaction), std::move(handle_result),
                                                   reset_count_}]() mutable { send_request(std::move(request)); });
}

WatchId ModelledStore::start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) {
  const WatchId watch_id{++watch_count_};
  watches_[watch_id] = {std::move(prefix), std::move(handle_update)};
  events_.run_exclusively([this, watch_id] { observe_prefix(watch_id); });
  return watch_id;
}

void ModelledStore::observe_prefix(WatchId watch_id) {
  const auto position = watches_.find(watch_id);
  if (position == watches_.end()) return;
  Watch& watch = position->second;
  watch.observer_id = ledger_.add_observer(watch.prefix, [this, watch_id, &watch](const KeyValue& entry) {
    watch.changes.push_back(entry);
    queue_update(watch_id);
  });
  queue_update(watch_id);
}

void ModelledStore::cancel_watch(WatchId watch_id) {
  if (const auto node = watches_.extract(watch_id)) {
    events_.run_exclusively(
        [this, prefix = node.mapped().prefix, id = node.mapped().observer_id] { ledger_.remove_observer(prefix, id); });
  }
}

bool ModelledStore::has_quorum() const { return events_.get_time() < last_success_ + quorum_timeout; }

void ModelledStore::reset_client() {
  ++reset_count_;
  last_success_ = distant_past;
  while (!watches_.empty()) cancel_watch(watches_.begin()->first);
}

Duration ModelledStore::draw_delay() {
  return min_delay + random_.draw_duration(2 * min_delay + ledger_.degradation.max_delay);
}

Duration ModelledStore::get_zone_delay(size_t member) const {
  return fabric_.get_zone_delay(host_, ledger_.get_member_host(member));
}

bool ModelledStore::is_served() const {
  return fabric_.is_running(host_) &&
         fabric_.is_port_connected(host_, ledger_.get_member_host(member_), ledger_client_port) &&
         ledger_.can_commit(member_);
}

void ModelledStore::leave_member(size_t member) {
  if (member_ == member) member_ = (member + 1) % ledger_.get_hosts().size();
}

void ModelledStore::send_request(Request request) {
  if (!fabric_.is_running(host_) || fabric_.draw_loss(host_, ledger_.get_member_host(member_), ledger_segment)) {
    return retry_request(std::move(request), member_);
  }
  const Duration delay = draw_delay() + get_zone_delay(member_) + ledger_.get_consensus_delay(member_) +
                         (ledger_.can_commit(member_) ? ledger_.enqueue_transaction(request.transaction) : 0s);
  events_.schedule_after(delay, [this, member = member_, request = std::move(request)]() mutable {
    serve_request(std::move(request), member);
  });
}

void ModelledStore::serve_request(Request request, size_t member) {
  const FabricHost member_host = ledger_.get_member_host(member);
  if (!ledger_.can_commit(member)) {
    if (fabric_.get_host_state(member_host).is_paused) ledger_.apply_later(member, request.transaction);
    return retry_request(std::move(request), member);
  }
  TransactionResult result = ledger_.apply_transaction(request.transaction);
  if (request.reset_count != reset_count_) return;
  if (fabric_.draw_loss(member_host, host_, ledger_segment) ||
      random_.draw_uniform() < ledger_.degradation.lost_response_probability) {
    return retry_request(std::move(request), member);
  }
  last_success_ = events_.get_time();
  thread_.post_step(draw_delay() + get_zone_delay(member), StepKind::ledger_callback,
                    [handle_result = std::move(request.handle_result), result = std::move(result)](TimePoint) mutable {
                      handle_result(std::move(result));
                    });
}

void ModelledStore::retry_request(Request request, size_t member) {
  events_.schedule_after(request_timeout, [this, member, request = std::move(request)]() mutable {
    if (request.reset_count != reset_count_) return;
    leave_member(member);
    send_request(std::move(request));
  });
}

void ModelledStore::queue_update(WatchId watch_id) {
  if (std::exchange(watches_.at(watch_id).is_update_queued, true)) return;
  // A snapshot follows the creation of its watch.
  const Duration zone_delay = watches_.at(watch_id).needs_snapshot
                                  ? 4 * get_zone_delay(member_) + ledger_.get_consensus_delay(member_)
                                  : get_zone_delay(member_);
  events_.schedule_after(2 * draw_delay() + zone_delay, [this, watch_id] { send_update(watch_id); });
}

void ModelledStore::send_update(WatchId watch_id) {
  const auto entry = watches_.find(watch_id);
  if (entry == watches_.end()) return;
  if (!is_served() || fabric_.draw_loss(ledger_.get_member_host(member_), host_, ledger_segment))
    return blocked_watches_.push_back(watch_id);
  Watch& watch = entry->second;
  watch.is_update_queued = false;
  WatchUpdate update{.entries = std::exchange(watch.changes, {})};
  if (std::exchange(watch.needs_snapshot, false) ||
      random_.draw_uniform() < ledger_.degradation.watch_restart_probability) {
    update = {.is_snapshot = true, .entries = ledger_.read_prefix(watch.prefix)};
    last_success_ = events_.get_time();
  }
  thread_.post_step(min_delay, StepKind::ledger_callback,
                    [this, watch_id, update = std::move(update)](TimePoint) mutable {
                      const auto current = watches_.find(watch_id);
                      if (current == watches_.end()) return;
                      // The callback may cancel its own watch.
                      const auto handle_update = current->second.handle_update;
                      handle_update(std::move(update));
                    });
}

void ModelledStore::probe_quorum() {
  events_.schedule_after(probe_interval, [this] { probe_quorum(); });
  if (!thread_.is_started()) return;
  if (is_served()) {
    last_success_ = events_.get_time();
    for (const WatchId watch_id : std::exchange(blocked_watches_, {})) send_update(watch_id);
  } else {
    leave_member(member_);
  }
  if (std::exchange(had_quorum_, has_quorum()) != has_quorum()) {
    thread_.run_step(StepKind::ledger_callback, [](TimePoint) {});
  }
}

}  // namespace stackbond::lab

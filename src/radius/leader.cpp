#include "radius/leader.h"

#include "ledger/keys.h"
#include "provisioning/radius_records.h"
#include "radius/subscriber_update.h"

namespace stackbond::radius {
namespace {

constexpr size_t max_task_size = 250;
// Under load, each task then serves many subscribers.
constexpr Duration task_interval = 100ms;
// Waits that are shorter than this are normal.
constexpr Duration min_reported_wait_time = 60s;

ServerPool::Options make_pool_options(const GroupOptions& options, bool is_authorization) {
  return {is_authorization ? options.authorization_servers : options.accounting_servers, options.secret,
          options.requires_message_authenticator, /*may_copy_requests=*/is_authorization};
}

}  // namespace

template <typename Handler>
auto Leader::defer_to_poll(Handler handler) {
  return
      [this, handler](auto result) { events_.push_back([handler, result = std::move(result)] { handler(result); }); };
}

template <typename Work, typename Handler>
void Leader::start_task(TaskRunner& runner, TaskState& state, Work work, Handler handle_result) {
  state = {true, context_.time + task_interval};
  const auto callback = defer_to_poll([&state, handle_result](const auto& result) {
    state.is_running = false;
    handle_result(result);
  });
  runner.start_task([work = std::move(work), callback](LedgerClient& ledger) -> TaskRunner::Completion {
    return [callback, result = work(ledger)] { callback(result); };
  });
}

Leader::Leader(const GroupOptions& options, StoredState state, Environment environment)
    : options_(options),
      environment_(std::move(environment)),
      state_(std::move(state)),
      context_{{}, options},
      authorization_pool_(make_pool_options(options, true), environment_.authorization_transport, environment_.random,
                          environment_.status),
      accounting_pool_(make_pool_options(options, false), environment_.accounting_transport, environment_.random,
                       environment_.status),
      watch_id_(environment_.store.start_watch(
          std::string(bundle_prefix), defer_to_poll([this](const WatchUpdate& update) { handle_records(update); }))) {}

void Leader::handle_records(const WatchUpdate& update) {
  const bool is_initial = !std::exchange(has_records_, true);
  for (const KeyValue& entry : update.entries) {
    const BundleId id{parse_key_id(entry.key).value_or(0)};
    ledger::BundleRecord record;
    // The ledger keeps the record of a removed subscriber.
    if (entry.revision == 0 || !record.ParseFromString(entry.value)) continue;
    const auto [position, is_new] = indexes_by_name_.try_emplace(record.name(), entries_.size());
    const size_t index = indexes_by_id_[id] = position->second;
    if (is_new) entries_.push_back({{record.name(), context_}});
    if (!options_.authorization_servers.empty() && !record.is_removed() &&
        has_expired_coa(record, record.radius_state()))
      expired_coa_ids_.insert(id);
    entries_[index].session.handle_record(id, std::move(record),
                                          is_initial ? state_.authorizations[id] : Authorization(), is_initial);
    if (!is_initial) schedule_entry(index);
  }
  if (!is_initial) return;
  state_.authorizations.clear();
  if (const std::optional<StoredAccounts> accounts = std::exchange(state_.accounts, std::nullopt))
    return load_accounts(*accounts);
  schedule_all_entries();
}

void Leader::load_accounts(const StoredAccounts& accounts) {
  origin_entry_ = accounts.origin_entry;
  context_.has_accounts = true;
  context_.is_accounting_on = parse_ledger_record<AccountingOrigin>(origin_entry_).is_acknowledged();
  if (!context_.is_accounting_on) accounting_on_time_ = context_.time;
  for (const auto& [id, entry] : accounts.entries) {
    if (indexes_by_id_.contains(id)) entries_[indexes_by_id_.at(id)].session.load_account(id, entry);
  }
  schedule_all_entries();
}

void Leader::schedule_all_entries() {
  for (size_t index = 0; index < entries_.size(); ++index) schedule_entry(index);
}

void Leader::schedule_entry(size_t index) {
  Entry& entry = entries_[index];
  for (const auto& write : entry.session.start_writes()) {
    const auto handle_result = [this, index, write](const TransactionResult& result) {
      entries_[index].session.finish_write(write.first, check_fenced_write(write.second, state_.fence, result));
      schedule_entry(index);
    };
    environment_.store.commit_transaction(make_fenced_write(write.second, state_.fence), defer_to_poll(handle_result));
  }
  TimePoint deadline = no_deadline;
  for (size_t function = 0; function < queues_.size(); ++function) {
    const Demand demand = entry.session.get_demand(static_cast<Function>(function));
    if (demand.due_time <= context_.time) {
      queues_.at(function).push_key(index, demand.priority);
    } else {
      deadline = std::min(deadline, demand.due_time);
    }
  }
  entry.timer.set_deadline(index, deadline, timers_);
}

std::optional<size_t> Leader::pop_entry(Function function) {
  while (const std::optional<size_t> index = get_queue(function).pop_key(context_.time)) {
    if (entries_[*index].session.get_demand(function).due_time <= context_.time) return index;
  }
  return std::nullopt;
}

bool Leader::is_ready(const TaskState& state) const {
  return !state.is_running && state.next_start_time <= context_.time;
}

TimePoint Leader::poll(const ClockReading& clock) {
  static_cast<ClockReading&>(context_) = clock;
  for (const auto& handle_event : std::exchange(events_, {})) handle_event();
  if (!has_records_) return no_deadline;
  accounting_pool_.poll(clock.time);
  context_.is_accounting_stalled = context_.has_accounts ? accounting_pool_.is_silent() : has_origin_failed_;
  authorization_pool_.poll(clock.time);
  while (const auto timer = timers_.pop_expired(clock.time)) {
    if (entries_[timer->second].timer.handle_expiry(*timer, timers_, clock.time)) schedule_entry(timer->second);
  }
  start_access_requests();
  for (const std::string& name : context_.controls.take_requested_names()) {
    const size_t index = indexes_by_name_.at(name);
    entries_[index].session.request_control();
    schedule_entry(index);
  }
  if (report_time_ <= clock.time) report_problems();
  start_answer_task();
  start_origin_task();
  start_usage_task();
  start_accounting_on();
  start_records();
  start_repeats();
  return get_deadline();
}

TimePoint Leader::get_deadline() const {
  const TimePoint now = context_.time;
  const bool needs_origin = !context_.has_accounts && !options_.accounting_servers.empty();
  const bool has_backlog = needs_origin || !answers_.empty() || !expired_coa_ids_.empty() ||
                           !std::ranges::all_of(queues_, &RequestQueue<size_t>::is_empty);
  return std::min({has_backlog ? now + SendWindow::burst_interval : no_deadline, timers_.get_next_deadline(),
                   authorization_pool_.get_deadline(now), accounting_pool_.get_deadline(now), accounting_on_time_,
                   report_time_});
}

void Leader::start_access_requests() {
  while (answers_.size() < 2 * max_task_size && authorization_pool_.has_capacity(context_.time)) {
    const std::optional<size_t> index = pop_entry(Function::authorization);
    if (!index) return;
    const auto handle_result = [this, index = *index](const RequestResult& result) {
      if (auto answer = entries_[index].session.finish_access_request(result)) answers_.push_back(*std::move(answer));
      schedule_entry(index);
    };
    if (std::optional<Packet> request = entries_[*index].session.start_access_request()) {
      get_queue(Function::authorization).count_request(context_.time);
      authorization_pool_.start_request(*std::move(request), handle_result, context_.time);
    }
    schedule_entry(*index);
  }
}

// The end of a CoA waits for no RADIUS server.
void Leader::start_answer_task() {
  if (!is_ready(answer_task_) || (answers_.empty() && expired_coa_ids_.empty())) return;
  std::vector<Answer> answers;
  for (; !answers_.empty() && answers.size() < max_task_size; answers_.pop_front())
    answers.push_back(std::move(answers_.front()));
  std::vector<BundleId> coa_ids;
  while (!expired_coa_ids_.empty() && coa_ids.size() < max_task_size)
    coa_ids.push_back(expired_coa_ids_.extract(expired_coa_ids_.begin()).value());
  const auto write_changes = [&options = options_, fence = state_.fence, answers, coa_ids](LedgerClient& ledger) {
    std::map<BundleId, std::string> coa_errors = end_expired_coas(ledger, coa_ids);
    return std::pair(apply_answers(ledger, options, fence, answers), std::move(coa_errors));
  };
  start_task(environment_.answer_runner, answer_task_, write_changes, [this](const auto& results) {
    for (const auto& [id, result] : results.first) {
      entries_[indexes_by_id_.at(id)].session.finish_answer(result);
      schedule_entry(indexes_by_id_.at(id));
    }
    for (const auto& [id, error] : results.second) {
      failed_coa_ids_.insert(id);
      environment_.status.set_problem("CoA expiry", "cannot end a CoA: " + error);
    }
  });
}

void Leader::start_origin_task() {
  if (context_.has_accounts || options_.accounting_servers.empty() || !is_ready(usage_task_)) return;
  const auto create_origin = [fence = state_.fence, query_usage = environment_.query_usage, now = context_.wall_time](
                                 LedgerClient& ledger) { return begin_accounting(ledger, fence, query_usage, now); };
  start_task(environment_.usage_runner, usage_task_, create_origin,
             [this](const std::optional<StoredAccounts>& accounts) {
               if (accounts) return load_accounts(*accounts);
               has_origin_failed_ = true;
               usage_task_.next_start_time = context_.time + SubscriberAccount::retry_delay;
             });
}

void Leader::start_usage_task() {
  BundleRecords records;
  std::set<BundleId> periodic_ids;
  while (is_ready(usage_task_) && records.size() < max_task_size) {
    const std::optional<size_t> index = pop_entry(Function::usage);
    if (!index) break;
    get_queue(Function::usage).count_request(context_.time);
    entries_[*index].session.start_updates(records, periodic_ids);
    schedule_entry(*index);
  }
  if (records.empty()) return;
  const auto read_totals = [query_usage = environment_.query_usage, records, periodic_ids](LedgerClient& ledger) {
    return std::pair(records, query_usage(ledger, records, periodic_ids));
  };
  start_task(environment_.usage_runner, usage_task_, read_totals, [this](const auto& result) {
    const auto& [queried_records, totals] = result;
    for (const auto& [id, record] : queried_records) {
      entries_[indexes_by_id_.at(id)].session.finish_update(id, record, totals.contains(id) ? &totals.at(id) : nullptr);
      schedule_entry(indexes_by_id_.at(id));
    }
  });
}

// No Start precedes the write of the acknowledgement, because another leader would repeat the Accounting-On.
void Leader::start_accounting_on() {
  if (context_.time < accounting_on_time_) return;
  accounting_on_time_ = no_deadline;
  auto origin = parse_ledger_record<AccountingOrigin>(origin_entry_);
  origin.set_is_acknowledged(true);
  const KeyValue entry{origin_entry_.key, origin.SerializeAsString(), origin_entry_.revision};
  const auto handle_write = [this, entry](const TransactionResult& result) {
    check_fenced_write(entry, state_.fence, result);
    context_.is_accounting_on = true;
    for (Entry& other : entries_) other.session.handle_stop_response();
    schedule_all_entries();
  };
  const auto handle_result = [this, entry, handle_write](const RequestResult& result) {
    if (result.response) {
      environment_.store.commit_transaction(make_fenced_write(entry, state_.fence), defer_to_poll(handle_write));
    } else {
      accounting_on_time_ = context_.time + SubscriberAccount::retry_delay;
    }
  };
  accounting_pool_.start_request(make_accounting_on(options_, origin), handle_result, context_.time);
}

void Leader::start_records() {
  while (accounting_pool_.has_capacity(context_.time)) {
    const std::optional<size_t> index = pop_entry(Function::accounting);
    if (!index) return;
    const auto handle_result = [this, index = *index](const RequestResult& result) {
      entries_[index].session.finish_record(result);
      schedule_entry(index);
    };
    get_queue(Function::accounting).count_request(context_.time);
    SubscriberSession& session = entries_[*index].session;
    Packet record = session.start_record();
    accounting_pool_.start_request(std::move(record), handle_result, context_.time, session.may_use_backup());
  }
}

void Leader::start_repeats() {
  while (const std::optional<size_t> index = pop_entry(Function::repeated_stop)) {
    const auto handle_result = [this, index = *index](const RequestResult& result) {
      entries_[index].session.finish_repeat(result);
      schedule_entry(index);
    };
    get_queue(Function::repeated_stop).count_request(context_.time);
    auto [server_index, stop] = entries_[*index].session.start_repeat();
    accounting_pool_.start_direct_request(server_index, std::move(stop), handle_result, context_.time);
  }
}

void Leader::report_problems() {
  report_time_ = context_.time + status_interval / 2;
  if (failed_coa_ids_.empty()) environment_.status.set_problem("CoA expiry", "");
  expired_coa_ids_.merge(std::exchange(failed_coa_ids_, {}));
  size_t error_count = 0;
  size_t rejected_count = 0;
  size_t waiting_count = 0;
  WallTime waiting_time = context_.wall_time;
  for (const auto& [session, timer] : entries_) {
    error_count += session.has_answer_error() ? 1 : 0;
    rejected_count += session.find_rejection_time().value_or(no_deadline) < context_.time - min_reported_wait_time / 2;
    const WallTime start_time = session.find_waiting_time().value_or(context_.wall_time);
    waiting_count += start_time < context_.wall_time - min_reported_wait_time ? 1 : 0;
    waiting_time = std::min(waiting_time, start_time);
  }
  const auto report_count = [this](const char* subject, size_t count, const std::string& message) {
    environment_.status.set_problem(subject, count > 0 ? fmt::format("{} (subscribers: {})", message, count) : "");
  };
  report_count("answers", error_count, "RADIUS answers cannot be applied in full; see `stackbondctl radius errors`");
  report_count("rejections", rejected_count,
               "RADIUS rejections suspend nobody, because the server accepts no other account or acknowledges no Stop; "
               "check its database");
  report_count("sessions", waiting_count,
               "accounting sessions await their RADIUS answer, the oldest since " + format_wall_time(waiting_time));
}

}  // namespace stackbond::radius

#include "provisioning/provisioning.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "ledger/keys.h"
#include "ledger/shard_notice.h"
#include "provisioning/change_fence.h"
#include "provisioning/commit_window.h"
#include "provisioning/error_list.h"
#include "provisioning/import_lock.h"
#include "provisioning/profiles.h"
#include "provisioning/provisioning_keys.h"
#include "provisioning/record_editor.h"
#include "provisioning/subscriber_stamps.h"

// Each operation reads the current state and commits conditionally on it. After a conflict it reads again, unless its
// audit record shows that only the response to an earlier transmission was lost. It also writes the key of the name,
// which is the subscriber's fence; see change_fence.h.

namespace stackbond {
namespace {

// What the ledger holds for one name. The revisions are 0 if the name is unknown.
struct StoredSubscriber {
  Subscriber subscriber;
  Revision name_revision = 0;
  Revision bundle_revision = 0;
  // Of make_unknown_name_fence_key().
  Revision unknown_name_revision = 0;

  [[nodiscard]] Revision get_fence_revision() const {
    return name_revision != 0 ? name_revision : unknown_name_revision;
  }
  [[nodiscard]] bool is_active() const { return bundle_revision != 0 && !subscriber.record.is_removed(); }
};

uint32_t parse_identifier(const KeyValue& entry) {
  uint32_t id = 0;
  if (entry.revision != 0 && !absl::SimpleAtoi(entry.value, &id)) {
    throw std::runtime_error(fmt::format("ledger key {} holds no identifier", entry.key));
  }
  return id;
}

std::vector<StoredSubscriber> read_subscribers(LedgerClient& client, std::span<const KeyValue> name_entries) {
  std::vector<StoredSubscriber> subscribers;
  std::vector<std::string> bundle_keys;
  for (const KeyValue& entry : name_entries) {
    const BundleId id{parse_identifier(entry)};
    subscribers.push_back({.subscriber = {.id = id}, .name_revision = entry.revision});
    if (entry.revision != 0) bundle_keys.push_back(make_bundle_key(id));
  }
  const std::vector<KeyValue> bundle_entries = client.read_keys(bundle_keys);
  auto entry = bundle_entries.begin();
  for (StoredSubscriber& stored : subscribers) {
    if (stored.name_revision == 0) continue;
    stored.subscriber.record = parse_ledger_record<ledger::BundleRecord>(*entry);
    stored.bundle_revision = (entry++)->revision;
  }
  return subscribers;
}

StoredSubscriber read_subscriber(LedgerClient& client, const std::string& name) {
  validate_subscriber_name(name);
  return read_subscribers(client, client.read_keys({make_name_key(name)})).front();
}

bool has_same_key(const ledger::ApiRequest& request, const ledger::ApiRequest& earlier) {
  return earlier.key_hash() != 0 ? earlier.key_hash() == request.key_hash()
                                 : earlier.token_key_hash() == request.token_key_hash();
}

// `request_entries` begins with those of the request's list_keys(). Returns false if the request is dropped.
bool check_request(const RemoteRequest<Subscriber>& request, const StoredSubscriber& stored,
                   std::span<const KeyValue> request_entries) {
  RequestState state = request.parse_state(request_entries, stored.get_fence_revision());
  for (const ledger::ApiRequest& earlier : stored.subscriber.record.api_requests()) {
    if (request.identity && has_same_key(*request.identity, earlier))
      state.earlier_content_hash = earlier.content_hash();
  }
  return !request.check_state || request.check_state(stored.subscriber, state);
}

// Returns the first of `count` consecutive identifiers. An ambiguous commit skips a range, which is harmless.
uint32_t reserve_identifiers(LedgerClient& client, size_t count) {
  KeyValue entry = client.read_keys({std::string(last_id_key)}).front();
  while (true) {
    const uint32_t last_id = parse_identifier(entry);
    if (count > UINT32_MAX - last_id) throw std::runtime_error("the subscriber identifiers are exhausted");
    const Transaction transaction{{{entry.key, entry.revision}}, {{entry.key, std::to_string(last_id + count)}}};
    TransactionResult result = client.commit_transactions({transaction}).front();
    if (result.is_applied) return last_id + 1;
    entry = std::move(result.current.front());
  }
}

void add_write(Transaction& transaction, const std::string& key, Revision expected_revision, std::string value) {
  transaction.conditions.push_back({key, expected_revision});
  transaction.writes.push_back({key, std::move(value)});
}

void add_history(Transaction& transaction, const Subscriber& subscriber, const ledger::BundleRecord& previous,
                 ChangeStamp stamp, const std::string& remote_actor) {
  if (!remote_actor.empty()) stamp.actor = remote_actor;
  std::ranges::move(make_history_writes(subscriber.id, previous, subscriber.record, stamp),
                    std::back_inserter(transaction.writes));
}

// One change, over as many attempts as it takes.
struct Task {
  const SubscriberChange* change;
  Subscriber* result;
  size_t index = 0;
  // What the ledger held for the name at the start of the attempt. Only the name's revision if it is free.
  StoredSubscriber stored;
  BundleId reserved_id{};
  // The bindings whose keys the transaction creates.
  std::vector<std::string> new_bindings;
  // Set if `new_bindings` is not empty; see AddressAllocator::make_pool_condition().
  std::optional<Transaction::Condition> pool_condition;
  // Why the change conflicts with the ledger.
  std::string error;
  // Set if the change assigns a profile.
  std::optional<Transaction::Condition> profile_condition;
  // Set if check_state has refused `stored`.
  bool is_dropped = false;
  // The first attempt's unknown_name_revision.
  std::optional<Revision> first_unknown_name_revision;

  [[nodiscard]] bool is_addition() const { return stored.bundle_revision == 0; }
  // Its error fails no other task.
  [[nodiscard]] bool is_independent() const { return change->radius_state || change->remote_request; }
  // Removals of unknown names change nothing, so they fail at most one attempt of an addition, and no row of an import.
  [[nodiscard]] bool needs_unknown_name_condition() const {
    return stored.name_revision == 0 && !change->is_imported &&
           first_unknown_name_revision == stored.unknown_name_revision;
  }
  [[nodiscard]] bool needs_identifier() const { return is_addition() && reserved_id == BundleId{}; }
  [[nodiscard]] bool needs_route_lock() const { return std::ranges::any_of(new_bindings, is_routed_prefix); }
  [[nodiscard]] bool changes_record() const {
    return result->record.SerializeAsString() != stored.subscriber.record.SerializeAsString();
  }
  [[nodiscard]] bool may_invalidate_import() const {
    const ledger::BundleRecord& previous = stored.subscriber.record;
    return is_addition() || !new_bindings.empty() || result->record.public_key() != previous.public_key() ||
           result->record.next_public_key() != previous.next_public_key();
  }
  [[nodiscard]] RecordEditor make_editor() {
    return {*change, stored.subscriber.id, stored.subscriber.record, result->record, new_bindings};
  }
};

void validate_changes(const std::vector<SubscriberChange>& changes) {
  ErrorList errors;
  absl::flat_hash_map<std::string, const SubscriberChange*> changes_by_name;
  for (const SubscriberChange& change : changes) {
    errors.run_check(change.origin, [&] {
      validate_change(change);
      const auto [first, is_new] = changes_by_name.try_emplace(change.name, &change);
      if (is_new) return;
      const std::string& origin = first->second->origin;
      throw std::invalid_argument(
          fmt::format("subscriber {} is listed twice{}{}", change.name, origin.empty() ? "" : ", first at ", origin));
    });
  }
  errors.throw_if_any<std::invalid_argument>();
}

void read_stored_states(LedgerClient& client, std::vector<Task>& tasks) {
  std::vector<std::string> keys;
  // By key, its index in `keys`.
  absl::flat_hash_map<std::string, size_t> fence_indexes;
  // For each task, the indexes of its fence and of its request's first key.
  std::vector<std::pair<size_t, size_t>> key_indexes;
  for (const Task& task : tasks) {
    const auto [fence, is_new] = fence_indexes.try_emplace(make_unknown_name_fence_key(task.change->name), keys.size());
    if (is_new) keys.push_back(fence->first);
    key_indexes.emplace_back(fence->second, keys.size());
    if (task.change->remote_request)
      std::ranges::move(task.change->remote_request->list_keys(), std::back_inserter(keys));
  }
  for (const Task& task : tasks) keys.push_back(make_name_key(task.change->name));
  const std::vector<KeyValue> entries = client.read_keys(keys);
  auto task = tasks.begin();
  for (StoredSubscriber& stored : read_subscribers(client, std::span(entries).last(tasks.size()))) {
    const auto [fence_index, request_index] = key_indexes[task - tasks.begin()];
    stored.unknown_name_revision = entries[fence_index].revision;
    if (!task->first_unknown_name_revision) task->first_unknown_name_revision = stored.unknown_name_revision;
    // An earlier attempt was applied, and the subscriber has been removed since. Its identifier stays used.
    if (stored.subscriber.id == task->reserved_id) task->reserved_id = {};
    if (const auto& request = task->change->remote_request)
      task->is_dropped = !check_request(*request, stored, std::span(entries).subspan(request_index));
    StoredSubscriber free_name{.name_revision = stored.name_revision,
                               .unknown_name_revision = stored.unknown_name_revision};
    // A repeat of the removal must not remove the name's next subscriber.
    *free_name.subscriber.record.mutable_api_requests() = stored.subscriber.record.api_requests();
    (task++)->stored = std::move(stored.is_active() ? stored : free_name);
  }
}

// Call it after read_stored_states(), so that a condition on a bundle's key also covers the state that was read.
void drop_outdated_tasks(LedgerClient& client, std::vector<Task>& tasks, ChangeResult& result) {
  std::vector<Transaction> checks;
  for (const Task& task : tasks) {
    if (!task.change->additions.conditions.empty()) checks.push_back({task.change->additions.conditions});
  }
  const std::vector<TransactionResult> results = client.commit_transactions(checks);
  auto check = results.begin();
  std::erase_if(tasks, [&](const Task& task) {
    if ((task.change->additions.conditions.empty() || (check++)->is_applied) && !task.is_dropped) return false;
    result.outdated_indexes.push_back(task.index);
    return true;
  });
}

std::vector<IpPrefix> list_new_prefixes(const std::vector<Task>& tasks) {
  std::vector<IpPrefix> prefixes;
  for (const Task& task : tasks) {
    for (const IpPrefix& prefix : task.change->routed_prefixes.value_or(std::vector<IpPrefix>())) {
      if (std::ranges::count(task.stored.subscriber.record.routed_prefixes(), prefix.to_string()) == 0)
        prefixes.push_back(prefix);
    }
  }
  return prefixes;
}

// Stores the intended record or an error in each task. Writes nothing.
// Returns the allocator, unless no change needs one.
std::optional<AddressAllocator> plan_records(LedgerClient& client, std::vector<Task>& tasks) {
  // Each further change may cost one small read.
  constexpr int max_incremental_count = 256;
  std::optional<AddressAllocator> allocator;
  const auto binding_task_count = std::ranges::count_if(tasks, [](const Task& task) {
    const auto& state = task.change->radius_state;
    const bool has_coa = state && (state->has_coa() || task.stored.subscriber.record.radius_state().has_coa());
    return task.change->ipv4_address || task.change->routed_prefixes || task.change->pool || has_coa ||
           task.stored.subscriber.record.ipv4_address() == 0;
  });
  if (binding_task_count > 0) allocator.emplace(client);
  if (binding_task_count > max_incremental_count) allocator->load_all_bindings();
  if (allocator) {
    allocator->load_overlapping_routes(list_new_prefixes(tasks));
    allocator->load_next_candidates(std::ranges::count_if(tasks, [](const Task& task) {
      return task.is_addition() && !task.change->ipv4_address && !task.change->pool;
    }));
  }
  std::optional<ProfileAssigner> profiles;
  if (std::ranges::any_of(tasks, [](const Task& task) { return !task.change->profile.value_or("").empty(); }))
    profiles.emplace(client);
  const auto run_step = [](Task& task, const auto& step) {
    try {
      if (task.error.empty()) step();
    } catch (const LedgerTimeout&) {
      throw;
    } catch (const std::exception& error) {
      task.error = error.what();
      task.new_bindings.clear();
    }
  };
  for (Task& task : tasks) {
    *task.result = task.stored.subscriber;
    if (task.is_addition()) {
      task.result->record.set_down_rate_kbps(client.default_rates.down_rate_kbps);
      task.result->record.set_up_rate_kbps(client.default_rates.up_rate_kbps);
    }
    task.new_bindings.clear();
    task.error.clear();
    run_step(task, [&] {
      task.make_editor().apply_settings();
      if (profiles)
        task.profile_condition = profiles->make_condition(task.stored.subscriber.record, task.result->record);
      if (allocator) task.make_editor().apply_fixed_address(*allocator);
    });
  }
  // Only now is it known which addresses are left.
  for (Task& task : tasks) {
    if (allocator) run_step(task, [&] { task.make_editor().apply_other_bindings(*allocator); });
    task.pool_condition = task.new_bindings.empty() ? std::nullopt : std::optional(allocator->make_pool_condition());
  }
  return allocator;
}

// A subscriber is read before the bindings, so an error can be a conflict with a newer state of that subscriber.
// Returns false if there is such an error. Throws the others, except for those of independent tasks.
bool confirm_errors(LedgerClient& client, const std::vector<Task>& tasks) {
  std::vector<std::string> keys;
  for (const Task& task : tasks) {
    if (!task.error.empty()) keys.push_back(make_name_key(task.change->name));
  }
  if (keys.empty()) return true;
  const std::vector<KeyValue> entries = client.read_keys(keys);
  auto entry = entries.begin();
  bool is_current = true;
  ErrorList errors;
  for (const Task& task : tasks) {
    if (task.error.empty()) continue;
    if ((entry++)->revision != task.stored.name_revision) {
      is_current = false;
    } else if (!task.is_independent()) {
      errors.add_error(task.change->origin, task.error);
    }
  }
  errors.throw_if_any<std::runtime_error>();
  return is_current;
}

void assign_identifiers(LedgerClient& client, std::vector<Task>& tasks) {
  const size_t count = std::ranges::count_if(tasks, &Task::needs_identifier);
  uint32_t next_id = count > 0 ? reserve_identifiers(client, count) : 0;
  for (Task& task : tasks) {
    if (task.needs_identifier()) task.reserved_id = BundleId{next_id++};
    if (task.is_addition()) task.result->id = task.reserved_id;
  }
}

// Returns nothing if the ledger already holds the result of a task of RADIUS.
std::optional<Transaction> make_transaction(const Task& task, const Transaction::Condition& route_lock,
                                            const ImportLock& import_lock, const ChangeStamp& stamp) {
  Transaction transaction = task.change->additions;
  std::string value = task.result->record.SerializeAsString();
  const bool changes_record = value != task.stored.subscriber.record.SerializeAsString();
  if (!changes_record && task.change->radius_state)
    return transaction.writes.empty() ? std::nullopt : std::optional(std::move(transaction));
  const std::string id_text = std::to_string(to_underlying(task.result->id));
  const std::string& name = task.change->name;
  if (task.is_addition()) add_write(transaction, make_name_key(name), task.stored.name_revision, id_text);
  for (const std::string& binding : task.new_bindings) add_write(transaction, make_binding_key(binding), 0, id_text);
  if (changes_record)
    add_write(transaction, make_bundle_key(task.result->id), task.stored.bundle_revision, std::move(value));
  if (!task.is_addition()) add_write(transaction, make_name_key(name), task.stored.name_revision, id_text);
  if (task.needs_unknown_name_condition())
    transaction.conditions.push_back({make_unknown_name_fence_key(name), task.stored.unknown_name_revision});
  if (task.change->remote_request) task.change->remote_request->extend_transaction(stamp.time, transaction);
  if (!changes_record) return transaction;
  transaction.writes.push_back(make_notice(task.result->id, task.result->record));
  add_history(transaction, *task.result, task.stored.subscriber.record, stamp,
              task.change->remote_request ? task.change->remote_request->actor : "");
  if (task.pool_condition) transaction.conditions.push_back(*task.pool_condition);
  if (task.profile_condition) transaction.conditions.push_back(*task.profile_condition);
  if (task.needs_route_lock()) transaction.conditions.push_back(route_lock);
  if (!import_lock.is_held() && task.may_invalidate_import())
    transaction.conditions.push_back(ImportLock::make_free_condition());
  return transaction;
}

// Appends the tasks that need another attempt to `remaining`.
void commit_chunk(LedgerClient& client, std::span<Task> tasks, const Transaction::Condition& route_lock,
                  ImportLock& import_lock, ChangeResult& result, std::vector<Task>& remaining) {
  import_lock.renew_lock();
  if (std::ranges::any_of(tasks, &Task::changes_record)) {
    const ledger::Stamp setting_stamp = read_next_stamp(client);
    for (Task& task : tasks) {
      stamp_changes(task.stored.subscriber.record, task.result->record, setting_stamp);
      // RADIUS's first answer ends a suspension that has the stamp of the name, as that of an import does.
      if (task.is_addition() && task.change->is_replacement && task.result->record.is_suspended())
        stamp_completion(task.result->record, Setting::suspension, Setting::suspension);
    }
  }
  const ChangeStamp stamp = client.create_stamp();
  std::vector<Transaction> transactions;
  std::vector<Task*> attempted;
  for (Task& task : tasks) {
    if (std::optional<Transaction> transaction = make_transaction(task, route_lock, import_lock, stamp)) {
      transactions.push_back(std::move(*transaction));
      attempted.push_back(&task);
    }
  }
  const std::vector<TransactionResult> results = commit_in_window(client, std::move(transactions), stamp.time);
  for (size_t index = 0; index < results.size(); ++index) {
    Task& task = *attempted[index];
    if (!results[index].is_applied) {
      remaining.push_back(std::move(task));
    } else if (task.changes_record() || !task.change->additions.writes.empty()) {
      ++(task.is_addition() ? result.added_count : result.changed_count);
    }
  }
}

// Returns the tasks that need another attempt.
std::vector<Task> commit_tasks(LedgerClient& client, std::span<Task> tasks, const Transaction::Condition& route_lock,
                               ImportLock& import_lock, ChangeResult& result) {
  // A chunk has one time in the history, so it must commit within a fraction of a second.
  constexpr size_t max_chunk_size = 2048;
  std::vector<Task> remaining;
  for (size_t index = 0; index < tasks.size(); index += max_chunk_size)
    commit_chunk(client, tasks.subspan(index, std::min(max_chunk_size, tasks.size() - index)), route_lock, import_lock,
                 result, remaining);
  return remaining;
}

// A row whose subscriber has been removed since an earlier attempt counts as applied before the removal.
void drop_removed_rows(std::vector<Task>& tasks) {
  std::erase_if(tasks, [](const Task& task) {
    const bool has_existed = task.result->id != BundleId{} && task.result->id != task.reserved_id;
    if (!task.change->is_imported || !task.is_addition() || !has_existed) return false;
    // The planned record was not committed.
    task.result->record.Clear();
    task.result->record.set_is_removed(true);
    return true;
  });
}

bool needs_import_lock(const std::vector<Task>& tasks) {
  return tasks.size() > 1 && tasks.front().change->is_imported && std::ranges::any_of(tasks, &Task::changes_record);
}

void run_tasks(LedgerClient& client, std::vector<Task> tasks, ImportLock& import_lock, ChangeResult& result) {
  for (int attempt_count = 0; !tasks.empty();) {
    if (!import_lock.is_held() && attempt_count > 0 && std::ranges::any_of(tasks, &Task::may_invalidate_import))
      ImportLock::wait_until_free(client);
    read_stored_states(client, tasks);
    import_lock.renew_lock();
    if (attempt_count > 0) drop_removed_rows(tasks);
    drop_outdated_tasks(client, tasks, result);
    std::optional<AddressAllocator> allocator = plan_records(client, tasks);
    if (!confirm_errors(client, tasks)) continue;
    if (!import_lock.is_held() && needs_import_lock(tasks)) {
      import_lock.acquire_lock();
      continue;
    }
    if (allocator) close_abandoned_windows(client);
    Transaction::Condition route_lock;
    if (std::ranges::any_of(tasks, &Task::needs_route_lock)) {
      import_lock.renew_lock();
      route_lock = take_route_lock(client, attempt_count);
      allocator.emplace(plan_records(client, tasks).value());
      if (!confirm_errors(client, tasks)) {
        release_route_lock(client, route_lock, attempt_count++);
        continue;
      }
    }
    for (const Task& task : tasks) {
      if (!task.error.empty()) result.errors[task.index] = task.error;
    }
    std::erase_if(tasks, [](const Task& task) { return !task.error.empty(); });
    assign_identifiers(client, tasks);
    const bool has_bindings = std::ranges::any_of(tasks, [](const Task& task) { return !task.new_bindings.empty(); });
    tasks = commit_tasks(client, tasks, route_lock, import_lock, result);
    release_route_lock(client, route_lock, attempt_count++);
    // After a conflict, the next attempt examines the same addresses again.
    if (has_bindings && tasks.empty()) allocator->store_cursors();
  }
}

// Removes `subscriber`, unless that has been done. `name_entry` may already have its successor. Returns false after a
// conflict.
bool commit_removal(LedgerClient& client, const KeyValue& name_entry, Revision bundle_revision,
                    const RemoteRequest<Subscriber>& request, Subscriber& subscriber) {
  ledger::BundleRecord& record = subscriber.record;
  const ledger::BundleRecord previous = record;
  Transaction transaction;
  if (mark_removed(record) || request.identity) {
    append_api_request(request, record);
    stamp_changes(previous, record, read_next_stamp(client));
    add_write(transaction, make_bundle_key(subscriber.id), bundle_revision, record.SerializeAsString());
    transaction.writes.push_back(make_notice(subscriber.id, record));
  }
  add_write(transaction, name_entry.key, name_entry.revision, name_entry.value);
  const ChangeStamp stamp = client.create_stamp();
  add_history(transaction, subscriber, previous, stamp, request.actor);
  request.extend_transaction(stamp.time, transaction);
  return commit_in_window(client, {transaction}, stamp.time).front().is_applied;
}

// A server that has got a new id leaves an evicted record with its name, before or after its own.
KeyValue find_evicted_server(LedgerClient& client, const std::string& name) {
  bool is_member = false;
  for (const KeyValue& entry : client.read_prefix(std::string(member_prefix))) {
    const auto member = parse_ledger_record<ledger::MemberRecord>(entry);
    if (member.name() != name) continue;
    if (member.is_evicted()) return entry;
    is_member = true;
  }
  if (is_member) throw std::runtime_error(fmt::format("server {} is a member: stop it first", name));
  throw std::runtime_error(fmt::format("no server is named {}", absl::CHexEscape(name)));
}

}  // namespace

ChangeResult apply_changes(LedgerClient& client, const std::vector<SubscriberChange>& changes) {
  validate_changes(changes);
  ChangeResult result{std::vector<Subscriber>(changes.size())};
  std::vector<Task> tasks;
  tasks.reserve(changes.size());
  for (const SubscriberChange& change : changes)
    tasks.push_back({&change, &result.subscribers[tasks.size()], tasks.size()});
  ImportLock import_lock(client);
  try {
    run_tasks(client, std::move(tasks), import_lock, result);
  } catch (const LedgerTimeout&) {
    throw;
  } catch (const std::exception&) {
    import_lock.release_lock();
    throw;
  }
  import_lock.release_lock();
  return result;
}

std::optional<Subscriber> find_subscriber(LedgerClient& client, const std::string& name) {
  StoredSubscriber stored = read_subscriber(client, name);
  return stored.bundle_revision != 0 ? std::optional(std::move(stored.subscriber)) : std::nullopt;
}

Subscriber get_subscriber(LedgerClient& client, const std::string& name) {
  std::optional<Subscriber> subscriber = find_subscriber(client, name);
  if (!subscriber) throw std::runtime_error(fmt::format("no subscriber is named {}", name));
  return *std::move(subscriber);
}

std::vector<Subscriber> list_subscribers(LedgerClient& client, const SubscriberPage& page) {
  std::vector<Subscriber> subscribers;
  const auto add_subscriber = [&](BundleId id, ledger::BundleRecord record) {
    const bool is_match = (page.includes_removed || !record.is_removed()) &&
                          (!page.profile || *page.profile == record.profile()) && has_labels(record, page.labels);
    if (is_match && subscribers.size() < page.max_count) subscribers.push_back({id, std::move(record)});
  };
  // Identifiers are consecutive, except for a large gap after a restore, so a small page is read by them.
  constexpr size_t max_incremental_count = 10'000;
  constexpr size_t keys_per_step = 256;
  uint32_t previous_id = to_underlying(page.previous_id);
  const uint32_t last_id = parse_identifier(client.read_keys({std::string(last_id_key)}).front());
  for (bool is_dense = page.max_count <= max_incremental_count && !page.profile && page.labels.empty(); is_dense;) {
    if (previous_id >= last_id || subscribers.size() == page.max_count) return subscribers;
    std::vector<std::string> keys;
    while (previous_id < last_id && keys.size() < keys_per_step)
      keys.push_back(make_bundle_key(BundleId{++previous_id}));
    is_dense = false;
    for (const KeyValue& entry : client.read_keys(keys)) {
      if (entry.revision == 0) continue;
      is_dense = true;
      add_subscriber(BundleId{parse_key_id(entry.key).value()}, parse_ledger_record<ledger::BundleRecord>(entry));
    }
  }
  for (auto& [id, record] : client.list_bundles()) {
    if (to_underlying(id) > previous_id) add_subscriber(id, std::move(record));
  }
  return subscribers;
}

Subscriber remove_subscriber(LedgerClient& client, const std::string& name, const RemoteRequest<Subscriber>& request) {
  validate_subscriber_name(name);
  std::vector<std::string> keys = request.list_keys();
  keys.insert(keys.end(), {make_unknown_name_fence_key(name), make_name_key(name)});
  // The name's entry when an attempt first found an active subscriber. No later attempt removes its successor.
  std::optional<KeyValue> target_entry;
  while (true) {
    const std::vector<KeyValue> entries = client.read_keys(keys);
    const KeyValue& name_entry = entries.back();
    const KeyValue& fence = entries[entries.size() - 2];
    StoredSubscriber stored = read_subscribers(client, std::array{target_entry.value_or(name_entry)}).front();
    stored.name_revision = name_entry.revision;
    stored.unknown_name_revision = fence.revision;
    const bool is_accepted = check_request(request, stored, entries);
    if (stored.bundle_revision == 0) {
      const Transaction transaction{{{name_entry.key, name_entry.revision}}, {{fence.key, ""}}};
      if (!client.commit_transactions({transaction}).front().is_applied) continue;
      if (is_accepted) throw std::runtime_error(fmt::format("no subscriber is named {}", name));
    }
    if (stored.is_active() && !target_entry) target_entry = name_entry;
    if (!is_accepted || commit_removal(client, name_entry, stored.bundle_revision, request, stored.subscriber))
      return std::move(stored.subscriber);
  }
}

void remove_server(LedgerClient& client, const std::string& name) {
  while (true) {
    ChangeFence fence(client, maintenance_subject);
    const KeyValue entry = find_evicted_server(client, name);
    const std::string drain_key = make_drain_key(ServerId(parse_key_id(entry.key).value_or(0)));
    Transaction deletion = make_replacement(entry, std::nullopt);
    deletion.writes.insert(deletion.writes.end(),
                           {make_tombstone(entry), {drain_key, std::nullopt}, make_tombstone({drain_key})});
    if (fence.commit_change(deletion)) return;
  }
}

}  // namespace stackbond

#include "ctl/provisioning.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>

#include "ctl/provisioning_keys.h"
#include "ledger/keys.h"

// Each operation reads the current state and commits conditionally on it. After a conflict or an ambiguous result it
// reads again, and then finds either its own write or the state to build on.

namespace stackbond {
namespace {

constexpr size_t max_name_size = 64;

// What the ledger holds for one name. The revisions are 0 if the name is unknown.
struct StoredSubscriber {
  Subscriber subscriber;
  Revision name_revision = 0;
  Revision bundle_revision = 0;

  [[nodiscard]] bool is_active() const { return bundle_revision != 0 && !subscriber.record.is_removed(); }
};

uint32_t parse_identifier(const KeyValue& entry) {
  uint32_t id = 0;
  if (entry.revision != 0 && !absl::SimpleAtoi(entry.value, &id)) {
    throw std::runtime_error(fmt::format("ledger key {} holds no identifier", entry.key));
  }
  return id;
}

std::vector<StoredSubscriber> read_subscribers(LedgerClient& client, const std::vector<std::string>& name_keys) {
  std::vector<StoredSubscriber> subscribers;
  std::vector<std::string> bundle_keys;
  for (const KeyValue& entry : client.read_keys(name_keys)) {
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
  return read_subscribers(client, {make_name_key(name)}).front();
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

// The addition of one subscriber, over as many attempts as it takes.
class Addition {
 public:
  Addition(const NewSubscriber& request, Subscriber& result) : request_(&request), result_(&result) {}

  [[nodiscard]] const std::string& get_name() const { return request_->name; }
  [[nodiscard]] bool needs_identifier() const { return !stored_.is_active() && reserved_id_ == BundleId{}; }
  void set_identifier(BundleId id) { reserved_id_ = id; }

  void set_stored_state(StoredSubscriber stored) {
    stored_ = std::move(stored);
    // An earlier attempt was applied, and the subscriber has been removed since. Its identifier stays used.
    if (stored_.subscriber.id == reserved_id_) reserved_id_ = {};
    if (stored_.is_active() && stored_.subscriber.record.public_key() != to_byte_string(request_->public_key)) {
      throw std::runtime_error(fmt::format("subscriber {} exists with another public key", get_name()));
    }
  }

  // Stores the intended state in the result. Returns nothing if the ledger already holds it.
  std::optional<Transaction> plan_transaction(AddressAllocator& allocator) {
    Transaction transaction;
    *result_ = stored_.is_active() ? stored_.subscriber : make_subscriber();
    ledger::BundleRecord& record = result_->record;
    const std::string id_text = std::to_string(to_underlying(result_->id));
    if (!stored_.is_active()) add_write(transaction, make_name_key(get_name()), stored_.name_revision, id_text);
    if (const auto binding = record.ipv4_address() == 0 ? allocator.allocate_address() : std::nullopt) {
      record.set_ipv4_address(binding->addresses.ipv4_address);
      record.set_ipv6_prefix(binding->addresses.ipv6_prefix);
      record.set_gateway_id(to_underlying(binding->gateway_id));
      add_write(transaction, make_address_key(record.ipv4_address()), 0, id_text);
    }
    if (transaction.writes.empty()) return std::nullopt;
    add_write(transaction, make_bundle_key(result_->id), stored_.is_active() ? stored_.bundle_revision : 0,
              record.SerializeAsString());
    return transaction;
  }

 private:
  [[nodiscard]] Subscriber make_subscriber() const {
    Subscriber subscriber{.id = reserved_id_};
    subscriber.record.set_name(get_name());
    subscriber.record.set_public_key(to_byte_string(request_->public_key));
    return subscriber;
  }

  const NewSubscriber* request_;
  Subscriber* result_;
  StoredSubscriber stored_;
  BundleId reserved_id_{};
};

void prepare_additions(LedgerClient& client, std::vector<Addition>& additions) {
  std::vector<std::string> name_keys;
  name_keys.reserve(additions.size());
  for (const Addition& addition : additions) name_keys.push_back(make_name_key(addition.get_name()));
  auto next_addition = additions.begin();
  for (StoredSubscriber& stored : read_subscribers(client, name_keys))
    (next_addition++)->set_stored_state(std::move(stored));

  const size_t count = std::ranges::count_if(additions, &Addition::needs_identifier);
  uint32_t next_id = count > 0 ? reserve_identifiers(client, count) : 0;
  for (Addition& addition : additions) {
    if (addition.needs_identifier()) addition.set_identifier(BundleId{next_id++});
  }
}

// Returns the additions that need another attempt.
std::vector<Addition> commit_additions(LedgerClient& client, std::vector<Addition>& additions) {
  AddressAllocator allocator(client);
  std::vector<Transaction> transactions;
  std::vector<const Addition*> attempted;
  for (Addition& addition : additions) {
    if (std::optional<Transaction> transaction = addition.plan_transaction(allocator)) {
      transactions.push_back(std::move(*transaction));
      attempted.push_back(&addition);
    }
  }
  const std::vector<TransactionResult> results = client.commit_transactions(transactions);
  std::vector<Addition> remaining;
  for (size_t index = 0; index < results.size(); ++index) {
    if (!results[index].is_applied) remaining.push_back(*attempted[index]);
  }
  return remaining;
}

}  // namespace

void validate_subscriber_name(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("-_.:@").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= max_name_size && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return;
  }
  throw std::invalid_argument(fmt::format(
      R"(invalid subscriber name "{}": expected 1 to {} letters, digits and "-_.:@", beginning with a letter or a digit)",
      absl::CHexEscape(name), max_name_size));
}

std::vector<Subscriber> add_subscribers(LedgerClient& client, const std::vector<NewSubscriber>& subscribers) {
  std::vector<Subscriber> results(subscribers.size());
  std::vector<Addition> additions;
  absl::flat_hash_set<std::string> names;
  for (const NewSubscriber& subscriber : subscribers) {
    validate_subscriber_name(subscriber.name);
    if (!names.insert(subscriber.name).second) {
      throw std::invalid_argument(fmt::format("subscriber {} is listed twice", subscriber.name));
    }
    additions.emplace_back(subscriber, results[additions.size()]);
  }
  while (!additions.empty()) {
    prepare_additions(client, additions);
    additions = commit_additions(client, additions);
  }
  return results;
}

std::optional<Subscriber> find_subscriber(LedgerClient& client, const std::string& name) {
  StoredSubscriber stored = read_subscriber(client, name);
  return stored.bundle_revision != 0 ? std::optional(std::move(stored.subscriber)) : std::nullopt;
}

Subscriber remove_subscriber(LedgerClient& client, const std::string& name) {
  auto [subscriber, name_revision, revision] = read_subscriber(client, name);
  if (revision == 0) throw std::runtime_error(fmt::format("no subscriber is named {}", name));
  ledger::BundleRecord& record = subscriber.record;
  while (!record.is_removed()) {
    record.set_is_removed(true);
    record.set_epoch(record.epoch() + 1);
    record.clear_owner_id();
    Transaction transaction;
    add_write(transaction, make_bundle_key(subscriber.id), revision, record.SerializeAsString());
    const TransactionResult result = client.commit_transactions({transaction}).front();
    if (result.is_applied) break;
    record = parse_ledger_record<ledger::BundleRecord>(result.current.front());
    revision = result.current.front().revision;
  }
  return subscriber;
}

void remove_server(LedgerClient& client, const std::string& name) {
  for (const KeyValue& entry : client.read_prefix(std::string(member_prefix))) {
    const auto member = parse_ledger_record<ledger::MemberRecord>(entry);
    if (member.name() != name) continue;
    if (member.is_evicted()) {
      const Transaction deletion{
          {{entry.key, entry.revision}},
          {{entry.key, std::nullopt}, {make_drain_key(ServerId(parse_key_id(entry.key).value_or(0))), std::nullopt}}};
      const TransactionResult result = client.commit_transactions({deletion}).front();
      if (result.is_applied || result.current.front().revision == 0) return;
    }
    throw std::runtime_error(fmt::format("server {} is a member: stop it first", name));
  }
  throw std::runtime_error(fmt::format("no server is named {}", absl::CHexEscape(name)));
}

}  // namespace stackbond

// Random requests and commands, with delays, timeouts, lost responses, retries and revoked tokens. The reference model
// has the values that each resource may hold: that of its last confirmed change, and those of unconfirmed later ones.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "api/conditional_write.h"
#include "base/random.h"
#include "ctl/maintenance.h"
#include "ledger/keys.h"
#include "provisioning/profiles.h"
#include "tests/support/memory_store.h"

namespace stackbond::ctl {
namespace {

enum class Resource : uint8_t { subscriber, profile, drain, pool, token };
constexpr size_t resource_count = 5;

enum class Fault : uint8_t { none, timeout, lost_response, closed_connection, partition, revocation };

struct Operation {
  Resource resource;
  // 0 removes the resource.
  uint32_t value = 0;
  bool uses_api = false;
  std::string idempotency_key;
};

// One process's connection to the ledger. It holds the transactions until the test delivers them.
class HeldConnection final : public Store {
 public:
  explicit HeldConnection(MemoryStore& ledger) : ledger_(ledger) {}

  void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override {
    pending.emplace_back(std::move(transaction), std::move(handle_result));
  }
  WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override {
    return ledger_.start_watch(std::move(prefix), std::move(handle_update));
  }
  void cancel_watch(WatchId watch_id) override { ledger_.cancel_watch(watch_id); }
  [[nodiscard]] bool has_quorum() const override { return true; }

  void deliver_pending() {
    for (const auto& [transaction, handle_result] : std::exchange(pending, {}))
      handle_result(ledger_.apply_transaction(transaction));
    ledger_.run_callbacks();
  }

  std::vector<std::pair<Transaction, std::function<void(TransactionResult)>>> pending;

 private:
  MemoryStore& ledger_;
};

// NOLINTBEGIN(misc-no-recursion): only an operation with a fault runs others, which have none.
class RequestModel {
 public:
  explicit RequestModel(uint64_t seed) : random_(seed) {
    client_.create_stamp = [this] { return create_stamp(); };
    add_pool(client_, {pool_prefix_, {}, GatewayId{1}});
    replace_api_token();
    for (std::set<uint32_t>& values : allowed_values_) values = {0};
  }

  void run_step() {
    const Operation operation = draw_operation(static_cast<Resource>(draw_number(resource_count)));
    if (draw_number(6) == 0 && !keyed_operations_.empty()) {
      repeat_operation();
    } else {
      run_operation(operation, static_cast<Fault>(draw_number(operation.uses_api ? 6 : 3)));
    }
    if (draw_number(2) == 0) run_operation(draw_operation(operation.resource), Fault::none);
    std::erase_if(delayed_transactions_, [this](const Transaction& transaction) {
      if (draw_number(2) == 0) return false;
      store_.apply_transaction(transaction);
      return true;
    });
    for (size_t index = 0; index < resource_count; ++index)
      ASSERT_THAT(allowed_values_.at(index), testing::Contains(read_value(static_cast<Resource>(index)))) << index;
  }

 private:
  size_t draw_number(size_t count) { return random_.generate_uint64() % count; }
  ChangeStamp create_stamp() { return {wall_time_ += 1us, "test"}; }
  std::set<uint32_t>& get_allowed_values(Resource resource) { return allowed_values_.at(to_underlying(resource)); }

  Operation draw_operation(Resource resource) {
    const bool has_route = resource == Resource::subscriber || resource == Resource::profile;
    Operation operation{resource, static_cast<uint32_t>(draw_number(has_route ? 3 : 2)),
                        has_route && draw_number(4) != 0};
    if (operation.uses_api && draw_number(2) == 0) operation.idempotency_key = std::to_string(++key_count_);
    return operation;
  }

  void replace_api_token() {
    if (!api_token_.empty()) remove_api_token(client_, get_api_token_name(api_token_));
    api_token_ = add_api_token(client_, fmt::format("billing-{}", draw_number(3)), ApiRole::admin);
  }

  uint32_t read_value(Resource resource) {
    switch (resource) {
      case Resource::subscriber: {
        const ledger::BundleRecord record = find_subscriber(client_, name_).value_or(Subscriber()).record;
        return record.is_removed() ? 0 : record.down_rate_kbps();
      }
      case Resource::profile:
        return read_profiles(client_).empty() ? 0 : read_profile(client_, name_).text.size();
      case Resource::drain:
        return list_drain_keys(client_).size();
      case Resource::pool:
        return read_pools(client_).front().settings.is_manual ? 1 : 0;
      case Resource::token:
        return read_api_tokens(client_).count(name_);
    }
    return 0;
  }

  void apply_subscriber_operation(LedgerClient& client, uint32_t rate, ConditionalWrite* write) {
    SubscriberChange change{.name = name_, .down_rate_kbps = rate, .may_lack_key = true};
    if (write != nullptr) {
      change.remote_request = write->make_remote_request<Subscriber>([](const Subscriber& stored) {
        const bool exists = stored.id != BundleId{} && !stored.record.is_removed();
        return exists ? ResourceState{"tag"} : ResourceState{.is_removed = stored.record.is_removed()};
      });
    }
    if (rate == 0) {
      remove_subscriber(client, name_, change.remote_request.value_or(RemoteRequest<Subscriber>()));
    } else {
      EXPECT_THAT(apply_changes(client, {change}).errors, testing::IsEmpty());
    }
  }

  void apply_profile_operation(LedgerClient& client, uint32_t text_size, ConditionalWrite* write) {
    ProfileRequest request;
    if (write != nullptr) {
      request = write->make_remote_request<std::optional<SiteProfile>>(
          [](const std::optional<SiteProfile>& profile) { return profile ? ResourceState{"tag"} : ResourceState(); });
    }
    if (text_size == 0) return remove_profile(client, name_, request);
    set_profile(client, {name_, std::string(text_size, '#')}, request);
  }

  void run_command(LedgerClient& client, const Operation& operation) {
    const uint32_t value = operation.value;
    switch (operation.resource) {
      case Resource::subscriber:
        return apply_subscriber_operation(client, value, nullptr);
      case Resource::profile:
        return apply_profile_operation(client, value, nullptr);
      case Resource::drain:
        return set_server_drained(client, ServerId{1}, value != 0);
      case Resource::pool:
        return change_pool(client, pool_prefix_, {.is_manual = value != 0});
      case Resource::token:
        if (value == 0) return remove_api_token(client, name_);
        add_api_token(client, name_, ApiRole::read);
    }
  }

  void send_request(LedgerClient& client, const Operation& operation, const bool& is_closed) {
    const ApiRequest request{.method = operation.value == 0 ? "DELETE" : "PUT",
                             .headers = {{"idempotency-key", operation.idempotency_key}},
                             .body = std::to_string(operation.value),
                             .arrival_time = now_,
                             .is_abandoned = [&is_closed] { return is_closed; }};
    RevisionLog revisions;
    client.record_revision = [&](Revision revision) { revisions.record_revision(revision, now_); };
    const std::string token = api_token_;
    const KeyValue entry = TokenReader(client).read_token(get_api_token_name(token));
    if (!verify_api_token(token, entry)) throw ApiError(401, "revoked");
    const bool is_profile = operation.resource == Resource::profile;
    ConditionalWrite write(request, {ApiRole::admin, get_api_token_name(token), token, entry.revision}, revisions,
                           is_profile ? "profile" : "subscriber", name_);
    write.read_clock = [this] { return now_; };
    is_profile ? apply_profile_operation(client, operation.value, &write)
               : apply_subscriber_operation(client, operation.value, &write);
    write.throw_refusal();
  }

  // Returns the status that the client gets. 404 confirms a removal, and 409 refuses a second token of a name.
  unsigned execute_operation(LedgerClient& client, const Operation& operation, const bool& is_closed) {
    client.create_stamp = [this] { return create_stamp(); };
    try {
      operation.uses_api ? send_request(client, operation, is_closed) : run_command(client, operation);
      return 200;
    } catch (const ApiError& error) {
      return error.get_status();
    } catch (const LedgerTimeout&) {
      return 503;
    } catch (const std::runtime_error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr(" is named "));
      return operation.value == 0 ? 404 : 409;
    }
  }

  // Returns true if `operation` must change nothing afterwards.
  bool inject_fault(const Operation& operation, Fault fault, HeldConnection& connection) {
    if (fault == Fault::timeout) {
      for (const auto& entry : connection.pending) delayed_transactions_.push_back(entry.first);
      throw LedgerTimeout("timeout");
    }
    if (fault == Fault::revocation) {
      replace_api_token();
      get_allowed_values(operation.resource).insert(read_value(operation.resource));
      return true;
    }
    const uint32_t previous_value = read_value(operation.resource);
    if (fault == Fault::lost_response) {
      for (const auto& entry : connection.pending) store_.apply_transaction(entry.first);
    }
    const bool is_applied = read_value(operation.resource) != previous_value;
    if (fault == Fault::partition) now_ += ConditionalWrite::concurrency_window + 1ms;
    for (size_t count = 1 + draw_number(3); count > 0; --count)
      run_operation(draw_operation(operation.resource), Fault::none);
    return fault != Fault::lost_response || is_applied;
  }

  void run_operation(const Operation& operation, Fault fault) {
    HeldConnection connection(store_);
    // Half of the faults strike the first write.
    const bool awaits_write = draw_number(2) == 0;
    size_t remaining_step_count = draw_number(12);
    bool has_fault = false;
    bool is_closed = false;
    bool is_superseded = false;
    LedgerClient client(connection, [&](const std::function<bool()>& /*is_done*/) {
      const bool has_write =
          std::ranges::any_of(connection.pending, [](const auto& entry) { return !entry.first.writes.empty(); });
      if (fault != Fault::none && !has_fault && (awaits_write ? has_write : remaining_step_count-- == 0)) {
        has_fault = true;
        is_closed = fault == Fault::closed_connection;
        is_superseded = inject_fault(operation, fault, connection);
      }
      connection.deliver_pending();
    });
    const unsigned status = execute_operation(client, operation, is_closed);
    if (status == 200 && !operation.idempotency_key.empty()) keyed_operations_.push_back(operation);
    if (!has_fault && status != 409) {
      EXPECT_THAT(status, testing::AnyOf(200, 404));
      get_allowed_values(operation.resource) = {operation.value};
    } else if (!is_superseded) {
      get_allowed_values(operation.resource).insert(operation.value);
    }
  }

  void repeat_operation() {
    if (draw_number(2) == 0) replace_api_token();
    EXPECT_EQ(execute_operation(client_, keyed_operations_.at(draw_number(keyed_operations_.size())), false), 200);
    client_.record_revision = {};
  }

  SeededRandom random_;
  std::string name_ = "farm";
  IpPrefix pool_prefix_ = parse_prefix("10.0.0.0/24");
  MemoryStore store_;
  LedgerClient client_{store_, [this](const std::function<bool()>& /*is_done*/) { store_.run_callbacks(); }};
  TimePoint now_;
  WallTime wall_time_ = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);
  std::string api_token_;
  size_t key_count_ = 0;
  // Those that have got the status 200.
  std::vector<Operation> keyed_operations_;
  // Of processes that have timed out.
  std::vector<Transaction> delayed_transactions_;
  std::array<std::set<uint32_t>, resource_count> allowed_values_;
};
// NOLINTEND(misc-no-recursion)

TEST(RequestOrder, AChangeAppliesAtMostOnceAndNeverAfterALaterConfirmedOne) {
  for (uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    RequestModel model(seed);
    for (int step = 0; step < 30 && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      model.run_step();
    }
  }
}

// The retry reads the name before each step of the first request, and the bindings after it.
TEST(RequestOrder, AConcurrentRetryDoesNotConflictWithItsOwnAddress) {
  for (int first_step = 0; first_step < 16; ++first_step) {
    MemoryStore store;
    LedgerClient other_client(store, [&](const std::function<bool()>& /*is_done*/) { store.run_callbacks(); });
    add_pool(other_client, {parse_prefix("10.0.0.0/24"), {}, GatewayId{1}});
    const SubscriberChange change{.name = "farm",
                                  .ipv4_address = parse_ipv4_address("10.0.0.9"),
                                  .routed_prefixes = parse_prefix_list("192.0.2.0/28"),
                                  .may_lack_key = true};
    HeldConnection connection(store);
    int step = 0;
    LedgerClient client(connection, [&](const std::function<bool()>& /*is_done*/) {
      connection.deliver_pending();
      if (step++ == first_step) apply_changes(other_client, {change});
    });
    EXPECT_EQ(apply_changes(client, {change}).subscribers.front().record.ipv4_address(), change.ipv4_address);
  }
}

TEST(RequestOrder, ADelayedRequestAppliesAfterAChangeThatItsHostKnewOf) {
  RevisionLog revisions;
  const TimePoint start_time = read_monotonic_clock() - 10s;
  revisions.record_revision(7, start_time);
  revisions.record_revision(9, start_time + 5s);
  const ApiRequest request{.method = "PUT", .arrival_time = start_time};
  ConditionalWrite write(request, {}, revisions, "subscriber", "farm");
  const auto remote_request = write.make_remote_request<int>([](int) { return ResourceState{"tag"}; });
  EXPECT_TRUE(remote_request.check_state(0, {.fence_revision = 7}));
  EXPECT_FALSE(remote_request.check_state(0, {.fence_revision = 8}));
}

TEST(RequestOrder, RecognizesAKeyThatRelease040HasStored) {
  MemoryStore store;
  LedgerClient client(store, [&](const std::function<bool()>& /*is_done*/) { store.run_callbacks(); });
  Subscriber subscriber = apply_changes(client, {{"farm", Key{1}}}).subscribers.front();
  ledger::ApiRequest& stored = *subscriber.record.add_api_requests();
  stored.set_token_key_hash(boost::endian::load_big_u64(hash_parts("billing", "order-7").data()));
  stored.set_content_hash(boost::endian::load_big_u32(hash_parts("DELETE/v1/subscribers/farm", "").data()));
  store.write_key(make_bundle_key(subscriber.id), subscriber.record.SerializeAsString());
  const ApiRequest request{.method = "DELETE",
                           .path = "/v1/subscribers/farm",
                           .headers = {{"idempotency-key", "order-7"}},
                           .arrival_time = read_monotonic_clock()};
  const RevisionLog revisions;
  ConditionalWrite write(request, {.token_name = "billing"}, revisions, "subscriber", "farm");
  remove_subscriber(client, "farm",
                    write.make_remote_request<Subscriber>([](const Subscriber&) { return ResourceState{"tag"}; }));
  EXPECT_TRUE(write.is_repeat());
  EXPECT_FALSE(get_subscriber(client, "farm").record.is_removed());
}

}  // namespace
}  // namespace stackbond::ctl

// Random sessions, account changes and faults. RADIUS_FIRST_SEED and RADIUS_SEED_COUNT select other cases.

#include <gmock/gmock.h>

#include "provisioning/radius_records.h"
#include "tests/radius/simulated_group.h"

namespace stackbond::radius {
namespace {

constexpr Duration fault_period = 300s;
// A leader sees a change of a site and records its session within this time, unless it lacks the totals.
constexpr Duration observation_time = 5 * SimulatedGroup::max_delay;

enum class Fault : uint8_t {
  database,
  silent_authorization,
  silent_accounting,
  server_pause,
  packet_loss,
  gateway,
  leader
};

class RandomRun : SimulatedGroup {
 public:
  explicit RandomRun(uint64_t seed) : SimulatedGroup(seed, 1 + seed % 2) {
    options.authorization_interval = 5s + draw_duration(90s);
    options.interim_interval = 2s + draw_duration(60s);
    database.limit_message =
        std::array{database.limit_message, std::string(), std::string("Zu viele")}.at(draw_number(3));
    if (draw_number(2) == 0)
      add_subscribers(ledger, {{.name = names_.emplace_back("barn@wholesale"), .public_key = Key{4}}});
    const uint64_t limit_percent = 50 * draw_number(3);
    for (const std::string& name : names_) database.accounts[name].has_session_limit = draw_number(100) < limit_percent;
    observe_request = [this](const Packet& request) {
      if (request.code == Code::accounting_request) check_record(AccountingRecord(request), request);
      // A leader that fails right after a transmission has had the least time to store anything.
      if (std::exchange(fails_after_request_, false)) schedule_event({}, [this] { depose_leader(/*is_crash=*/true); });
    };
    observe_response = std::bind_front(&RandomRun::record_response, this);
    store.start_watch(std::string(bundle_prefix), std::bind_front(&RandomRun::check_suspensions, this));
  }

  void run_case() {
    schedule_event(draw_duration(10s), [this] { start_leader(); });
    for (const std::string& name : names_) schedule_changes(name);
    // The fourth failure of the database could confirm a rejection for the last time.
    for (uint64_t count = draw_number(4); count > 0; --count) schedule_fault(Fault::database);
    for (uint64_t count = draw_number(7); count > 0; --count) schedule_fault(static_cast<Fault>(1 + draw_number(6)));
    run_events(fault_period + max_fault_duration + options.authorization_interval + 100s);
    for (const std::string& name : names_) check_settings(name);
    for (const std::string& name : names_) change_session(name, /*is_online=*/false);
    run_events(options.interim_interval + 30s);
    for (const auto& [id, record] : ledger.list_bundles()) check_sums(id);
    // Only a record shows that an accounting server has returned, and none is left.
    EXPECT_THAT(list_problems(), testing::Each(testing::Key(testing::EndsWith(std::to_string(accounting_port)))));
  }

 private:
  static constexpr Duration max_fault_duration = 120s;

  // What a leader has sent about one session.
  struct SentSession {
    AccountingRecord latest_record;
    int stop_count = 0;
    bool is_split = false;
  };

  struct Acceptance {
    std::string name;
    TimePoint send_time;
  };

  struct History {
    // Of the site's session.
    std::vector<TimePoint> change_times;
    TimePoint closed_time = distant_past;
    TimePoint disconnect_time = distant_past;
    // The server has rejected it for a limit that the ledger did not know, while accounting had a fault.
    bool has_unprovable_limit = false;
    bool was_suspended = false;
  };

  BundleId find_id(const std::string& name) { return find_subscriber(ledger, name)->id; }
  Account read_account(BundleId id) { return parse_ledger_record<Account>(store.read_key(make_account_key(id))); }

  void change_session(const std::string& name, bool is_online) {
    const ledger::BundleRecord record = read_record(name);
    if (record.is_suspended()) return;
    const bool resumes_session = record.has_session() && draw_number(4) == 0;
    const uint64_t session_id = !is_online ? 0 : resumes_session ? record.session().id() : ++last_session_id_;
    if (session_id == get_online_session_id(record)) return;
    set_session(session_id, name);
    histories_[name].change_times.push_back(now);
    // The gateway counts some bytes late.
    schedule_event(draw_duration(3s), [this, id = find_id(name)] { byte_counts[id] += draw_number(2) * 100; });
  }

  void change_subscriber(const std::string& name) {
    ModelDatabase::Account& account = database.accounts[name];
    const uint64_t choice = draw_number(20);
    if (choice < 8) return change_session(name, /*is_online=*/choice < 6);
    if (choice < 14) {
      if (get_online_session_id(read_record(name)) != 0) byte_counts[find_id(name)] += draw_number(uint64_t{3} << 32);
    } else if (choice < 17) {
      rates_[name] = 1 + draw_number(100);
      account.reply = {{"Mikrotik-Rate-Limit", fmt::format("{}M", rates_[name])}};
    } else if (choice == 17) {
      if (send_request(Code::disconnect_request, {{"User-Name", name}}) == "ack")
        histories_[name].disconnect_time = now;
    } else if (name == "mill") {
      // This account stays valid, so that a rejection can be confirmed.
    } else if (choice == 18) {
      account.is_closed = !account.is_closed;
      histories_[name].closed_time = account.is_closed ? no_deadline : now;
    } else {
      recreate_subscriber(name);
      histories_[name].change_times.push_back(now);
    }
  }

  void schedule_changes(const std::string& name) {
    const Duration max_gap = 2s + draw_duration(40s);
    for (Duration time = draw_duration(max_gap); time < fault_period; time += draw_duration(max_gap))
      schedule_event(time, [this, name] { change_subscriber(name); });
  }

  void schedule_fault(Fault fault) {
    const Duration start = draw_number(8) == 0 ? 0s : draw_duration(fault_period);
    const Duration duration = draw_duration(draw_number(2) == 0 ? 15s : max_fault_duration);
    Server& server = servers.at(draw_number(servers.size()));
    const bool is_crash = draw_number(2) == 0;
    const auto set_fault = [=, this, &server](bool is_active) {
      const uint16_t port = fault == Fault::silent_authorization ? authorization_port : accounting_port;
      if (fault == Fault::database) database.is_failed = is_active;
      if (fault == Fault::silent_authorization || fault == Fault::silent_accounting) server.is_silent[port] = is_active;
      if (fault == Fault::server_pause && is_active)
        server.pause_end_time = std::max(server.pause_end_time, now + duration);
      if (fault == Fault::packet_loss) loss_percent = is_active ? 30 : 0;
      if (fault == Fault::gateway) is_gateway_silent = is_active;
      if (fault != Fault::leader) return;
      fails_after_request_ = is_active && is_crash;
      if (is_active && !is_crash) depose_leader(/*is_crash=*/false);
      if (!is_active) schedule_event(1ms, [this] { start_leader(); });
    };
    schedule_event(start, std::bind_front(set_fault, true));
    schedule_event(start + duration, std::bind_front(set_fault, false));
    if (fault == Fault::database) database_faults_.emplace_back(now + start, now + start + duration);
    if (fault != Fault::silent_authorization && fault != Fault::leader)
      accounting_faults_.emplace_back(now + start, now + start + duration);
  }

  [[nodiscard]] bool had_fault(const std::vector<std::pair<TimePoint, TimePoint>>& faults, Duration max_age) const {
    return std::ranges::any_of(faults,
                               [&](const auto& fault) { return fault.first <= now && now < fault.second + max_age; });
  }

  void record_response(const Packet& request, TimePoint send_time, const Packet& response) {
    const std::string name = request.find_value("User-Name").value_or("");
    if (response.code == Code::access_accept)
      acceptances_[std::to_string(database.acceptance_count)] = {name, send_time};
    if (response.code != Code::access_reject || !database.exceeds_limit(name)) return;
    const Account account = read_account(find_id(name));
    const bool is_known = database.limit_message.starts_with("You are") ||
                          (account.has_limit_message() && account.limit_message() == database.limit_message);
    histories_[name].has_unprovable_limit |= !is_known && had_fault(accounting_faults_, 15s);
  }

  // A valid account is suspended only in the two cases of docs/radius.md.
  void check_suspensions(const WatchUpdate& update) {
    for (const KeyValue& entry : update.entries) {
      const auto record = parse_ledger_record<ledger::BundleRecord>(entry);
      if (std::exchange(is_suspended_[entry.key], record.is_suspended()) || !record.is_suspended()) continue;
      History& history = histories_[record.name()];
      history.was_suspended = true;
      const bool was_closed = history.closed_time > now - 15s;
      const bool follows_disconnect = history.disconnect_time > now - 31s && had_fault(database_faults_, 15s);
      EXPECT_TRUE(was_closed || follows_disconnect || history.has_unprovable_limit)
          << record.name() << " is suspended at " << to_seconds(now.time_since_epoch());
    }
  }

  void check_record(const AccountingRecord& record, const Packet& request) {
    if (record.type == StatusType::accounting_on) {
      EXPECT_TRUE(sent_sessions_.empty()) << "an Accounting-On follows a Start";
      return;
    }
    const auto [entry, is_new] = sent_sessions_.try_emplace(record.session_id, SentSession{record});
    SentSession& sent = entry->second;
    if (is_new) check_start(record);
    int& transmission_count = transmission_counts_[record.subscriber_id];
    transmission_count = is_new || record.type != sent.latest_record.type ? 1 : transmission_count + 1;
    if (record.type == StatusType::start) {
      EXPECT_EQ(sent.latest_record.type, StatusType::start) << record.session_id;
    } else {
      EXPECT_TRUE(database.sessions.contains(record.session_id)) << "no server has the Start of " << record.session_id;
    }
    if (sent.stop_count > 0) {
      EXPECT_EQ(std::pair(record.type, record.byte_count), std::pair(StatusType::stop, sent.latest_record.byte_count));
    }
    EXPECT_EQ(record.class_value, sent.latest_record.class_value) << record.session_id;
    EXPECT_GE(record.byte_count, sent.latest_record.byte_count) << record.session_id;
    sent.latest_record = record;
    sent.stop_count += record.type == StatusType::stop ? 1 : 0;
    sent.is_split = request.find_value("Acct-Terminate-Cause") == "10";
  }

  void check_start(const AccountingRecord& record) {
    SCOPED_TRACE(record.session_id);
    EXPECT_EQ(record.type, StatusType::start);
    EXPECT_GT(database.accounting_on_count, 0);
    for (const auto& [session_id, session] : database.sessions) {
      if (session.name != record.name || session.has_stopped) continue;
      // The bytes of a removed subscriber may be counted after its successor has connected.
      if (session.subscriber_id > record.subscriber_id) continue;
      // Three requests with three transmissions each.
      const bool is_ignored =
          session.subscriber_id != record.subscriber_id && transmission_counts_[session.subscriber_id] >= 9;
      EXPECT_TRUE(is_ignored) << "it precedes the Stop of " << session_id;
    }
    const std::string previous_id = std::exchange(latest_session_ids_[record.subscriber_id], record.session_id);
    const History& history = histories_[record.name];
    // These sessions get no acceptance of their own.
    if (history.was_suspended || record.subscriber_id != find_id(record.name)) return;
    ASSERT_TRUE(acceptances_.contains(record.class_value)) << "it has no Class";
    const Acceptance& acceptance = acceptances_.at(record.class_value);
    EXPECT_EQ(acceptance.name, record.name);
    const TimePoint start_time = now - (ledger.create_stamp().time - record.start_time);
    for (const TimePoint change_time : history.change_times) {
      EXPECT_TRUE(change_time > start_time - observation_time || change_time <= acceptance.send_time)
          << "its Class precedes the connection";
    }
    if (!previous_id.empty() && sent_sessions_.at(previous_id).is_split) {
      EXPECT_GE(acceptance.send_time, start_time - 1ms) << "its Class precedes the split";
    }
  }

  void check_settings(const std::string& name) {
    const ledger::BundleRecord record = read_record(name);
    EXPECT_EQ(record.is_suspended(), database.accounts[name].is_closed) << name;
    if (record.is_suspended()) return;
    EXPECT_EQ(record.down_rate_kbps(), 1000 * rates_[name]) << name;
  }

  void check_sums(BundleId id) {
    SCOPED_TRACE(to_underlying(id));
    const uint64_t byte_count = byte_counts[id] - initial_byte_counts[id];
    EXPECT_EQ(database.sum_bytes(id, &ModelDatabase::Session::max_byte_count), byte_count);
    EXPECT_EQ(database.sum_bytes(id), byte_count);
    EXPECT_THAT(read_account(id).sessions(), testing::IsEmpty());
    EXPECT_THAT(read_account(id).repeated_stops(), testing::IsEmpty());
  }

  std::vector<std::string> names_{"farm", "mill"};
  uint64_t last_session_id_ = 0;
  std::map<std::string, uint64_t> rates_;
  std::map<std::string, History> histories_;
  // Each has its start and its end.
  std::vector<std::pair<TimePoint, TimePoint>> database_faults_;
  std::vector<std::pair<TimePoint, TimePoint>> accounting_faults_;
  bool fails_after_request_ = false;
  // By Class.
  std::map<std::string, Acceptance> acceptances_;
  // By Acct-Session-Id.
  std::map<std::string, SentSession> sent_sessions_;
  std::map<BundleId, std::string> latest_session_ids_;
  // Of the subscriber's latest records that repeat one another.
  std::map<BundleId, int> transmission_counts_;
  // By the key of the record.
  std::map<std::string, bool> is_suspended_;
};

uint64_t read_number_variable(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(RadiusRandomFaults, GiveTheRightOrderClassSumsAndSuspensions) {
  const spdlog::level::level_enum log_level = spdlog::get_level();
  spdlog::set_level(spdlog::level::off);
  const uint64_t first_seed = read_number_variable("RADIUS_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + read_number_variable("RADIUS_SEED_COUNT", 300);
  for (uint64_t seed = first_seed; seed < end_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomRun(seed).run_case();
  }
  spdlog::set_level(log_level);
}

}  // namespace
}  // namespace stackbond::radius

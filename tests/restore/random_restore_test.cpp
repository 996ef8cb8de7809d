// Random commands, backups, stale copies and up to four restores must equal the reference model. A longer run:
//
//   STACKBOND_FIRST_SEED=1000000 STACKBOND_SEED_COUNT=50000 restore_tests --gtest_filter='RandomRestoreTest.*'

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "base/host_prefix.h"
#include "ctl/maintenance.h"
#include "ledger/quota_counts.h"
#include "ledger/restore_keys.h"
#include "ledger/site_log.h"
#include "provisioning/address_allocator.h"
#include "provisioning/api_tokens.h"
#include "provisioning/history.h"
#include "provisioning/profiles.h"
#include "provisioning/record_editor.h"
#include "restore/key_rules.h"
#include "tests/restore/reference_model.h"
#include "tests/restore/test_ledger.h"

namespace stackbond {
namespace {

constexpr int max_restore_count = 4;
constexpr std::array candidate_pools{"100.64.0.0/29", "100.64.0.8/29", "100.64.0.0/28", "100.64.1.0/29"};
// One for each of those. It has a /56 for each address.
constexpr std::array candidate_ipv6_pools{"2001:db9::/53", "2001:db9:0:800::/53", "2001:db9::/52", "2001:db9:1::/53"};
constexpr std::array candidate_prefixes{"203.0.113.0/28", "203.0.113.16/28", "203.0.113.0/27", "2001:db8::/48"};
constexpr std::array candidate_profiles{"lte", "2"};

uint64_t read_environment_number(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

template <typename Copy>
struct ModelledCopy {
  Copy copy;
  model::State state;
  WallTime time;
};

class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed) : random_(seed) {}

  void run_history() {
    has_ledger_id_ = draw_index(4) > 0;
    if (has_ledger_id_) {
      ledger_.get_store().write_key(std::string(ledger_id_key), "production");
      record_group_change(ledger_id_key);
    }
    run_command([this] { add_random_pool(); });
    for (size_t restore_count = 1 + draw_index(max_restore_count); restore_count > 0; --restore_count) {
      for (size_t step_count = draw_index(50); step_count > 0; --step_count) run_step();
      restore_ledger();
      if (testing::Test::HasFailure()) return;
    }
  }

 private:
  size_t draw_index(size_t count) { return random_() % count; }
  const auto& draw_element(const auto& elements) { return *std::next(elements.begin(), draw_index(elements.size())); }
  Key draw_key() { return Key{static_cast<uint8_t>(1 + draw_index(4))}; }

  void run_step() {
    const size_t choice = draw_index(100);
    if (choice < 12 || (choice < 66 && state_.subscribers.empty())) return run_command([this] { add_subscriber(); });
    if (choice < 48) return run_command([this] { change_subscriber(); });
    if (choice < 66) return run_site_step();
    if (choice < 76) return run_command([this] { change_group(); });
    if (choice < 86) return ledger_copies_.push_back(copy_ledger());
    process_copies_.push_back(copy_process(/*is_gateway=*/draw_index(2) == 0, /*has_all_bundles=*/false));
  }

  // Dates every value that `command` has changed.
  void run_command(const std::function<void()>& command) {
    ++command_count_;
    try {
      command();
    } catch (const std::exception&) {
      // The command conflicts with the ledger, and has changed nothing.
    }
    const model::Time time{command_count_, 0};
    for (const auto& [id, record] : ledger_.get_client().list_bundles()) {
      const bool is_new = !state_.subscribers.contains(id);
      model::SubscriberState& subscriber = state_.subscribers[id];
      for (const Setting setting : all_settings) {
        std::string value = model::describe_setting(record, setting);
        if (is_new || value != subscriber[setting].value) subscriber[setting] = {std::move(value), time};
      }
      if (subscriber[Setting::public_key].time == time) subscriber[Setting::next_public_key].time = time;
      EXPECT_TRUE(!is_new || to_underlying(id) > state_.last_id) << "identifier " << to_underlying(id) << " is reused";
    }
    if (!state_.subscribers.empty())
      state_.last_id = std::max(state_.last_id, to_underlying(state_.subscribers.rbegin()->first));
    for (const char* prefix : candidate_pools) {
      const std::string value = describe_pool(prefix);
      if (value != (state_.pools.contains(prefix) ? state_.pools[prefix].value : ""))
        state_.pools[prefix] = {value, time};
    }
  }

  std::string describe_pool(const std::string& prefix) {
    std::string description;
    for (const Pool& pool : read_pools(ledger_.get_client())) {
      if (pool.ipv4_prefix.to_string() == prefix) description += make_pool_record(pool).ShortDebugString();
    }
    return description;
  }

  void add_random_pool() {
    const size_t index = draw_index(candidate_pools.size());
    Pool pool{parse_prefix(candidate_pools.at(index)), {}, {}, 1U << draw_index(2)};
    if (draw_index(2) == 0) {
      pool.ipv6_prefix = parse_prefix(candidate_ipv6_pools.at(index));
      pool.ipv6_length = draw_index(3) == 0 ? 64 : 56;
    }
    add_pool(ledger_.get_client(), pool);
  }

  void add_subscriber() {
    SubscriberChange change{.name = fmt::format("site-{}", draw_index(5)), .may_lack_key = true};
    if (draw_index(4) > 0) change.public_key = draw_key();
    apply_changes(ledger_.get_client(), {change});
  }

  void change_subscriber() {
    const ledger::BundleRecord record = ledger_.read_record(draw_element(state_.subscribers).first);
    if (record.is_removed()) return;
    SubscriberChange change{.name = record.name()};
    switch (draw_index(15)) {
      case 0:
        remove_subscriber(ledger_.get_client(), record.name());
        return;
      case 1:
        change.is_suspended = draw_index(2) == 0;
        break;
      case 2:
        (draw_index(2) == 0 ? change.down_rate_kbps : change.up_rate_kbps) = 1000 * draw_index(3);
        break;
      case 3:
      case 4:
        change.ipv4_address = parse_prefix(draw_element(candidate_pools)).address.to_ipv4() + 2 + draw_index(3);
        break;
      case 5:
        change.routed_prefixes.emplace();
        for (size_t count = draw_index(3); count > 0; --count)
          change.routed_prefixes->push_back(parse_prefix(draw_element(candidate_prefixes)));
        break;
      case 6:
      case 7:
        change.next_public_key = draw_key();
        change.revokes_current_key = draw_index(2) == 0;
        break;
      case 8:
        change.enrolment.emplace().set_secret_hash(fmt::format("token-{}", command_count_));
        break;
      case 9:
      case 10:
        change.profile = draw_index(4) == 0 ? "" : draw_element(candidate_profiles);
        break;
      case 11:
        change.labels[draw_index(2) == 0 ? "region" : "tier"] = std::string(draw_index(3), 'x');
        change.replaces_labels = draw_index(4) == 0;
        break;
      case 12:
        change.is_restricted = draw_index(2) == 0;
        break;
      case 13:
        change.pool = "business";
        break;
      default:
        toggle_coa(record, change);
    }
    if (command_count_ % 3 == 0) change.remote_request.emplace().identity.emplace().set_key_hash(command_count_);
    apply_changes(ledger_.get_client(), {change});
  }

  static void toggle_coa(const ledger::BundleRecord& record, SubscriberChange& change) {
    constexpr uint32_t coa_rate_kbps = 512;
    radius::SubscriberState& state = change.radius_state.emplace();
    change.down_rate_kbps =
        record.radius_state().has_coa() ? record.radius_state().coa().base().down_rate_kbps() : coa_rate_kbps;
    if (record.radius_state().has_coa()) return;
    state.mutable_coa()->mutable_settings()->set_down_rate_kbps(coa_rate_kbps);
    state.mutable_coa()->mutable_base()->set_down_rate_kbps(record.down_rate_kbps());
  }

  // What servers and gateways write.
  void run_site_step() {
    const BundleId id = draw_element(state_.subscribers).first;
    if (draw_index(3) == 0) return ledger_.end_quarantine(id);
    ledger_.edit_record(id, [&](ledger::BundleRecord& record) {
      if (is_disabled(record)) return;
      const auto complete_settings = [&](std::initializer_list<Setting> settings, Setting cause) {
        ++completion_count_;
        for (const Setting setting : settings)
          complete_setting(state_.subscribers[id], setting, cause, model::describe_setting(record, setting),
                           completion_count_);
      };
      record.set_epoch(record.epoch() + 1);
      record.set_owner_id(1);
      const auto today = std::chrono::floor<std::chrono::days>(ledger_.now).time_since_epoch().count();
      merge_quota_counts({{"wan1", static_cast<uint32_t>(today), record.epoch(), 1000}}, ledger_.now, record);
      log_outages(id, record);
      if (record.has_enrolment() && !record.enrolment().is_used() && draw_index(2) == 0) {
        complete_enrolment(record, to_byte_string(draw_key()));
        complete_settings({Setting::public_key, Setting::next_public_key, Setting::enrolment}, Setting::enrolment);
      } else if (!record.next_public_key().empty()) {
        complete_rotation(record);
        complete_settings({Setting::public_key, Setting::next_public_key}, Setting::next_public_key);
      }
    });
  }

  void log_outages(BundleId id, ledger::BundleRecord& record) {
    SiteLogUpdate update{record.site_log()};
    for (size_t count = draw_index(30); count > 0; --count) {
      const ChannelFailure failure = count % 2 == 0 ? ChannelFailure::none : ChannelFailure::no_carrier;
      apply_observation({.channels = {{"wan0", failure}}}, outage_time_ += 3600s, update);
    }
    *record.mutable_site_log() = update.log;
    if (!update.chunk.outages().empty())
      ledger_.get_store().apply_transaction({.writes = {make_chunk_write(id, update.chunk)}});
  }

  void change_group() {
    LedgerClient& client = ledger_.get_client();
    const auto id = static_cast<uint16_t>(1 + draw_index(2));
    const std::string name = fmt::format("host-{}", id);
    const auto record_change = std::bind_front(&RandomHistory::record_group_change, this);
    const auto write_record = [&](const std::string& key, const auto& record) {
      ledger_.get_store().write_key(key, record.SerializeAsString());
      record_change(key);
    };
    switch (draw_index(22)) {
      case 0:
      case 1:
        return add_random_pool();
      case 2:
        return remove_pool(client, parse_prefix(draw_element(candidate_pools)));
      case 3: {
        ledger::MemberRecord member;
        member.set_name(name);
        member.set_max_bundles(command_count_);
        member.set_is_evicted(true);
        return write_record(make_member_key(ServerId{id}), member);
      }
      case 4:
        remove_server(client, name);
        record_change(make_member_key(ServerId{id}));
        return record_change(make_drain_key(ServerId{id}));
      case 5: {
        ledger::GatewayRecord gateway;
        gateway.set_thread_count(command_count_);
        return write_record(make_gateway_key(GatewayId{id}), gateway);
      }
      case 6:
        if (describe_group_key(make_gateway_key(GatewayId{id})).empty()) return;
        remove_gateway(client, GatewayId{id});
        record_change(make_gateway_key(GatewayId{id}));
        return record_change(make_drain_key(GatewayId{id}));
      case 7:
        set_server_drained(client, ServerId{id}, draw_index(2) == 0);
        return record_change(make_drain_key(ServerId{id}));
      case 8:
      case 9:
      case 10:
      case 11:
        return change_profile();
      case 12:
      case 13:
      case 14:
        return change_pool(client, parse_prefix(draw_element(candidate_pools)),
                           {draw_index(2) == 0 ? "business" : "", draw_index(4) == 0, draw_index(4) == 0});
      case 15:
      case 16:
        add_api_token(client, name, ApiRole::provision);
        return record_change(std::string(api_token_prefix) + name);
      case 17:
        remove_api_token(client, name);
        return record_change(std::string(api_token_prefix) + name);
      case 18:
      case 19:
        return prune_randomly();
      case 20:
        return confirm_restore();
      default: {
        ledger::OutagePolicyRecord policy;
        policy.set_fallback_delay_s(command_count_);
        write_record(std::string(outage_policy_key), policy);
      }
    }
  }

  void record_group_change(std::string_view key) {
    state_.group[std::string(key)] = {describe_group_key(std::string(key)), {command_count_, 0}};
  }

  void prune_randomly() {
    const bool sets_retention = draw_index(2) == 0;
    prune_history(ledger_.get_client(), sets_retention ? std::optional(1000 + command_count_) : std::nullopt, {});
    if (sets_retention) record_group_change(retention_setting_key);
  }

  void confirm_restore() {
    if (release_withheld_addresses(ledger_.get_client())) record_group_change(withheld_addresses_key);
  }

  void change_profile() {
    const std::string name = draw_element(candidate_profiles);
    const std::string key = std::string(profile_prefix) + name;
    const std::string previous_value = describe_group_key(key);
    if (draw_index(3) == 0) {
      remove_profile(ledger_.get_client(), name);
    } else {
      set_profile(ledger_.get_client(), {name, fmt::format("batch_delay_ms = {}", draw_index(3))});
    }
    if (describe_group_key(key) != previous_value) state_.group[key] = {describe_group_key(key), {command_count_, 0}};
  }

  std::string describe_group_key(const std::string& key) {
    const KeyValue entry = ledger_.get_store().read_key(key);
    return entry.revision == 0 ? "" : "value " + entry.value;
  }

  ModelledCopy<LedgerCopy> copy_ledger() { return {ledger_.copy_ledger(), state_, ledger_.now}; }

  ModelledCopy<management::RecordPage> copy_process(bool is_gateway, bool has_all_bundles) {
    model::State state{.group = state_.group, .last_id = restored_last_id_};
    state.pools = state_.pools;
    std::vector<BundleId> ids;
    for (auto [id, subscriber] : state_.subscribers) {
      const ledger::BundleRecord record = ledger_.read_record(id);
      if ((!has_all_bundles && draw_index(3) == 0) || (is_gateway && record.gateway_id() == 0)) continue;
      // The notice of a record with a quarantine is the whole record.
      if (is_gateway && record.quarantined_bindings().empty()) {
        std::erase_if(subscriber, [&](const auto& entry) {
          const Setting setting = entry.first;
          return setting != Setting::removal && setting != Setting::address && setting != Setting::routed_prefixes &&
                 setting != Setting::suspension && (setting != Setting::enrolment || !record.enrolment().is_used());
        });
      }
      ids.push_back(id);
      state.subscribers[id] = std::move(subscriber);
    }
    return {is_gateway ? ledger_.copy_gateway(ids) : ledger_.copy_server(ids), std::move(state), ledger_.now};
  }

  void restore_ledger() {
    if (ledger_copies_.empty()) ledger_copies_.push_back(copy_ledger());
    MemoryRestore restore;
    std::vector<model::State> states;
    const auto add_copy = [&states](const auto& modelled, auto& copies) {
      copies.push_back(modelled.copy);
      states.push_back(modelled.state);
    };
    const ModelledCopy<LedgerCopy>& backup = draw_element(ledger_copies_);
    add_copy(backup, restore.ledgers);
    if (draw_index(4) == 0)
      add_copy(draw_index(2) == 0 ? copy_ledger() : draw_element(ledger_copies_), restore.ledgers);
    for (size_t count = process_copies_.empty() ? 0 : draw_index(4); count > 0; --count)
      add_copy(draw_element(process_copies_), restore.pages);
    if (draw_index(3) == 0) add_copy(copy_process(/*is_gateway=*/true, /*has_all_bundles=*/false), restore.pages);
    restore.state.is_complete = draw_index(3) == 0;
    if (restore.state.is_complete)
      add_copy(copy_process(/*is_gateway=*/false, /*has_all_bundles=*/true), restore.pages);

    ledger_.now += std::chrono::seconds(1 + draw_index(3600));
    const RestoredLedger restored = ledger_.plan_restore(restore, ledger_.now - backup.time);
    check_order_independence(restore, ledger_.now - backup.time, restored);
    check_foreign_copies(restore, ledger_.now - backup.time, restored);
    ledger_.replace_ledger(restored);
    state_ = model::restore_state(states, ++completion_count_);
    ++command_count_;
    if (!restore.state.is_complete) record_group_change(withheld_addresses_key);
    check_values();
    check_indexes();
    check_epochs(restore);
    check_site_reports(restore);
    check_history_keys(restore);
    check_prefix_lengths();
    restored_last_id_ = std::stoul(ledger_.get_store().read_key(std::string(last_id_key)).value);
    EXPECT_GE(restored_last_id_, state_.last_id);
    state_.last_id = restored_last_id_;
    if (draw_index(4) > 0) run_command([this] { confirm_restore(); });
  }

  void check_order_independence(MemoryRestore restore, Duration backup_age, const RestoredLedger& expected) {
    std::ranges::shuffle(restore.ledgers, random_);
    std::ranges::shuffle(restore.pages, random_);
    EXPECT_THAT(ledger_.plan_restore(restore, backup_age).values, testing::ContainerEq(expected.values));
  }

  void check_values() {
    const std::map<BundleId, ledger::BundleRecord> records = ledger_.get_client().list_bundles();
    ASSERT_EQ(records.size(), state_.subscribers.size());
    for (const auto& [id, record] : records) {
      for (const Setting setting : all_settings) {
        EXPECT_EQ(model::describe_setting(record, setting), state_.subscribers[id][setting].value)
            << "setting " << int{to_underlying(setting)} << " of subscriber " << to_underlying(id);
      }
    }
    size_t present_count = 0;
    for (const auto& [key, version] : state_.group) {
      EXPECT_EQ(describe_group_key(key), version.value) << key;
      present_count += !version.value.empty();
    }
    std::vector<KeyValue> group_entries = ledger_.get_client().read_prefix(std::string(group_prefix));
    std::erase_if(group_entries, [](const KeyValue& entry) {
      return entry.key == lineage_key || entry.key.starts_with(tombstone_prefix);
    });
    EXPECT_EQ(group_entries.size(), present_count);
    const auto retention = parse_ledger_record<provisioning::HistoryRetention>(
        ledger_.get_store().read_key(std::string(retention_setting_key)));
    EXPECT_EQ(read_history_retention(ledger_.get_client()).day_count(),
              retention.day_count() != 0 ? retention.day_count() : default_retention_day_count);
    for (const char* prefix : candidate_pools)
      EXPECT_EQ(describe_pool(prefix), state_.pools.contains(prefix) ? state_.pools[prefix].value : "") << prefix;
  }

  void check_indexes() {
    std::map<std::string, std::string> expected_values;
    for (const auto& [id, record] : ledger_.get_client().list_bundles()) {
      const std::string id_text = std::to_string(to_underlying(id));
      expected_values[make_name_key(record.name())] = id_text;
      std::vector<std::string> bindings = list_active_bindings(record);
      bindings.insert(bindings.end(), record.quarantined_bindings().begin(), record.quarantined_bindings().end());
      for (const std::string& binding : bindings)
        EXPECT_TRUE(expected_values.emplace(make_binding_key(binding), id_text).second) << binding << " is held twice";
      const Transaction::Write notice = make_notice(id, record);
      expected_values[notice.key] = notice.value.value_or("");
    }
    std::map<std::string, std::string> values;
    for (const std::string_view prefix : {name_prefix, address_prefix, route_prefix, notice_prefix}) {
      for (const KeyValue& entry : ledger_.get_client().read_prefix(std::string(prefix)))
        values[entry.key] = entry.value;
    }
    EXPECT_THAT(values, testing::ContainerEq(expected_values));
  }

  void check_epochs(const MemoryRestore& restore) {
    const auto check_epoch = [this](BundleId id, const std::string& value) {
      const ledger::BundleRecord record = ledger_.read_record(id);
      EXPECT_GT(record.epoch(), parse_ledger_record<ledger::BundleRecord>({.value = value}).epoch());
      EXPECT_EQ(record.owner_id(), 0);
    };
    for (const LedgerCopy& copy : restore.ledgers) {
      for (const KeyValue& entry : copy.entries) {
        if (entry.key.starts_with(bundle_prefix)) check_epoch(BundleId{*parse_key_id(entry.key)}, entry.value);
      }
    }
    for (const management::RecordPage& page : restore.pages) {
      for (const management::CachedRecord& cached : page.records())
        check_epoch(BundleId{cached.bundle_id()}, cached.record());
    }
  }

  // Counts, outages and requests are no settings. Each generation's latest whole copy contributes them.
  void check_site_reports(const MemoryRestore& restore) {
    std::map<std::pair<BundleId, uint64_t>, std::pair<Revision, ledger::BundleRecord>> latest_copies;
    std::map<BundleId, std::set<std::string>> known_outages;
    const auto add_copy = [&](BundleId id, const GroupCopy& source, Revision revision, const std::string& value) {
      const auto record = parse_ledger_record<ledger::BundleRecord>({.value = value});
      if (record.name().empty()) return;
      check_outages(record, ledger_.read_record(id));
      for (const ledger::SiteOutage& outage : record.site_log().outages())
        known_outages[id].insert(outage.SerializeAsString());
      auto& latest = latest_copies[{id, source.parse_lineage().generation()}];
      if (revision >= latest.first) latest = {revision, record};
    };
    for (const LedgerCopy& copy : restore.ledgers) {
      GroupCopy source;
      for (const KeyValue& entry : copy.entries) source.entries[entry.key] = entry;
      for (const KeyValue& entry : copy.entries) {
        if (entry.key.starts_with(bundle_prefix))
          add_copy(BundleId{*parse_key_id(entry.key)}, source, entry.revision, entry.value);
      }
    }
    for (const management::RecordPage& page : restore.pages) {
      const GroupCopy source = make_group_copy(page.settings());
      for (const management::CachedRecord& cached : page.records()) {
        add_copy(BundleId{cached.bundle_id()}, source, std::max(cached.revision(), cached.notice_revision()),
                 cached.revision() != 0 ? cached.record() : cached.notice());
      }
    }
    // The period and the bytes of the only interface, and the requests' key hashes.
    using Reports = std::pair<std::pair<uint32_t, uint64_t>, std::set<uint64_t>>;
    const auto add_reports = [](const ledger::BundleRecord& record, Reports& reports) {
      for (const QuotaCount& count : list_quota_counts(record))
        reports.first = std::max(reports.first, {count.period_start_day, count.used_bytes});
      for (const ledger::ApiRequest& request : record.api_requests()) reports.second.insert(request.key_hash());
    };
    std::map<BundleId, Reports> expected_reports;
    const auto serialize_state = [](ledger::SiteLog log) {
      log.clear_outages();
      return log.SerializeAsString();
    };
    std::map<BundleId, std::set<std::string>> latest_states;
    for (const auto& [source, latest] : latest_copies) {
      add_reports(latest.second, expected_reports[source.first]);
      latest_states[source.first].insert(serialize_state(latest.second.site_log()));
    }
    for (const auto& [id, expected] : expected_reports) {
      Reports actual;
      const ledger::BundleRecord record = ledger_.read_record(id);
      add_reports(record, actual);
      EXPECT_THAT(latest_states[id], testing::Contains(serialize_state(record.site_log())));
      for (const ledger::SiteOutage& outage : record.site_log().outages())
        EXPECT_THAT(known_outages[id], testing::Contains(outage.SerializeAsString()));
      EXPECT_EQ(actual, expected) << "subscriber " << to_underlying(id);
    }
  }

  // An entry of `restored` must include each outage of `copy` that has not expired.
  static void check_outages(const ledger::BundleRecord& copy, const ledger::BundleRecord& restored) {
    const auto& outages = restored.site_log().outages();
    for (const ledger::SiteOutage& outage : copy.site_log().outages()) {
      ASSERT_FALSE(outages.empty());
      if (from_log_time(get_end_time(outage)) + outage_retention < from_log_time(get_end_time(*outages.rbegin())))
        continue;
      EXPECT_TRUE(std::ranges::any_of(outages, [&](const ledger::SiteOutage& other) {
        return other.start_time() <= outage.start_time() && get_end_time(other) >= get_end_time(outage);
      })) << outage.ShortDebugString();
    }
  }

  // A survivor refuses the backup of another ledger, and a member with the disk of one changes no value.
  void check_foreign_copies(const MemoryRestore& restore, Duration backup_age, const RestoredLedger& expected) {
    TestLedger trial;
    if (!has_ledger_id_ || draw_index(2) == 0) trial.get_store().write_key(std::string(ledger_id_key), "trial");
    add_pool(trial.get_client(), {parse_prefix(candidate_pools.front()), {}, {}, 1});
    add_subscribers(trial.get_client(), {{"trial", Key{9}}});
    add_api_token(trial.get_client(), "trial", ApiRole::admin);
    // Without the record of a server, a process could be of release 0.3.0.
    const bool has_survivor = restore.ledgers.size() > 1 || (has_ledger_id_ && !restore.pages.empty());
    if (!has_survivor) return;
    MemoryRestore mixed = restore;
    mixed.ledgers.push_back(trial.copy_ledger());
    const RestoredLedger restored = ledger_.plan_restore(mixed, backup_age);
    EXPECT_THAT(restored.values, testing::ContainerEq(expected.values));
    EXPECT_THAT(restored.merge.report.warnings(), testing::Contains(testing::HasSubstr("is left out")));
    mixed = restore;
    mixed.ledgers.front() = trial.copy_ledger();
    EXPECT_THROW(std::ignore = ledger_.plan_restore(mixed, backup_age), std::invalid_argument);
  }

  void check_history_keys(const MemoryRestore& restore) {
    for (const LedgerCopy& copy : restore.ledgers) {
      for (const KeyValue& entry : copy.entries) {
        EXPECT_TRUE(find_key_rule(entry.key)) << entry.key;
        if (!entry.key.starts_with(outage_prefix) && !entry.key.starts_with(request_prefix) &&
            !entry.key.starts_with(audit_prefix) && !entry.key.starts_with(binding_history_prefix))
          continue;
        EXPECT_EQ(ledger_.get_store().read_key(entry.key).value, entry.value);
      }
    }
  }

  // A /56 that a pool divides in another way would cover the prefixes of other subscribers.
  void check_prefix_lengths() {
    std::vector<PrefixRange> ranges;
    for (const auto& [id, record] : ledger_.get_client().list_bundles()) {
      if (record.ipv6_prefix() == 0) continue;
      const auto length = static_cast<uint8_t>(record.ipv6_prefix_length() != 0 ? record.ipv6_prefix_length() : 64);
      const PrefixRange range(make_ipv6_prefix(record.ipv6_prefix(), length));
      for (const PrefixRange& other : ranges) EXPECT_FALSE(range.overlaps(other)) << "subscriber " << to_underlying(id);
      ranges.push_back(range);
      for (const Pool& pool : read_pools(ledger_.get_client())) {
        for (const PoolBlock& block : list_blocks(pool)) {
          const uint32_t offset = record.ipv4_address() - block.ipv4_prefix.address.to_ipv4();
          if (!block.contains(record.ipv4_address()) || block.get_addresses(offset) != get_addresses(record)) continue;
          EXPECT_EQ(length, pool.ipv6_length) << "subscriber " << to_underlying(id);
        }
      }
    }
  }

  std::mt19937_64 random_;
  TestLedger ledger_;
  model::State state_;
  WallTime outage_time_ = ledger_.now;
  // Earlier releases have created their ledgers without one.
  bool has_ledger_id_ = false;
  int command_count_ = 0;
  int completion_count_ = 0;
  uint32_t restored_last_id_ = 0;
  // Of all generations so far.
  std::vector<ModelledCopy<LedgerCopy>> ledger_copies_;
  std::vector<ModelledCopy<management::RecordPage>> process_copies_;
};

TEST(RandomRestoreTest, EqualsTheReferenceModel) {
  const uint64_t first_seed = read_environment_number("STACKBOND_FIRST_SEED", 1);
  const uint64_t seed_count = read_environment_number("STACKBOND_SEED_COUNT", 300);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    RandomHistory(seed).run_history();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace stackbond

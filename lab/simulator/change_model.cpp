#include "lab/simulator/change_model.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "ledger/keys.h"
#include "ledger/session_secret.h"
#include "wire/site_documents.h"

namespace stackbond::lab {
namespace {

constexpr Duration retry_interval = 50ms;
// Between two steps of a group key's rotation.
constexpr Duration rotation_step_interval = 1s;
// 198.19.0.0/16 is divided into the routed prefixes.
constexpr uint32_t first_routed_address = 0xc6130000;
constexpr uint8_t routed_prefix_length = 24;
constexpr uint16_t speed_step_duration_ms = 1500;

}  // namespace

ChangeModel::ChangeModel(const SimulationPlan& plan, VirtualGroup& group, TimePoint origin, EventSink& sink)
    : group_(group), events_(group.infrastructure.events), origin_(origin), sink_(sink), random_(plan.scenario.seed) {
  for (const SiteGroup& site_group : plan.scenario.groups) site_count_ += site_group.count;
  for (const OperatorChange& change : plan.changes)
    events_.schedule_at(origin + change.start, [this, &change] { apply_change(change); });
}

void ChangeModel::apply_change(const OperatorChange& change) {
  if (change.kind == ChangeKind::group_key) return start_key_rotation();
  if (!has_quorum()) return events_.schedule_after(retry_interval, [this, &change] { apply_change(change); });
  if (change.kind == ChangeKind::profile) return assign_profile(change);
  if (change.kind == ChangeKind::pool) return add_pool();
  if (change.kind == ChangeKind::speed_test) return start_speed_step(change);
  edit_record(change);
}

void ChangeModel::edit_record(const OperatorChange& change) {
  spdlog::info("changing the {} of site-{}", get_name(change.kind), change.site_index);
  ledger::BundleRecord record = group_.read_bundle_record(change.site_index);
  if (change.kind == ChangeKind::routed_prefix) {
    const uint32_t address = first_routed_address + (routed_prefix_count_++ << (32 - routed_prefix_length));
    record.add_routed_prefixes(IpPrefix{IpAddress::from_ipv4(address), routed_prefix_length}.to_string());
    return group_.write_bundle_record(change.site_index, record);
  }
  if (change.kind == ChangeKind::rate_plan) {
    record.set_down_rate_kbps(change.rate_kbps);
    record.set_up_rate_kbps(change.rate_kbps);
    sink_.record_event(
        {events_.get_time() - origin_, static_cast<uint32_t>(change.site_index), RatePlanSet{change.rate_kbps}});
  } else if (change.kind == ChangeKind::restriction) {
    record.set_is_restricted(!record.is_restricted());
  } else if (record.next_public_key().empty()) {
    const Key other_key = KeyPair::from_private_key(random_.generate_array<sizeof(Key)>()).public_key;
    record.set_next_public_key(to_byte_string(other_key));
    // A simulated site has one key, so only its first join can complete a rotation.
    if (record.epoch() == 0) record.mutable_public_key()->swap(*record.mutable_next_public_key());
  }
  record.set_has_unapplied_change(record.owner_id() != 0);
  group_.write_bundle_record(change.site_index, record);
}

void ChangeModel::assign_profile(const OperatorChange& change) {
  const std::string name = "rural";
  spdlog::info("setting a profile for site-{} and all later sites: {}", change.site_index, change.profile_text);
  ledger::ProfileRecord profile;
  profile.set_version(++profile_version_);
  profile.set_text(change.profile_text);
  group_.infrastructure.ledger.apply_transaction(
      {.writes = {{std::string(profile_prefix) + name, profile.SerializeAsString()}}});
  for (size_t index = 0; index < site_count_; ++index) {
    ledger::BundleRecord record = group_.read_bundle_record(index);
    if (record.profile().empty() == (index < change.site_index)) continue;
    record.set_profile(index < change.site_index ? "" : name);
    record.set_has_unapplied_change(record.owner_id() != 0);
    group_.write_bundle_record(index, record);
  }
}

// The new pool has the shards of the first one. Its addresses are alternately below and above those of the others.
void ChangeModel::add_pool() {
  LedgerModel& ledger = group_.infrastructure.ledger;
  std::vector<KeyValue> entries = ledger.read_prefix(pool_prefix);
  std::ranges::reverse(entries);
  ledger::PoolRecord pool;
  for (const KeyValue& entry : entries) {
    STACKBOND_CHECK(pool.ParseFromString(entry.value));
    pool.set_is_manual(true);
    pool.set_is_disabled(true);
    ledger.apply_transaction({.writes = {{entry.key, pool.SerializeAsString()}}});
  }
  const size_t index = entries.size();
  pool.set_ipv4_prefix(fmt::format("100.{}.{}.0/24", index % 2 == 0 ? 63 : 128, index));
  pool.set_ipv6_prefix(fmt::format("2001:db{}:{}::/48", index % 2 == 0 ? 7 : 9, index));
  pool.set_name("business");
  pool.clear_is_disabled();
  spdlog::info("adding the pool {}", pool.ipv4_prefix());
  ledger.apply_transaction({.writes = {{fmt::format("{}{}", pool_prefix, index), pool.SerializeAsString()}}});
}

void ChangeModel::start_speed_step(const OperatorChange& change) {
  const uint32_t owner_id = group_.read_bundle_record(change.site_index).owner_id();
  if (owner_id == 0) return;
  spdlog::info("testing the speed of channel {} of site-{}", change.channel_index, change.site_index);
  const SpeedStep step{random_.generate_uint64() | 1, static_cast<ChannelIndex>(change.channel_index),
                       change.is_upstream, change.rate_kbps, speed_step_duration_ms};
  management::Request request;
  request.add_bundle_ids(to_underlying(get_bundle_id(change.site_index)));
  request.set_speed_step(to_byte_string(encode_to_bytes(step)));
  group_.query_process(get_server_host(owner_id - 1), request, [](const auto& /*response*/) {});
}

// All processes share one keyring, so the step that only adds the new key would have no effect.
void ChangeModel::start_key_rotation() {
  GroupKeyring& keyring = group_.get_keyring();
  if (keyring.get_keys().size() > 1) return;
  spdlog::info("changing the primary group key");
  keyring.set_keys({random_.generate_array<sizeof(Key)>(), keyring.get_keys().front()});
  events_.schedule_after(rotation_step_interval, [this] { rewrap_session_secrets(); });
}

void ChangeModel::rewrap_session_secrets() {
  if (!has_quorum() || !are_servers_responsive())
    return events_.schedule_after(retry_interval, [this] { rewrap_session_secrets(); });
  for (size_t index = 0; index < site_count_; ++index) {
    ledger::BundleRecord record = group_.read_bundle_record(index);
    if (!stackbond::rewrap_session_secrets(group_.get_keyring(), get_bundle_id(index), record, random_)) continue;
    record.set_has_unapplied_change(record.owner_id() != 0);
    group_.infrastructure.ledger.apply_transaction(
        {.writes = {{make_bundle_key(get_bundle_id(index)), record.SerializeAsString()}}});
  }
  events_.schedule_after(rotation_step_interval, [this] {
    spdlog::info("removing the previous group key");
    group_.get_keyring().set_keys({group_.get_keyring().get_keys().front()});
  });
}

bool ChangeModel::has_quorum() const { return group_.infrastructure.ledger.get_leader_host().has_value(); }

// `stackbondctl key rewrap` requires an answer from the servers.
bool ChangeModel::are_servers_responsive() const {
  return std::ranges::all_of(
      group_.servers, [](VirtualServer& server) { return server.is_running() && !server.get_thread(0).is_paused(); });
}

}  // namespace stackbond::lab

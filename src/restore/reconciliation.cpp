#include "restore/reconciliation.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "ledger/account_record.h"
#include "ledger/keys.h"
#include "ledger/settings_copy.h"
#include "ledger/shard_layout.h"
#include "ledger/shard_notice.h"
#include "ledger/subscriber_record.h"
#include "provisioning/ledger_client.h"
#include "provisioning/prefix_range.h"
#include "provisioning/provisioning_keys.h"
#include "provisioning/radius_records.h"
#include "provisioning/record_editor.h"
#include "provisioning/record_origin.h"
#include "restore/field_replacement.h"
#include "restore/lineage.h"
#include "restore/outage_policy_restore.h"

namespace stackbond {
namespace {

// Covers the commits that a coordinator had not seen when its watch ended.
constexpr uint32_t epoch_margin = 1000;
// A restored epoch is at least the number of seconds since this day. That is above the epochs that no process
// remembers, also after an earlier restore, as long as a bundle averages less than one new epoch per second.
constexpr std::chrono::sys_days epoch_origin = std::chrono::year(2026) / 1 / 1;
// Without a complete answer, this many identifiers are skipped, because unknown subscribers may have them.
constexpr uint32_t identifier_margin = 1'000'000;
// An earlier restore of the same backup has skipped that margin too, so it grows with the backup's age: at this rate
// at first, and then by one per second.
constexpr int64_t skipped_identifiers_per_second = 100;
constexpr int64_t fast_skip_duration_s = std::chrono::days(2) / 1s;

// In ascending order of trust.
enum class Source { backup, fence, gateway, server };

// The copy of a record that provides a FieldGroup.
struct FieldSource {
  RecordVersion version;
  // Null for the backup's record.
  const management::CachedRecord* cached = nullptr;
};

struct MergedRecord {
  BundleId id{};
  ledger::BundleRecord record;
  Source source = Source::backup;
  Revision revision = 0;
  // The latest copy with a revision that shows the bindings of `record`, or null if none is newer than the backup.
  // Valid until apply_latest_copies().
  const management::CachedRecord* binding_copy = nullptr;
  uint32_t highest_epoch = 0;
  // Among the running processes' copies, apart from epoch 0 and those of fences.
  uint32_t lowest_epoch = UINT32_MAX;
  // The highest epoch at which a gateway's copy has no address.
  uint32_t unbound_epoch = 0;
  // Empty for a newer subscriber.
  ledger::BundleRecord backup_record;
  // This shows that the running processes have used the backup's cluster.
  bool has_copy_of_backup_epoch = false;
  bool has_traffic = false;
  // By FieldGroup: those of `record`, and those with the highest version among the whole copies.
  std::array<FieldSource, field_group_count> field_sources;
  std::array<FieldSource, field_group_count> latest_sources;

  FieldSource& get_field_source(FieldGroup group) { return field_sources.at(static_cast<size_t>(group)); }

  // This does not prove a removal: an earlier restore may have cleared the address.
  [[nodiscard]] bool has_stale_bindings() const { return unbound_epoch > record.epoch(); }
  [[nodiscard]] bool may_have_copy_of_earlier_cluster() const {
    return uint64_t{lowest_epoch} + epoch_margin <= highest_epoch;
  }
};

LedgerContents extract_prefix(LedgerContents& contents, std::string_view prefix) {
  LedgerContents extracted;
  auto entry = contents.lower_bound(std::string(prefix));
  while (entry != contents.end() && entry->first.starts_with(prefix)) extracted.insert(contents.extract(entry++));
  return extracted;
}

bool is_from_gateway(const management::CachedRecord& cached) { return cached.revision() == 0; }

void update_latest_copies(MergedRecord& merged, const ledger::BundleRecord& record, Revision revision,
                          const management::CachedRecord* cached) {
  for (size_t index = 0; index < field_group_count; ++index) {
    FieldSource& latest = merged.latest_sources.at(index);
    const RecordVersion version = get_field_version(record, static_cast<FieldGroup>(index), revision);
    if (version > latest.version) latest = {version, cached};
  }
}

// Each restore raises every epoch, so the revisions of two copies with the same epoch are those of one cluster.
void merge_server_record(MergedRecord& merged, const ledger::BundleRecord& record,
                         const management::CachedRecord& cached) {
  update_latest_copies(merged, record, cached.revision(), &cached);
  const auto order = std::pair(record.epoch(), cached.revision()) <=> std::pair(merged.record.epoch(), merged.revision);
  if (std::is_lt(order) || (std::is_eq(order) && merged.source != Source::fence)) return;
  merged.record = record;
  merged.source = cached.is_from_fence() ? Source::fence : Source::server;
  merged.revision = cached.revision();
  merged.binding_copy = &cached;
}

void merge_gateway_record(MergedRecord& merged, const ledger::BundleRecord& fenced) {
  ledger::BundleRecord& record = merged.record;
  if (record.gateway_id() == 0) record.set_gateway_id(fenced.gateway_id());
  const bool is_newer =
      fenced.epoch() > record.epoch() || (fenced.epoch() == record.epoch() && merged.source == Source::backup);
  if (!is_newer || fenced.ipv4_address() == 0 || record.is_removed()) return;
  replace_addresses(record, fenced);
  record.MergeFrom(fenced);
  merged.source = std::max(merged.source, Source::gateway);
}

// A change of the routed prefixes raises no epoch, so the revisions order the copies of one cluster.
struct PrefixVersion {
  uint32_t epoch = 0;
  Revision revision = 0;

  [[nodiscard]] bool is_newer_than(const PrefixVersion& other) const {
    const bool may_span_restore = std::max(epoch, other.epoch) - std::min(epoch, other.epoch) >= epoch_margin;
    return may_span_restore ? epoch > other.epoch : revision > other.revision;
  }
};

// Call this after every merge_server_record(), and before merge_gateway_record() changes the epochs.
void merge_gateway_prefixes(std::map<uint32_t, MergedRecord>& records, const GroupKnowledge& knowledge) {
  std::map<uint32_t, PrefixVersion> versions;
  for (const management::CachedRecord& cached : knowledge.records) {
    if (cached.notice_revision() == 0) continue;
    MergedRecord& merged = records.at(cached.bundle_id());
    const auto fenced = parse_ledger_record<ledger::BundleRecord>({"", cached.record()});
    const PrefixVersion version{fenced.epoch(), cached.notice_revision()};
    PrefixVersion& merged_version =
        versions.try_emplace(cached.bundle_id(), PrefixVersion{merged.record.epoch(), merged.revision}).first->second;
    if (fenced.ipv4_address() == 0 || merged.record.is_removed() || !version.is_newer_than(merged_version)) continue;
    merged_version = version;
    merged.binding_copy = &cached;
    replace_routed_prefixes(merged.record, cached);
    if (cached.binding_origins().empty()) continue;
    *merged.record.mutable_binding_origins() =
        parse_ledger_record<ledger::BundleRecord>({"", cached.binding_origins()}).binding_origins();
  }
}

// The copy with the highest epoch can have older values than another one, if a restore wrote them.
void apply_latest_copies(MergedRecord& merged) {
  ledger::BundleRecord& record = merged.record;
  const Revision notice_revision = merged.binding_copy == nullptr ? 0 : merged.binding_copy->notice_revision();
  for (const FieldGroup group : binding_groups) {
    merged.get_field_source(group) = {get_field_version(record, group, std::max(merged.revision, notice_revision)),
                                      merged.binding_copy};
  }
  const auto try_apply_latest = [&](FieldGroup group) {
    const FieldSource& latest = merged.latest_sources.at(static_cast<size_t>(group));
    if (latest.version <= merged.get_field_source(group).version) return false;
    merged.get_field_source(group) = latest;
    replace_fields(record,
                   latest.cached == nullptr ? merged.backup_record
                                            : parse_ledger_record<ledger::BundleRecord>({"", latest.cached->record()}),
                   group);
    return true;
  };
  const uint32_t epoch = record.epoch();
  const bool was_removed = record.is_removed();
  for (const FieldGroup group : setting_groups) try_apply_latest(group);
  // A removal that a restore has inferred from a gateway's copy has the version of the address.
  if (!try_apply_latest(FieldGroup::address) && was_removed) record.set_is_removed(true);
  try_apply_latest(FieldGroup::routed_prefixes);
  if (record.is_removed()) mark_removed(record);
  record.set_epoch(epoch);
}

std::vector<MergedRecord> merge_records(const LedgerContents& bundle_entries, Revision backup_revision,
                                        const GroupKnowledge& knowledge) {
  std::map<uint32_t, MergedRecord> records;
  for (const auto& [key, value] : bundle_entries) {
    const auto record = parse_ledger_record<ledger::BundleRecord>({key, value});
    MergedRecord& merged = records[parse_key_id(key).value()];
    merged = {.record = record, .revision = backup_revision, .highest_epoch = record.epoch(), .backup_record = record};
    update_latest_copies(merged, record, backup_revision, nullptr);
  }
  std::vector<std::pair<uint32_t, ledger::BundleRecord>> gateway_records;
  for (const management::CachedRecord& cached : knowledge.records) {
    auto record =
        parse_ledger_record<ledger::BundleRecord>({make_bundle_key(BundleId{cached.bundle_id()}), cached.record()});
    if (cached.shard_id() != 0) record.set_gateway_id(cached.shard_id());
    MergedRecord& merged = records[cached.bundle_id()];
    merged.highest_epoch = std::max(merged.highest_epoch, record.epoch());
    if (record.epoch() != 0 && !cached.is_from_fence())
      merged.lowest_epoch = std::min(merged.lowest_epoch, record.epoch());
    merged.has_copy_of_backup_epoch |=
        !merged.backup_record.name().empty() && record.epoch() == merged.backup_record.epoch();
    if (is_from_gateway(cached)) {
      merged.has_traffic |= sum_traffic_bytes(parse_ledger_record<ledger::Account>({"", cached.account()})) > 0;
      if (record.ipv4_address() == 0) merged.unbound_epoch = std::max(merged.unbound_epoch, record.epoch());
      gateway_records.emplace_back(cached.bundle_id(), std::move(record));
    } else {
      merge_server_record(merged, record, cached);
    }
  }
  for (auto& [id, merged] : records) {
    for (const FieldGroup group : setting_groups)
      merged.get_field_source(group).version = get_field_version(merged.record, group, merged.revision);
    // No watch updates a fence's copy, and a suspended subscriber gets no new owner.
    if (merged.source == Source::fence && merged.record.epoch() < merged.highest_epoch)
      merged.record.clear_is_suspended();
  }
  merge_gateway_prefixes(records, knowledge);
  for (const auto& [id, record] : gateway_records) merge_gateway_record(records[id], record);
  std::vector<MergedRecord> result;
  for (auto& [id, merged] : records) {
    apply_latest_copies(merged);
    result.emplace_back(std::move(merged)).id = BundleId{id};
  }
  return result;
}

// Puts the latest claims first. A binding has one subscriber at each revision, so of two copies that show it, the later
// one is right, whether it is a server's or a gateway's.
void sort_by_binding_version(std::vector<MergedRecord>& records, FieldGroup group, const GroupKnowledge& knowledge,
                             uint64_t backup_generation) {
  uint64_t latest_generation = backup_generation;
  for (const management::CachedRecord& cached : knowledge.records)
    latest_generation = std::max(latest_generation, cached.generation());
  const auto get_version = [&](const management::CachedRecord* cached) {
    if (cached == nullptr) return std::pair(backup_generation, Revision{0});
    return std::pair(cached->has_generation() ? cached->generation() : latest_generation,
                     std::max(cached->revision(), cached->notice_revision()));
  };
  std::ranges::sort(records, std::greater(), [&](const MergedRecord& merged) {
    const management::CachedRecord* cached = merged.field_sources.at(static_cast<size_t>(group)).cached;
    return std::tuple(!merged.has_stale_bindings(), get_version(cached), merged.source, merged.revision, merged.id);
  });
}

// Only a site with a key has traffic, so a subscriber that has both traffic and no key has enrolled since the backup.
void restore_token(MergedRecord& merged, Reconciliation& result) {
  ledger::BundleRecord& record = merged.record;
  if (!merged.has_traffic || merged.source == Source::server || !record.public_key().empty() ||
      !record.has_enrolment() || record.enrolment().is_used())
    return;
  record.mutable_enrolment()->set_is_used(true);
  result.warnings.push_back(fmt::format(
      "subscriber {} has enrolled since the backup, and no server knew its key: it needs that key or a new token",
      record.name()));
}

void release_bundle(MergedRecord& merged, uint32_t min_epoch) {
  ledger::BundleRecord& record = merged.record;
  record.set_epoch(std::max(merged.highest_epoch + epoch_margin, min_epoch));
  record.set_is_resigned(record.is_resigned() || record.owner_id() != 0);
  // The owner runs until it notices the restored ledger, so a suspension needs a confirmation.
  if (record.owner_id() != 0) record.set_fenced_owner_id(record.owner_id());
  record.clear_owner_id();
  record.clear_owner_incarnation();
}

void store_origins(MergedRecord& merged) {
  for (size_t index = 0; index < field_group_count; ++index)
    set_origin(merged.record, static_cast<FieldGroup>(index), merged.field_sources.at(index).version);
}

LedgerContents select_entries(const LedgerContents& contents, const std::string& key_prefix) {
  return {contents.lower_bound(key_prefix), contents.lower_bound(key_prefix + '\xff')};
}

// Describes the pool, or the subscriber other than `id_text`, that has a part of `prefix`.
std::optional<std::string> find_overlap_holder(const IpPrefix& prefix, const std::string& id_text,
                                               const LedgerContents& contents) {
  const auto has_overlap = [range = PrefixRange(prefix)](std::string_view text) {
    const std::optional<IpPrefix> other = IpPrefix::parse(text);
    return other && range.overlaps(PrefixRange(*other));
  };
  for (const auto& [key, value] : select_entries(contents, std::string(pool_prefix))) {
    const auto pool = parse_ledger_record<ledger::PoolRecord>({key, value});
    if (has_overlap(pool.ipv4_prefix()) || has_overlap(pool.ipv6_prefix())) return "the pool " + pool.ipv4_prefix();
  }
  for (const std::string& text : list_overlap_text_prefixes(prefix)) {
    for (const auto& [key, holder] : select_entries(contents, std::string(route_prefix) + text)) {
      if (holder != id_text && has_overlap(key.substr(route_prefix.size()))) return "the subscriber with id " + holder;
    }
  }
  return std::nullopt;
}

// Gives `binding` to the subscriber `id_text`, or describes who has it or a part of it.
std::optional<std::string> claim_binding(const std::string& binding, const std::string& id_text,
                                         LedgerContents& contents) {
  const std::string key = make_binding_key(binding);
  const std::optional<IpPrefix> prefix = key.starts_with(route_prefix) ? IpPrefix::parse(binding) : std::nullopt;
  if (auto holder = prefix ? find_overlap_holder(*prefix, id_text, contents) : std::nullopt) return holder;
  const std::string& holder = contents.try_emplace(key, id_text).first->second;
  return holder == id_text ? std::nullopt : std::optional("the subscriber with id " + holder);
}

// Call this after every try_restore_binding(): the quarantine of a binding that another subscriber uses has ended.
void restore_quarantine(MergedRecord& merged, LedgerContents& contents) {
  const std::string id_text = std::to_string(to_underlying(merged.id));
  const auto is_reused = [&](const std::string& binding) {
    return claim_binding(binding, id_text, contents).has_value();
  };
  auto& bindings = *merged.record.mutable_quarantined_bindings();
  bindings.erase(std::remove_if(bindings.begin(), bindings.end(), is_reused), bindings.end());
}

// An older record loses a binding that was freed and given to another subscriber since.
bool try_restore_binding(const MergedRecord& merged, const std::string& binding, Reconciliation& result) {
  const std::optional<std::string> holder =
      claim_binding(binding, std::to_string(to_underlying(merged.id)), result.contents);
  if (!holder) return true;
  result.warnings.push_back(
      fmt::format("subscriber {} has lost {}, which now belongs to {}", merged.record.name(), binding, *holder));
  return false;
}

void restore_address(MergedRecord& merged, Reconciliation& result) {
  ledger::BundleRecord& record = merged.record;
  if (record.ipv4_address() == 0 ||
      try_restore_binding(merged, IpAddress::from_ipv4(record.ipv4_address()).to_string(), result))
    return;
  record.clear_ipv4_address();
  record.clear_ipv6_prefix();
  record.clear_is_resigned();
}

void restore_routed_prefixes(MergedRecord& merged, Reconciliation& result) {
  ledger::BundleRecord& record = merged.record;
  const auto is_lost = [&](const std::string& prefix) { return !try_restore_binding(merged, prefix, result); };
  const auto bind_prefixes = [&](auto& prefixes) {
    prefixes.erase(std::remove_if(prefixes.begin(), prefixes.end(), is_lost), prefixes.end());
  };
  bind_prefixes(*record.mutable_routed_prefixes());
  // These return to the subscriber when its CoA ends.
  if (!record.radius_state().coa().base().routed_prefixes().empty())
    bind_prefixes(*record.mutable_radius_state()->mutable_coa()->mutable_base()->mutable_routed_prefixes());
}

// A name is reused only after a removal, and always with a higher identifier.
void restore_names(std::vector<MergedRecord>& records, LedgerContents& contents) {
  std::map<std::string, BundleId> highest_ids;
  for (const MergedRecord& merged : records) {
    BundleId& highest_id = highest_ids[merged.record.name()];
    highest_id = std::max(highest_id, merged.id);
  }
  for (const auto& [name, id] : highest_ids) contents[make_name_key(name)] = std::to_string(to_underlying(id));
  for (MergedRecord& merged : records) {
    if (merged.id != highest_ids.at(merged.record.name())) mark_removed(merged.record);
  }
}

void restore_last_identifier(const std::vector<MergedRecord>& records, bool is_complete, const ChangeStamp& stamp,
                             LedgerContents& contents) {
  std::string& value = contents[std::string(last_id_key)];
  uint32_t last_id = 0;
  if (!value.empty() && !absl::SimpleAtoi(value, &last_id))
    throw std::runtime_error("the backup's last_id is no number");
  for (const MergedRecord& merged : records) last_id = std::max(last_id, to_underlying(merged.id));
  const int64_t age_s = std::max<int64_t>((stamp.time - stamp.earliest_time) / 1s, 0);
  const int64_t margin =
      identifier_margin + age_s + (skipped_identifiers_per_second - 1) * std::min(age_s, fast_skip_duration_s);
  value = std::to_string(last_id + (is_complete ? 0 : std::min<int64_t>(margin, (UINT32_MAX - last_id) / 2)));
}

// Only settings of a later generation, or above `min_revision`, replace those of the backup.
void restore_settings(const GroupKnowledge& knowledge, Revision min_revision, Reconciliation& result) {
  const uint64_t backup_generation = read_lineage(result.contents).generation();
  std::map<std::string, LedgerVersion> versions;
  for (const auto& [key, value] : select_entries(result.contents, std::string(pool_prefix)))
    versions[key] = {backup_generation, 0};
  for (const management::CachedSettings& settings : knowledge.settings) {
    const uint64_t generation = find_generation(settings, knowledge, backup_generation);
    for (const auto& [key, entry] : settings.entries()) {
      if (key == outage_policy_key) continue;
      if (!key.starts_with(pool_prefix)) versions.try_emplace(key, backup_generation, min_revision);
      const LedgerVersion version{generation, entry.revision()};
      if (version <= versions[key]) continue;
      versions[key] = version;
      result.contents[key] = entry.value();
    }
  }
  // A deletion has no revision. A revived drain can stop traffic, so a drain stays only if no process lacks it.
  for (const std::string_view prefix : {drained_server_prefix, drained_gateway_prefix}) {
    for (const auto& drain : extract_prefix(result.contents, prefix)) {
      const size_t copy_count = std::ranges::count_if(
          knowledge.settings, [&](const auto& settings) { return settings.entries().contains(drain.first); });
      const bool is_kept = copy_count == knowledge.settings.size();
      if (is_kept) result.contents.insert(drain);
      if (!is_kept && copy_count == 0) continue;
      result.warnings.push_back(
          fmt::format("the {} with id {} {}", prefix == drained_server_prefix ? "server" : "gateway",
                      parse_key_id(drain.first).value_or(0),
                      is_kept ? "is drained" : "is not drained now, because only some processes knew of its drain"));
    }
  }
}

void check_counter_sources(const std::vector<MergedRecord>& records, const GroupKnowledge& knowledge,
                           Reconciliation& result) {
  std::set<uint32_t> shard_ids;
  for (const MergedRecord& merged : records) shard_ids.insert(merged.record.gateway_id());
  shard_ids.erase(0);
  for (const auto& [shard_id, shard] : knowledge.shards) shard_ids.erase(to_underlying(shard_id));
  // Any chunk makes the next holder list an outage.
  for (const uint32_t shard_id : shard_ids)
    result.accounts.try_emplace(make_account_prefix(static_cast<ShardId>(shard_id)) + "0");
  for (const management::CachedRecord& cached : knowledge.records) {
    if (is_from_gateway(cached)) shard_ids.erase(cached.shard_id());
  }
  result.has_all_counters = shard_ids.empty();
  if (result.has_all_counters) return;
  result.warnings.push_back(fmt::format(
      "no gateway had the counters of the shards {}: their bundles without a running owner have the usage of "
      "a remaining ledger member, or else the backup's",
      fmt::join(shard_ids, ", ")));
}

// Returns the identifiers of the members that the operator has declared stopped.
std::set<uint32_t> evict_members(const GroupKnowledge& knowledge, LedgerContents& contents) {
  std::set<uint32_t> stopped_ids;
  for (const auto& [key, value] : extract_prefix(contents, member_prefix)) {
    auto member = parse_ledger_record<ledger::MemberRecord>({key, value});
    member.set_is_evicted(true);
    const SocketAddress address = SocketAddress::parse(member.control_address()).value_or(SocketAddress());
    // It has returned since the backup, so it must confirm suspensions.
    if (knowledge.server_addresses.contains(address)) member.clear_has_left();
    if (knowledge.stopped_addresses.contains(address)) stopped_ids.insert(parse_key_id(key).value_or(0));
    contents[key] = member.SerializeAsString();
  }
  return stopped_ids;
}

SocketAddress parse_process_address(const std::string& key, const std::string& value) {
  const std::string text = key.starts_with(member_prefix)
                               ? parse_ledger_record<ledger::MemberRecord>({key, value}).control_address()
                               : parse_ledger_record<ledger::GatewayRecord>({key, value}).trunk_address();
  return SocketAddress::parse(text).value_or(SocketAddress());
}

// A deletion has no revision, so a server or a gateway counts as removed only if no process has its record, and one
// has read the ledger up to that record's revision. Returns the erased records.
LedgerContents erase_removed_processes(const GroupKnowledge& knowledge, Revision backup_revision,
                                       const KeyRevisions& process_revisions, Reconciliation& result) {
  const Revision read_revision = find_read_revision(knowledge, read_lineage(result.contents).generation());
  std::set<std::string> known_keys;
  // The processes that have answered, and that the copies lack because they are stale.
  std::set<SocketAddress> unlisted_addresses = knowledge.server_addresses;
  unlisted_addresses.insert(knowledge.gateway_addresses.begin(), knowledge.gateway_addresses.end());
  for (const management::CachedSettings& settings : knowledge.settings) {
    for (const auto& [key, value] : settings.process_records()) {
      known_keys.insert(key);
      unlisted_addresses.erase(parse_process_address(key, value));
    }
  }
  if (known_keys.empty()) return {};
  LedgerContents erased;
  for (const auto& [key, value] : select_entries(result.contents, std::string(group_prefix))) {
    if (!is_process_key(key) || known_keys.contains(key)) continue;
    const Revision revision = process_revisions.contains(key) ? process_revisions.at(key) : backup_revision;
    const SocketAddress address = parse_process_address(key, value);
    if (revision == 0 || read_revision < revision || unlisted_addresses.contains(address)) continue;
    erased.insert(result.contents.extract(key));
    result.warnings.push_back(fmt::format("the {} with id {} was removed after the backup, and stays removed",
                                          key.starts_with(member_prefix) ? "server" : "gateway",
                                          parse_key_id(key).value_or(0)));
  }
  return erased;
}

// Returns whether the fenced owner is removed, and had shut down before the backup. If the bundle has a later epoch
// than the backup's, that server may have returned, and it may still run.
bool has_removed_owner_left(const MergedRecord& merged, const LedgerContents& removed_processes) {
  const auto entry = removed_processes.find(make_member_key(static_cast<ServerId>(merged.record.fenced_owner_id())));
  return entry != removed_processes.end() && merged.highest_epoch == merged.backup_record.epoch() &&
         parse_ledger_record<ledger::MemberRecord>({entry->first, entry->second}).has_left();
}

// A shard stays with the gateway that serves it, so no other one starts to while that process still runs. Any other
// shard is placed anew.
void restore_shards(const GroupKnowledge& knowledge, WallTime now, LedgerContents& contents) {
  const LedgerContents backup_shards = extract_prefix(contents, shard_prefix);
  for (auto [shard_id, shard] : knowledge.shards) {
    if (const auto entry = backup_shards.find(make_shard_key(shard_id)); entry != backup_shards.end())
      *shard.mutable_outages() = parse_ledger_record<ledger::ShardRecord>({entry->first, entry->second}).outages();
    // No standby has a replica of this tenure, so the next holder reads the counters from the ledger.
    shard.set_tenure(to_stored_time(now));
    contents[make_shard_key(shard_id)] = shard.SerializeAsString();
  }
}

// Returns the shard of the block that has `address`, or 0.
uint32_t find_pool_shard(const LedgerContents& pools, uint32_t address) {
  for (const auto& [key, value] : pools) {
    for (const PoolBlock& block : list_pool_blocks(parse_ledger_record<ledger::PoolRecord>({key, value}))) {
      if (block.contains(address)) return to_underlying(block.shard_id);
    }
  }
  return 0;
}

// The backup may lack a pool, and a gateway of release 0.2.0 does not report a bundle's shard.
void match_pools(std::vector<MergedRecord>& records, Reconciliation& result) {
  LedgerContents pools = extract_prefix(result.contents, pool_prefix);
  size_t unmatched_count = 0;
  for (MergedRecord& merged : records) {
    if (merged.record.ipv4_address() == 0) continue;
    const uint32_t shard_id = find_pool_shard(pools, merged.record.ipv4_address());
    if (shard_id != 0 && merged.record.gateway_id() == 0) merged.record.set_gateway_id(shard_id);
    unmatched_count += shard_id == 0;
  }
  result.contents.merge(pools);
  if (unmatched_count > 0) {
    result.has_all_pools = false;
    result.warnings.push_back(
        fmt::format("{} addresses are in no pool of the backup: add the missing pools again", unmatched_count));
  }
}

// A subscriber keeps its shard when it is removed, or moves to another pool.
void check_shard_pools(const std::vector<MergedRecord>& records, Reconciliation& result) {
  std::set<uint32_t> shard_ids;
  for (const MergedRecord& merged : records) shard_ids.insert(merged.record.gateway_id());
  shard_ids.erase(0);
  for (const auto& [key, value] : select_entries(result.contents, std::string(pool_prefix))) {
    for (const PoolBlock& block : list_pool_blocks(parse_ledger_record<ledger::PoolRecord>({key, value})))
      shard_ids.erase(to_underlying(block.shard_id));
  }
  if (shard_ids.empty()) return;
  result.has_all_pools = false;
  result.warnings.push_back(fmt::format("the shards {} have subscribers and no pool: add the missing pools again",
                                        fmt::join(shard_ids, ", ")));
}

}  // namespace

void merge_accounts(LedgerContents& accounts, const GroupKnowledge& knowledge) {
  std::map<std::string, ledger::AccountChunk> chunks;
  std::set<uint32_t> gateway_account_ids;
  for (const management::CachedRecord& cached : knowledge.records) {
    if (is_from_gateway(cached) && !cached.account().empty()) gateway_account_ids.insert(cached.bundle_id());
  }
  for (const management::CachedRecord& cached : knowledge.records) {
    if (cached.account().empty() || (!is_from_gateway(cached) && gateway_account_ids.contains(cached.bundle_id())))
      continue;
    const std::string key = make_account_prefix(static_cast<ShardId>(cached.shard_id())) +
                            std::to_string(cached.bundle_id() / account_chunk_size);
    if (!chunks.contains(key)) chunks[key] = parse_ledger_record<ledger::AccountChunk>({key, accounts[key]});
    merge_account(parse_ledger_record<ledger::Account>({key, cached.account()}), chunks[key]);
  }
  for (const auto& [key, chunk] : chunks) accounts[key] = chunk.SerializeAsString();
}

Reconciliation reconcile_backup(LedgerContents contents, const GroupKnowledge& knowledge, const ChangeStamp& stamp,
                                Revision backup_revision, const KeyRevisions& process_revisions) {
  std::vector<MergedRecord> records =
      merge_records(extract_prefix(contents, bundle_prefix), backup_revision, knowledge);
  const uint64_t backup_generation = read_lineage(contents).generation();
  sort_by_binding_version(records, FieldGroup::routed_prefixes, knowledge, backup_generation);
  for (const std::string_view index_prefix : {name_prefix, address_prefix, route_prefix})
    extract_prefix(contents, index_prefix);
  for (const std::string_view key : {rebalance_key, allocation_cursors_key, import_lock_key})
    contents.erase(std::string(key));
  extract_prefix(contents, std::string(ledger_prefix) + "notices/");
  extract_prefix(contents, radius::accounting_prefix);
  add_newer_processes(knowledge, backup_revision, contents);
  const std::set<uint32_t> stopped_server_ids = evict_members(knowledge, contents);
  restore_shards(knowledge, stamp.time, contents);
  Reconciliation result{.contents = std::move(contents), .subscriber_count = records.size()};
  LedgerContents removed_processes;
  // The revisions of an earlier cluster can exceed those of newer records, and earlier versions wrote no lineage.
  if (std::ranges::none_of(records, &MergedRecord::may_have_copy_of_earlier_cluster))
    removed_processes = erase_removed_processes(knowledge, backup_revision, process_revisions, result);
  result.accounts = extract_prefix(result.contents, account_chunk_prefix);
  merge_accounts(result.accounts, knowledge);
  check_counter_sources(records, knowledge, result);
  const Revision min_revision =
      std::ranges::any_of(records, &MergedRecord::has_copy_of_backup_epoch) ? backup_revision : 0;
  restore_settings(knowledge, min_revision, result);
  restore_outage_policy(knowledge, backup_revision, min_revision, result.contents);
  const auto min_epoch = static_cast<uint32_t>(std::clamp<int64_t>((stamp.time - epoch_origin) / 1s, 0, INT32_MAX));
  for (MergedRecord& merged : records) {
    if (merged.record.name().empty()) {
      merged.record.set_name(fmt::format("recovered-{}", to_underlying(merged.id)));
      merged.record.set_is_removed(merged.record.ipv4_address() == 0);
      if (merged.record.is_removed()) merged.get_field_source(FieldGroup::address).version = {merged.unbound_epoch, 0};
      result.warnings.push_back(fmt::format("only a gateway knew subscriber {}: {}", merged.record.name(),
                                            merged.record.is_removed()
                                                ? "it had no address, so it is removed and keeps its usage"
                                                : "it keeps its address, and cannot join until it has a public key"));
    } else if (merged.backup_record.name().empty()) {
      ++result.recovered_count;
    }
  }
  restore_names(records, result.contents);
  for (MergedRecord& merged : records) restore_routed_prefixes(merged, result);
  sort_by_binding_version(records, FieldGroup::address, knowledge, backup_generation);
  for (MergedRecord& merged : records) {
    if (merged.has_stale_bindings() && !merged.record.is_removed()) {
      result.warnings.push_back(fmt::format(
          "a gateway has a newer record of subscriber {} without an address: if it was removed, remove it again",
          merged.record.name()));
    }
    restore_token(merged, result);
    release_bundle(merged, min_epoch);
    if (knowledge.are_all_servers_stopped || stopped_server_ids.contains(merged.record.fenced_owner_id()) ||
        has_removed_owner_left(merged, removed_processes))
      merged.record.clear_fenced_owner_id();
    restore_address(merged, result);
  }
  for (MergedRecord& merged : records) restore_quarantine(merged, result.contents);
  match_pools(records, result);
  check_shard_pools(records, result);
  restore_last_identifier(records, knowledge.is_complete, stamp, result.contents);
  for (MergedRecord& merged : records) {
    store_origins(merged);
    result.contents[make_bundle_key(merged.id)] = merged.record.SerializeAsString();
    const Transaction::Write notice = make_notice(merged.id, merged.record);
    result.contents[notice.key] = notice.value.value_or("");
    for (const auto& [key, value] : make_history_writes(merged.id, merged.backup_record, merged.record, stamp))
      result.contents[key] = value.value_or("");
  }
  const auto [key, value] =
      make_audit_write(restore_subject, "restore", {"backup_time=" + format_wall_time(stamp.earliest_time)}, stamp);
  result.contents[key] = value.value_or("");
  return result;
}

}  // namespace stackbond

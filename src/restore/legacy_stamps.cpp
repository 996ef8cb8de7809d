#include "restore/legacy_stamps.h"

#include <boost/endian/conversion.hpp>

#include "crypto/primitives.h"
#include "ledger/keys.h"
#include "provisioning/coa_override.h"
#include "provisioning/subscriber_stamps.h"

namespace stackbond {
namespace {

// The settings whose values each origin's digest covers, in the order of the stored lists. The origin of a setting is
// the first one that lists it.
using OriginLayout = std::vector<std::vector<Setting>>;

const OriginLayout& get_origin_layout(bool is_binding) {
  static const OriginLayout binding_layout{{Setting::address}, {Setting::routed_prefixes}};
  static const OriginLayout setting_layout{{Setting::name, Setting::removal},
                                           {Setting::public_key},
                                           {Setting::next_public_key, Setting::public_key},
                                           {Setting::enrolment},
                                           {Setting::suspension},
                                           {Setting::down_rate},
                                           {Setting::up_rate}};
  return is_binding ? binding_layout : setting_layout;
}

uint64_t compute_origin_digest(const ledger::BundleRecord& record, const std::vector<Setting>& settings) {
  const ledger::BundleRecord lasting_record = revert_coa_settings(record);
  ledger::BundleRecord fields;
  for (const Setting setting : settings) copy_setting(lasting_record, setting, fields);
  if (settings.front() == Setting::enrolment) fields.mutable_enrolment();
  return boost::endian::load_big_u64(compute_sha256({view_bytes(fields.SerializeAsString())}).data());
}

// Returns null unless `setting` still has the restored value.
const ledger::RecordOrigin* find_valid_origin(const ledger::BundleRecord& record, Setting setting, bool is_binding) {
  const auto& origins = is_binding ? record.binding_origins() : record.setting_origins();
  const OriginLayout& layout = get_origin_layout(is_binding);
  const auto settings =
      std::ranges::find_if(layout, [&](const auto& list) { return std::ranges::count(list, setting) > 0; });
  const auto index = static_cast<int>(settings - layout.begin());
  if (settings == layout.end() || index >= origins.size()) return nullptr;
  return origins[index].digest() == compute_origin_digest(record, *settings) ? &origins[index] : nullptr;
}

}  // namespace

void add_legacy_stamps(const ledger::Stamp& copy_stamp, ledger::BundleRecord& record) {
  for (const Setting setting : all_settings) {
    const bool is_binding = setting == Setting::address || setting == Setting::routed_prefixes;
    // A notice has no name, and those of earlier releases have only the bindings.
    if (find_stamp(record, setting) != nullptr || (record.name().empty() && !is_binding)) continue;
    const ledger::RecordOrigin* const origin = find_valid_origin(record, setting, is_binding);
    ledger::Stamp stamp = origin != nullptr ? make_stamp(0, origin->revision()) : copy_stamp;
    stamp.set_legacy_epoch(origin != nullptr ? origin->epoch() : record.epoch());
    set_stamp(record, setting, std::move(stamp));
  }
  record.clear_binding_origins();
  record.clear_setting_origins();
}

void raise_legacy_completion(const ledger::BundleRecord& other, ledger::BundleRecord& record) {
  const auto raise_stamps = [&](std::initializer_list<Setting> settings, Setting cause) {
    const ledger::Stamp* const command = find_stamp(other, cause);
    if (command == nullptr || !command->has_legacy_epoch()) return;
    for (const Setting setting : settings) {
      const ledger::Stamp* const own_stamp = find_stamp(record, setting);
      if (own_stamp == nullptr || own_stamp->completion_epoch() == 0) continue;
      ledger::Stamp stamp = *command;
      stamp.set_completion_epoch(own_stamp->completion_epoch());
      if (get_rank(stamp) > get_rank(*own_stamp)) set_stamp(record, setting, std::move(stamp));
    }
  };
  if (record.enrolment().is_used() && !other.enrolment().is_used() &&
      record.enrolment().secret_hash() == other.enrolment().secret_hash())
    raise_stamps({Setting::public_key, Setting::next_public_key, Setting::enrolment}, Setting::enrolment);
  if (!record.public_key().empty() && record.public_key() == other.next_public_key())
    raise_stamps({Setting::public_key, Setting::next_public_key}, Setting::next_public_key);
}

std::optional<ledger::Stamp> find_legacy_stamp(const KeyValue& entry) {
  ledger::OutagePolicyRecord policy;
  if (entry.key != outage_policy_key || !policy.ParseFromString(entry.value) || !policy.has_origin())
    return std::nullopt;
  return make_stamp(policy.origin().generation(), policy.origin().revision());
}

std::optional<ledger::Stamp> find_legacy_deletion(const GroupCopy& legacy_copy, const KeyValue& entry,
                                                  const GroupCopy& other_copy) {
  if (other_copy.revision == 0 || other_copy.entries.contains(entry.key)) return std::nullopt;
  // A revived drain can stop traffic, so its absence counts whatever the copy's age.
  if (entry.key.starts_with(drained_server_prefix) || entry.key.starts_with(drained_gateway_prefix))
    return make_stamp(legacy_copy.generation, entry.revision);
  if (!entry.key.starts_with(member_prefix) && !entry.key.starts_with(gateway_prefix)) return std::nullopt;
  auto read_revisions = other_copy.parse_lineage().source_revisions();
  read_revisions[other_copy.generation] = other_copy.revision;
  const Revision read_revision = read_revisions[legacy_copy.generation];
  if (entry.revision == 0 || read_revision < entry.revision) return std::nullopt;
  return make_stamp(legacy_copy.generation, read_revision);
}

}  // namespace stackbond

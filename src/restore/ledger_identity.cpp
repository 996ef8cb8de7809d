#include "restore/ledger_identity.h"

#include <fmt/core.h>

#include <algorithm>

#include "crypto/keys.h"
#include "ledger/keys.h"
#include "ledger/restore_keys.h"
#include "provisioning/ledger_client.h"

namespace stackbond {
namespace {

// A process of release 0.3.0 exports neither the identifier nor the records of the servers and gateways.
bool may_omit_ledger_id(const GroupCopy& copy) {
  return copy.source == GroupCopy::Source::process && copy.get_value(ledger_id_key).empty() &&
         std::ranges::none_of(copy.entries, [](const auto& entry) {
           return entry.first.starts_with(member_prefix) || entry.first.starts_with(gateway_prefix);
         });
}

std::string describe_ledger(const GroupCopy& copy) {
  const std::string_view id = copy.get_value(ledger_id_key);
  return id.empty() ? "a ledger that release 0.4.0 or an earlier one has created"
                    : fmt::format("the ledger that was created at {}", id.substr(0, id.find(' ')));
}

[[noreturn]] void reject_foreign_backup(const GroupCopy& backup, const GroupCopy& copy, std::string_view remedy) {
  throw std::invalid_argument(
      fmt::format("{} is a backup of {}, but {} has {}: restore a backup of that one. To discard it instead, {}",
                  backup.name, describe_ledger(backup), copy.name, describe_ledger(copy), remedy));
}

}  // namespace

std::string create_ledger_id(WallTime now) {
  return fmt::format("{} {:016x}", format_wall_time(now), SystemRandom().generate_uint64());
}

bool is_foreign_copy(const GroupCopy& backup, const GroupCopy& copy) {
  return backup.get_value(ledger_id_key) != copy.get_value(ledger_id_key) && !may_omit_ledger_id(copy);
}

void check_process_ledger(const GroupCopy& backup, const GroupCopy& copy) {
  if (is_foreign_copy(backup, copy))
    reject_foreign_backup(backup, copy, "stop its servers and gateways, and name their addresses with --stopped");
}

std::vector<std::string> check_member_ledgers(const std::vector<GroupCopy>& copies) {
  const GroupCopy& backup = copies.front();
  const bool is_backup_confirmed = std::any_of(copies.begin() + 1, copies.end(), [&](const GroupCopy& copy) {
    return !is_foreign_copy(backup, copy) && !may_omit_ledger_id(copy);
  });
  std::vector<std::string> warnings;
  for (const GroupCopy& copy : copies) {
    if (copy.source != GroupCopy::Source::member || !is_foreign_copy(backup, copy)) continue;
    if (!is_backup_confirmed) reject_foreign_backup(backup, copy, "delete that file in the member's data_directory");
    warnings.push_back(fmt::format("{} is left out, because it has {}", copy.name, describe_ledger(copy)));
  }
  return warnings;
}

void check_subscriber_names(BundleId id, const std::vector<BundleCopy>& copies) {
  if (copies.size() < 2) return;
  std::map<uint64_t, std::string> names;
  for (const BundleCopy& copy : copies) {
    const std::string name = parse_ledger_record<ledger::BundleRecord>({make_bundle_key(id), copy.record}).name();
    if (name.empty()) continue;
    const std::string& first_name = names.try_emplace(copy.generation, name).first->second;
    if (name == first_name) continue;
    throw std::invalid_argument(fmt::format(
        "the backup, the members and the running hosts are not of one ledger: the subscriber with id {} is both {} and "
        "{}. Restore a backup of the survivors' ledger. To discard that instead, stop its servers and gateways, and "
        "erase the members' data",
        to_underlying(id), first_name, name));
  }
}

}  // namespace stackbond

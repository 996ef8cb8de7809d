#include "provisioning/profiles.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include "agent/site_config.h"
#include "ledger/stamp.h"
#include "provisioning/change_fence.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {
namespace {

std::string make_profile_key(const std::string& name) { return std::string(profile_prefix) + name; }

SiteProfile parse_profile_entry(const KeyValue& entry) {
  const auto record = parse_ledger_record<ledger::ProfileRecord>(entry);
  return {entry.key.substr(profile_prefix.size()), record.version(), record.text()};
}

// Returns the profile's entry, and whether `request` may change it.
std::pair<KeyValue, bool> read_checked_profile(LedgerClient& client, const std::string& name,
                                               const ProfileRequest& request, const ChangeFence& fence) {
  // The profile is read last, so that it has the result of an earlier request with the same identity.
  const std::vector<KeyValue> request_entries = client.read_keys(request.list_keys());
  const KeyValue entry = client.read_keys({make_profile_key(name)}).front();
  if (!request.check_state) return {entry, true};
  const auto profile = entry.revision != 0 ? std::optional(parse_profile_entry(entry)) : std::nullopt;
  return {entry, request.check_state(profile, request.parse_state(request_entries, fence.get_revision()))};
}

void require_profile(const KeyValue& entry, const std::string& name) {
  if (entry.revision == 0) throw std::runtime_error("no profile is named " + name);
}

void check_profile_room(LedgerClient& client, const std::string& name, size_t text_size) {
  ProfileTable others = read_profiles(client);
  others.erase(name);
  if (others.size() >= max_profile_count)
    throw std::runtime_error(fmt::format("the group has {} profiles, which is the limit", others.size()));
  size_t total_size = name.size() + text_size;
  for (const auto& [other_name, other] : others) total_size += other_name.size() + other.profile.text.size();
  if (total_size > max_total_profile_size) {
    throw std::runtime_error(fmt::format("the profiles would have {} bytes together, and the limit is {}", total_size,
                                         max_total_profile_size));
  }
}

// Returns an empty text if no subscriber has the profile.
std::string describe_profile_use(LedgerClient& client, const std::string& name) {
  size_t count = 0;
  std::string first_name;
  for (const auto& [id, record] : client.list_bundles()) {
    if (!record.is_removed() && record.profile() == name && count++ == 0) first_name = record.name();
  }
  if (count == 0) return "";
  return fmt::format("the profile {} is assigned to {}{}", name, first_name,
                     count == 1 ? "" : fmt::format(" and {} more subscribers", count - 1));
}

Transaction make_closing_change(const KeyValue& entry, bool is_closed) {
  auto record = parse_ledger_record<ledger::ProfileRecord>(entry);
  record.set_is_closed(is_closed);
  return make_replacement(entry, record.SerializeAsString());
}

bool is_closed_profile(const KeyValue& entry) { return parse_ledger_record<ledger::ProfileRecord>(entry).is_closed(); }

}  // namespace

void validate_profile_name(const std::string& name) {
  validate_name("profile", name);
  if (name == "none") throw std::invalid_argument(R"(invalid profile name "none": it stands for no profile)");
}

std::string parse_profile_name(const std::string& text) {
  if (text.empty() || text == "none") return "";
  validate_profile_name(text);
  return text;
}

std::string validate_profile(const ProfileChange& change) {
  validate_profile_name(change.name);
  const std::string& origin = change.origin.empty() ? change.name : change.origin;
  std::string text = absl::StrReplaceAll(absl::StripPrefix(change.text, "\xef\xbb\xbf"), {{"\r\n", "\n"}});
  if (text.size() > max_profile_size) {
    throw std::invalid_argument(
        fmt::format("{}: a profile of {} bytes exceeds the limit of {}", origin, text.size(), max_profile_size));
  }
  apply_profile({}, origin, text);
  return text;
}

SiteProfile set_profile(LedgerClient& client, const ProfileChange& change, const ProfileRequest& request) {
  const std::string text = validate_profile(change);
  while (true) {
    ChangeFence fence(client, profile_subject, change.name);
    const auto [entry, is_accepted] = read_checked_profile(client, change.name, request, fence);
    if (!is_accepted) return parse_profile_entry(entry);
    check_profile_room(client, change.name, text.size());
    auto record = parse_ledger_record<ledger::ProfileRecord>(entry);
    const bool is_new_version = entry.revision == 0 || record.text() != text || change.forces_new_version;
    if (is_new_version && change.read_version.value_or(UINT64_MAX) < record.version()) {
      throw std::runtime_error(fmt::format("profile {} has version {}, and the request has the older version {}",
                                           change.name, record.version(), change.read_version.value_or(0)));
    }
    const ChangeStamp stamp = client.create_stamp();
    Transaction transaction{{{entry.key, entry.revision}}};
    if (is_new_version || record.is_closed()) {
      record.set_version(record.version() + (is_new_version ? 1 : 0));
      record.set_text(text);
      record.clear_is_closed();
      const std::vector details{"profile=" + change.name, fmt::format("version={}", record.version())};
      transaction.writes = {{entry.key, record.SerializeAsString()},
                            make_audit_write(profile_subject, "set profile", details, stamp)};
    }
    request.extend_transaction(stamp.time, transaction);
    if (fence.commit_change(transaction)) return {change.name, record.version(), text};
  }
}

// Closing the profile fails the assignments that are in flight, so the second search misses none.
void remove_profile(LedgerClient& client, const std::string& name, const ProfileRequest& request) {
  validate_profile_name(name);
  while (true) {
    ChangeFence fence(client, profile_subject, name);
    auto [entry, is_accepted] = read_checked_profile(client, name, request, fence);
    if (entry.revision == 0 && !fence.commit_change({})) continue;
    if (!is_accepted) return;
    require_profile(entry, name);
    if (!is_closed_profile(entry)) {
      if (const std::string use = describe_profile_use(client, name); !use.empty()) throw std::runtime_error(use);
      if (!fence.commit_change(make_closing_change(entry, true))) continue;
      entry = client.read_keys({entry.key}).front();
      if (!is_closed_profile(entry)) continue;
    }
    if (const std::string use = describe_profile_use(client, name); !use.empty()) {
      client.commit_transactions({make_closing_change(entry, false)});
      throw std::runtime_error(use);
    }
    Transaction deletion = make_replacement(entry, std::nullopt);
    // Every process keeps the tombstone, so it omits the text.
    deletion.writes.push_back(make_tombstone({entry.key}));
    const ChangeStamp stamp = client.create_stamp();
    deletion.writes.push_back(make_audit_write(profile_subject, "remove profile", {"profile=" + name}, stamp));
    request.extend_transaction(stamp.time, deletion);
    if (fence.commit_change(deletion)) return;
  }
}

ProfileTable read_profiles(LedgerClient& client) {
  ProfileTable profiles;
  for (const KeyValue& entry : client.read_prefix(std::string(profile_prefix))) apply_profile_entry(entry, profiles);
  return profiles;
}

SiteProfile read_profile(LedgerClient& client, const std::string& name) {
  validate_profile_name(name);
  const KeyValue entry = client.read_keys({make_profile_key(name)}).front();
  require_profile(entry, name);
  return parse_profile_entry(entry);
}

std::optional<Transaction::Condition> ProfileAssigner::make_condition(const ledger::BundleRecord& previous,
                                                                      const ledger::BundleRecord& record) const {
  const std::string& name = record.profile();
  if (name.empty() || name == previous.profile()) return std::nullopt;
  const auto entry = std::ranges::find(entries_, make_profile_key(name), &KeyValue::key);
  if (entry == entries_.end()) throw std::runtime_error("no profile is named " + name);
  if (parse_ledger_record<ledger::ProfileRecord>(*entry).is_closed())
    throw std::runtime_error(fmt::format("the profile {} is being removed; `profile set` keeps it", name));
  return Transaction::Condition{entry->key, entry->revision};
}

}  // namespace stackbond

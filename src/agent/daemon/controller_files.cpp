#include "agent/daemon/controller_files.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "agent/daemon/agent_config_text.h"
#include "base/config_settings.h"
#include "base/utf8.h"

namespace stackbond {
namespace {

constexpr std::string_view state_file_heading = "# Written by stackbond-agent.\n";
// The year 9999.
constexpr int64_t max_stored_time_s = 253'402'300'799;

std::string format_stored_profile(const SiteProfile& profile) {
  return fmt::format("name = {}\nversion = {}\ntext = {}\n", quote_toml_string(profile.name), profile.version,
                     quote_toml_string(profile.text));
}

SiteProfile parse_stored_profile(const ConfigValue& table) {
  SiteProfile profile{table.get("name").to_string(), table.get("version").to_integer<uint32_t>(),
                      table.get("text").to_string()};
  if (profile.text.size() > max_document_size) table.get("text").throw_error("exceeds a document's size");
  return profile;
}

}  // namespace

std::string format_profile_record(BundleId bundle_id, const ProfileRecord& record) {
  std::string text = fmt::format("{}subscriber_id = {}\n{}", state_file_heading, to_underlying(bundle_id),
                                 format_stored_profile(record.proven_profile));
  if (record.received_profile) text += "\n[received]\n" + format_stored_profile(*record.received_profile);
  if (!record.rollback) return text;
  return text + fmt::format("\n[rollback]\nprofile_id = {}\nerror = {}\n",
                            static_cast<int64_t>(record.rollback->profile_id),
                            quote_toml_string(record.rollback->error));
}

ProfileRecord parse_profile_record(BundleId bundle_id, const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  if (BundleId{root.get("subscriber_id").to_integer<uint32_t>()} != bundle_id) return {};
  ProfileRecord record{parse_stored_profile(root)};
  if (const auto table = root.find("received")) record.received_profile = parse_stored_profile(*table);
  if (const auto table = root.find("rollback")) {
    record.rollback = {static_cast<ProfileId>(table->get("profile_id").to_integer()), ProfileState::rolled_back,
                       to_printable_utf8(table->get("error").to_string(), max_profile_error_size)};
  }
  return record;
}

std::string format_quota_records(BundleId bundle_id, const Key& public_key, const QuotaRecords& records) {
  std::string text(state_file_heading);
  for (const auto& [interface, record] : records) {
    text += fmt::format(
        "\n[{}]\nsubscriber_id = {}\npublic_key = '{}'\nused_bytes = {}\nunix_time_s = {}\ncounter_series_id = {}\n"
        "counter_bytes = {}\n",
        quote_toml_string(interface), to_underlying(bundle_id), encode_key(public_key), record.used_bytes,
        record.time.time_since_epoch().count(), static_cast<int64_t>(record.counter.series_id),
        static_cast<int64_t>(record.counter.bytes));
  }
  return text;
}

QuotaRecords parse_quota_records(BundleId bundle_id, const Key& public_key, const ConfigFile& file) {
  QuotaRecords records;
  for (const auto& [interface, table] : file.get_root().get_entries()) {
    // Release 0.4.0 wrote neither subscriber_id nor public_key.
    const auto subscriber_id = table.find("subscriber_id");
    const auto stored_key = table.find("public_key");
    const bool has_same_key = stored_key && decode_key(stored_key->to_string()) == public_key;
    if (!has_same_key && subscriber_id && BundleId{subscriber_id->to_integer<uint32_t>()} != bundle_id) continue;
    records[interface] = {table.get("used_bytes").to_integer<uint64_t>(0, QuotaRecord::max_used_bytes),
                          WallSeconds(table.get("unix_time_s").to_integer<int64_t>(0, max_stored_time_s) * 1s),
                          {static_cast<uint64_t>(table.get("counter_series_id").to_integer()),
                           static_cast<uint64_t>(table.get("counter_bytes").to_integer())}};
  }
  return records;
}

std::string format_delegation_record(const DelegationRecord& record) {
  std::string text(state_file_heading);
  if (record.site_prefix.length == 0) return text;
  text += fmt::format("prefix = '{}'\n",
                      make_ipv6_prefix(record.site_prefix.first_subnet, record.site_prefix.length).to_string());
  for (const PrefixLease& lease : record.leases) {
    text += fmt::format("\n[[leases]]\nclient_id = '{}'\nassociation_id = {}\nprefix = '{}'\nrouter_address = '{}'\n",
                        absl::Base64Escape(to_byte_string(lease.client_id)), lease.association_id,
                        lease.prefix.to_string(), lease.router_address.to_string());
  }
  return text;
}

DelegationRecord parse_delegation_record(const ConfigFile& file) {
  const auto site_prefix = file.get_root().find("prefix");
  if (!site_prefix) return {};
  const IpPrefix prefix = read_route_prefix(*site_prefix);
  if (prefix.length < min_delegated_length || prefix.length >= 64) site_prefix->throw_error("is no delegated prefix");
  DelegationRecord record{{prefix.address.get_word(0), prefix.length}};
  const auto leases = file.get_root().find("leases");
  if (!leases) return record;
  for (const ConfigValue& table : leases->to_array(0, PrefixDelegator::max_lease_count)) {
    std::string client_id;
    if (!absl::Base64Unescape(table.get("client_id").to_string(), &client_id)) table.throw_error("has no client_id");
    record.leases.push_back({{client_id.begin(), client_id.end()},
                             table.get("association_id").to_integer<uint32_t>(),
                             read_route_prefix(table.get("prefix")),
                             table.get("router_address").to_ip_address()});
  }
  return record;
}

}  // namespace stackbond

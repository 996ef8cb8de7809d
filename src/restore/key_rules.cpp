#include "restore/key_rules.h"

#include "backup/backup_file.h"
#include "ledger/shard_notice.h"
#include "ledger/site_log.h"
#include "provisioning/commit_window.h"
#include "provisioning/provisioning_keys.h"
#include "provisioning/radius_records.h"
#include "supervisor/member_client.h"

namespace stackbond {

std::optional<KeyRule> find_key_rule(std::string_view key) {
  static const std::string admission_prefix = supervisor::make_admission_key("");
  // By prefix. The frequent keys come first.
  static const std::vector<std::pair<std::string_view, KeyRule>> rules{{bundle_prefix, KeyRule::merge},
                                                                       {binding_history_prefix, KeyRule::copy},
                                                                       {audit_prefix, KeyRule::copy},
                                                                       {outage_prefix, KeyRule::copy},
                                                                       {request_prefix, KeyRule::copy},
                                                                       {account_chunk_prefix, KeyRule::merge},
                                                                       {group_prefix, KeyRule::merge},
                                                                       {pool_prefix, KeyRule::merge},
                                                                       {usage_snapshot_prefix, KeyRule::merge},
                                                                       {last_id_key, KeyRule::merge},
                                                                       {history_retention_key, KeyRule::merge},
                                                                       {allocation_cursors_key, KeyRule::merge},
                                                                       {open_window_prefix, KeyRule::copy},
                                                                       {closed_window_prefix, KeyRule::copy},
                                                                       {route_lock_key, KeyRule::copy},
                                                                       {drain_lock_key, KeyRule::copy},
                                                                       {pool_removal_key, KeyRule::copy},
                                                                       {radius::authorization_prefix, KeyRule::copy},
                                                                       {radius::leader_key, KeyRule::copy},
                                                                       {radius::leader_fence_key, KeyRule::copy},
                                                                       {radius::instance_prefix, KeyRule::copy},
                                                                       {usage_chunk_prefix, KeyRule::archive},
                                                                       {usage_file_prefix, KeyRule::archive},
                                                                       {admission_prefix, KeyRule::revoke},
                                                                       {name_prefix, KeyRule::drop},
                                                                       {address_prefix, KeyRule::drop},
                                                                       {route_prefix, KeyRule::drop},
                                                                       {notice_prefix, KeyRule::drop},
                                                                       {import_lock_key, KeyRule::drop},
                                                                       {radius::accounting_prefix, KeyRule::drop}};
  for (const auto& [prefix, rule] : rules) {
    if (key.starts_with(prefix)) return rule;
  }
  return std::nullopt;
}

}  // namespace stackbond

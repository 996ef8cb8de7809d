#pragma once

#include <functional>
#include <memory>

#include "ledger/settings_copy.h"
#include "ledger/shard_notice.h"
#include "provisioning/provisioning.h"
#include "provisioning/provisioning_keys.h"
#include "tests/support/memory_restore.h"

namespace stackbond {

// A ledger in memory that the real commands change, from which copies can be taken, and which a restore replaces.
class TestLedger {
 public:
  TestLedger() { replace_store(); }

  [[nodiscard]] LedgerClient& get_client() { return *client_; }
  [[nodiscard]] MemoryStore& get_store() { return *store_; }

  [[nodiscard]] ledger::BundleRecord read_record(BundleId id) const {
    return parse_ledger_record<ledger::BundleRecord>(store_->read_key(make_bundle_key(id)));
  }

  // Changes a record as a server or a gateway does.
  void edit_record(BundleId id, const std::function<void(ledger::BundleRecord&)>& edit) {
    ledger::BundleRecord record = read_record(id);
    edit(record);
    store_->apply_transaction({.writes = {{make_bundle_key(id), record.SerializeAsString()}, make_notice(id, record)}});
  }

  void end_quarantine(BundleId id) {
    edit_record(id, [this](ledger::BundleRecord& record) {
      for (const std::string& binding : record.quarantined_bindings())
        store_->apply_transaction({.writes = {{make_binding_key(binding), std::nullopt}}});
      record.clear_quarantined_bindings();
    });
  }

  [[nodiscard]] LedgerCopy copy_ledger() {
    return {client_->read_prefix(std::string(ledger_prefix)), store_->get_revision()};
  }

  [[nodiscard]] management::RecordPage copy_server(const std::vector<BundleId>& ids) {
    management::RecordPage page = copy_settings();
    for (const BundleId id : ids) {
      const KeyValue entry = store_->read_key(make_bundle_key(id));
      management::CachedRecord& cached = *page.add_records();
      cached.set_bundle_id(to_underlying(id));
      cached.set_record(entry.value);
      cached.set_revision(entry.revision);
    }
    return page;
  }

  [[nodiscard]] management::RecordPage copy_gateway(const std::vector<BundleId>& ids) {
    management::RecordPage page = copy_settings();
    for (const BundleId id : ids) {
      const ledger::BundleRecord record = read_record(id);
      ledger::BundleRecord fenced;
      fenced.set_epoch(record.epoch());
      fenced.set_ipv4_address(record.ipv4_address());
      fenced.set_ipv6_prefix(record.ipv6_prefix());
      management::CachedRecord& cached = *page.add_records();
      cached.set_bundle_id(to_underlying(id));
      cached.set_record(fenced.SerializeAsString());
      cached.set_shard_id(record.gateway_id());
      cached.set_notice(store_->read_key(make_notice(id, record).key).value);
      cached.set_notice_revision(store_->get_revision());
    }
    return page;
  }

  // Returns the result of a restore at the current time, of a backup that is `backup_age` old.
  [[nodiscard]] RestoredLedger plan_restore(MemoryRestore& restore, Duration backup_age = {}) const {
    return restore.run_restore(now.time_since_epoch() / 1ms,
                               {now, "restore", now - std::chrono::floor<WallTime::duration>(backup_age)});
  }

  void replace_ledger(const RestoredLedger& restored) {
    replace_store();
    restored.fill_store(*store_);
    now += 7200s;
  }

  WallTime now = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);

 private:
  void replace_store() {
    store_ = std::make_unique<MemoryStore>();
    client_.emplace(*store_, [this](const std::function<bool()>& /*is_done*/) { store_->run_callbacks(); });
    client_->create_stamp = [this] { return ChangeStamp{now += 1ms, "test"}; };
  }

  management::RecordPage copy_settings() {
    SettingsCopy settings;
    for (const std::string_view prefix : {group_prefix, pool_prefix})
      settings.apply_update(prefix, {true, client_->read_prefix(std::string(prefix)), store_->get_revision()});
    management::RecordPage page;
    settings.export_settings(page);
    return page;
  }

  std::unique_ptr<MemoryStore> store_;
  std::optional<LedgerClient> client_;
};

}  // namespace stackbond

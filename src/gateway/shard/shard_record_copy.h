#pragma once

#include <spdlog/spdlog.h>

#include "ledger/keys.h"
#include "ledger/store.h"

namespace stackbond {

// The latest known version of one shard's ledger record, and this gateway's commit in progress.
class ShardRecordCopy {
 public:
  // The store must run no callback after the destruction of this object.
  ShardRecordCopy(Store& store, ShardId shard_id) : store_(store), key_(make_shard_key(shard_id)) {}

  void apply_entry(const KeyValue& entry) {
    if (entry.revision > revision_) set_entry(entry);
  }

  // Replaces the known version by compare-and-swap. Requires !is_committing().
  void commit_record(const ledger::ShardRecord& record, std::vector<Transaction::Write> further_writes = {}) {
    proposal_ = record;
    const std::string value = record.SerializeAsString();
    further_writes.push_back({key_, value});
    store_.commit_transaction({{{key_, revision_}}, std::move(further_writes)}, [this, value, revision = revision_](
                                                                                    const TransactionResult& result) {
      proposal_.reset();
      const KeyValue entry = result.is_applied ? KeyValue{key_, value, result.revision} : result.current[0];
      if (entry.revision > revision_ || revision == revision_) set_entry(entry);
    });
  }

  [[nodiscard]] const ledger::ShardRecord& get_record() const { return record_; }
  // Returns 0 if the shard has never had a holder.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] GatewayId get_holder_id() const { return static_cast<GatewayId>(record_.holder_id()); }
  [[nodiscard]] GatewayId get_standby_id() const { return static_cast<GatewayId>(record_.standby_id()); }
  [[nodiscard]] Incarnation get_tenure() const { return Incarnation{record_.tenure()}; }
  [[nodiscard]] bool is_committing() const { return proposal_.has_value(); }
  [[nodiscard]] const std::optional<ledger::ShardRecord>& get_proposal() const { return proposal_; }
  // A proposed standby counts too, because that commit may have applied.
  [[nodiscard]] bool may_have_standby() const {
    return record_.standby_id() != 0 || (proposal_ && proposal_->standby_id() != 0);
  }

 private:
  void set_entry(const KeyValue& entry) {
    revision_ = entry.revision;
    if (record_.ParseFromString(entry.value)) return;
    spdlog::error("ignoring a malformed shard record: key={}", entry.key);
    record_.Clear();
  }

  Store& store_;
  std::string key_;
  ledger::ShardRecord record_;
  Revision revision_ = 0;
  std::optional<ledger::ShardRecord> proposal_;
};

}  // namespace stackbond

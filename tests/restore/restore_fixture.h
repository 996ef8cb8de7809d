#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/restore/test_ledger.h"

namespace stackbond {

// A ledger with one pool and the subscriber "farm", which server 1 owns.
class RestoreTest : public testing::Test {
 protected:
  static constexpr BundleId farm_id{1};
  // That of the next subscriber.
  static constexpr BundleId mill_id{2};

  RestoreTest() {
    add_pool(ledger_.get_client(), {parse_prefix("100.64.0.0/24"), {}, {}, 1});
    add_subscribers(ledger_.get_client(), {{"farm", Key{1}}});
    ledger_.edit_record(farm_id, [](ledger::BundleRecord& record) {
      record.set_epoch(5);
      record.set_owner_id(1);
    });
    first_backup_ = ledger_.copy_ledger();
    restore_.state.is_complete = true;
  }

  // Returns the address of the evicted server.
  SocketAddress write_member(uint16_t id, bool has_left) {
    ledger::MemberRecord member;
    member.set_name(fmt::format("core-{}", id));
    member.set_control_address(fmt::format("10.0.0.{}:4701", id));
    member.set_is_evicted(true);
    member.set_has_left(has_left);
    ledger_.get_store().write_key(make_member_key(ServerId{id}), member.SerializeAsString());
    return SocketAddress::parse(member.control_address()).value();
  }

  void back_up_ledger() { restore_.ledgers = {ledger_.copy_ledger()}; }
  void run_restore() { result_ = ledger_.plan_restore(restore_); }

  void replace_ledger() {
    run_restore();
    ledger_.replace_ledger(result_);
  }

  template <typename Record>
  [[nodiscard]] Record get_restored(const std::string& key) const {
    return parse_ledger_record<Record>({key, result_.values.at(key)});
  }

  ledger::BundleRecord restore_record(BundleId id) {
    run_restore();
    return get_restored<ledger::BundleRecord>(make_bundle_key(id));
  }

  TestLedger ledger_;
  LedgerCopy first_backup_;
  MemoryRestore restore_;
  RestoredLedger result_;
};

}  // namespace stackbond

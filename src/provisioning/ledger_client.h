#pragma once

#include <functional>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "ledger/history_records.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"
#include "provisioning/default_rates.h"

namespace stackbond {

class EtcdStore;

// The ledger has not answered. A transaction of the call may still apply.
class LedgerTimeout : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws std::runtime_error if the value of `entry` is not a Record.
template <typename Record>
Record parse_ledger_record(const KeyValue& entry) {
  Record record;
  if (!record.ParseFromString(entry.value))
    throw std::runtime_error("ledger key " + entry.key + " holds no valid record");
  return record;
}

// Returns a transaction that replaces the value of `entry`, or deletes it, unless the entry has changed.
inline Transaction make_replacement(const KeyValue& entry, std::optional<std::string> value) {
  return {{{entry.key, entry.revision}}, {{entry.key, std::move(value)}}};
}

// Returns the current time, and the user and the host of this process.
ChangeStamp create_change_stamp();

// Blocking access to a Store. Every function throws std::runtime_error on a timeout or a record that does not parse.
class LedgerClient {
 public:
  // Runs the store's callbacks until `is_done` returns true, or throws std::runtime_error.
  using WaitFunction = std::function<void(const std::function<bool()>& is_done)>;

  // For any store. A simulator advances its virtual time in `wait_until`.
  LedgerClient(Store& store, WaitFunction wait_until);
  // `timeout` applies to each step of an operation, not to a whole bulk operation.
  explicit LedgerClient(EtcdStore& store, Duration timeout = 10s);

  std::map<ServerId, ledger::MemberRecord> list_members();
  std::map<GatewayId, ledger::GatewayRecord> list_gateways();
  // Includes removed subscribers.
  std::map<BundleId, ledger::BundleRecord> list_bundles();

  // Returns the keys under `prefix` from a linearizable read.
  std::vector<KeyValue> read_prefix(const std::string& prefix);
  // Returns in order the keys that begin with `base` and one of `suffixes`. Each suffix may be read at another
  // revision.
  std::vector<KeyValue> read_prefixes(std::string_view base, std::vector<std::string> suffixes);
  // Returns one entry per key, in order. A key that does not exist has revision 0.
  std::vector<KeyValue> read_keys(const std::vector<std::string>& keys);
  // Commits `transactions` concurrently and returns their results in order.
  std::vector<TransactionResult> commit_transactions(const std::vector<Transaction>& transactions);

  // Returns the time and the actor of a change. A test may replace it.
  std::function<ChangeStamp()> create_stamp = create_change_stamp;
  // If set, it gets a revision that the ledger has reached, after each call of commit_transactions().
  std::function<void(Revision)> record_revision;
  // The group's own addresses that this process knows from its configuration; see GroupPrefixes.
  std::vector<IpPrefix> group_prefixes;
  // What the routers accept from the gateways. If it is empty, every prefix counts as routed.
  std::vector<IpPrefix> subscriber_prefixes;
  // Of a subscriber that is added without a rate.
  DefaultRates default_rates;

 private:
  Store& store_;
  WaitFunction wait_until_;
};

}  // namespace stackbond

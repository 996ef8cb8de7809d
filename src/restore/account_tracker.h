#pragma once

#include <atomic>
#include <future>

#include "ledger/etcd/etcd_options.h"
#include "restore/group_survey.h"

namespace stackbond {

// A gateway counts until it finds the restored ledger open, and then restarts from that ledger's accounts. This class
// polls each gateway until it exits, and stores its last accounts before it has restarted. That covers a gateway that
// does not store its final accounts itself, as one of an earlier version.
class AccountTracker {
 public:
  // Polls the gateways at `survey_options.extra_addresses`. `accounts` are those that the restored ledger has.
  AccountTracker(const SurveyOptions& survey_options, LedgerContents accounts, EtcdOptions ledger_options,
                 Duration ledger_timeout);
  ~AccountTracker() { deadline_ = distant_past; }

  // Call it when the ledger is open. Returns a warning for each gateway whose last accounts were not stored.
  std::vector<std::string> wait_for_gateways();

 private:
  [[nodiscard]] GroupKnowledge poll_until_exit(SurveyOptions options, const SocketAddress& address) const;
  void store_accounts(GroupKnowledge knowledge) const;

  const LedgerContents accounts_;
  const EtcdOptions ledger_options_;
  const Duration ledger_timeout_;
  std::atomic<TimePoint> deadline_ = no_deadline;
  // The last member, because its destructor waits for the threads.
  std::map<SocketAddress, std::future<void>> tasks_;
};

}  // namespace stackbond

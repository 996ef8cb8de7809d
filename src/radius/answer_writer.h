#pragma once

#include <set>

#include "radius/packet.h"
#include "radius/subscriber_update.h"

namespace stackbond::radius {

struct Answer {
  BundleId id{};
  Packet response;
  // The arrival_time of the subscriber's latest CoA or Disconnect request before the Access-Request.
  int64_t request_arrival_time = 0;
  // Why it cannot be applied, once that is known.
  std::string error;
};

// Applies the answers to Access-Requests to the ledger. Its functions throw LedgerTimeout.
class AnswerWriter {
 public:
  explicit AnswerWriter(LedgerClient& ledger) : ledger_(ledger) {}

  // Call it before a request is sent. No earlier writer, such as that of a paused leader, can write afterwards.
  void fence_earlier_writers();
  // Returns the subscribers whose answers cannot be applied. Throws std::runtime_error if this writer is fenced.
  std::set<BundleId> apply_answers(std::vector<Answer> answers);

 private:
  SubscriberChange plan_change(SubscriberSnapshot& snapshot, Answer& answer) const;

  LedgerClient& ledger_;
  Transaction::Condition fence_;
};

}  // namespace stackbond::radius

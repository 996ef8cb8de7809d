#pragma once

#include "provisioning/ledger_client.h"
#include "provisioning/radius_config.h"
#include "radius/packet.h"

namespace stackbond::radius {

// An Access-Accept, or a rejection that counts.
struct Answer {
  BundleId id{};
  Packet response;
  // The arrival_time of the subscriber's latest CoA or Disconnect request before the Access-Request.
  int64_t coa_arrival_time = 0;
};

// What the ledger has after an answer.
struct AnswerResult {
  // Of the latest Access-Accept.
  google::protobuf::RepeatedPtrField<std::string> classes;
  // The answer is an Access-Accept, which may block.
  bool is_accepted = false;
  // RADIUS has suspended the subscriber.
  bool is_refused = false;
  // The answer was not applied in full.
  bool has_error = false;
  // That may end without a change of this service's configuration.
  bool needs_retry = false;
};

// Returns a result for each answer. Blocks. Throws LedgerTimeout, and std::runtime_error once `fence` does not hold.
std::map<BundleId, AnswerResult> apply_answers(LedgerClient& ledger, const GroupOptions& options,
                                               const Transaction::Condition& fence, const std::vector<Answer>& answers);

}  // namespace stackbond::radius

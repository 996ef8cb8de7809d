#pragma once

#include <functional>
#include <set>

#include "base/token_bucket.h"
#include "group/control_context.h"
#include "ledger/history_records.h"
#include "server/handshaker.h"
#include "wire/enrolment.h"

namespace stackbond {

// Answers the enrolment requests that enter at this server, directly from the ledger. A join never waits for it.
class EnrolmentService {
 public:
  // Any subscriber can cause the read that finds a token wrong, so further requests are dropped and counted.
  static constexpr Duration request_interval = 10ms;
  static constexpr int max_pending_count = 64;

  EnrolmentService(ControlContext& context, const ServerOptions& options, Handshaker& handshaker,
                   std::function<WallTime()> read_wall_clock)
      : context_(context), options_(options), handshaker_(handshaker), read_wall_clock_(std::move(read_wall_clock)) {}

  void handle_request(const SiteRequest& request);

 private:
  struct Attempt {
    SiteRequest request;
    NoiseResponder responder;
  };

  // Sends `transaction`, whose only condition is on the subscriber's record.
  void commit_transaction(const Attempt& attempt, Transaction transaction);
  void handle_record(const Attempt& attempt, const KeyValue& entry);
  void finish_attempt(const Attempt& attempt, EnrolmentResult result);

  ControlContext& context_;
  const ServerOptions& options_;
  Handshaker& handshaker_;
  std::function<WallTime()> read_wall_clock_;
  TokenBucket budget_{request_interval, max_pending_count};
  // By get_request_id().
  std::set<uint64_t> pending_ids_;
};

}  // namespace stackbond

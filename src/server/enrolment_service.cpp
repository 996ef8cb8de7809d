#include "server/enrolment_service.h"

#include <spdlog/spdlog.h>

#include "ledger/keys.h"
#include "ledger/shard_notice.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

// Returns nothing if the site may register its key.
std::optional<EnrolmentResult> check_token(const ledger::BundleRecord& record, const NoiseResponder& responder,
                                           WallTime now) {
  const ledger::Enrolment& enrolment = record.enrolment();
  if (enrolment.secret_hash() != to_byte_string(hash_enrolment_secret(responder.get_payload())))
    return EnrolmentResult::wrong_token;
  if (record.is_removed()) return EnrolmentResult::removed_subscriber;
  if (enrolment.is_used()) {
    // The site may have missed the first reply.
    return record.public_key() == to_byte_string(responder.get_initiator_public_key()) ? EnrolmentResult::enrolled
                                                                                       : EnrolmentResult::used_token;
  }
  if (now >= to_wall_time(enrolment.expiry_time())) return EnrolmentResult::expired_token;
  return std::nullopt;
}

}  // namespace

void EnrolmentService::handle_request(const SiteRequest& request) {
  const uint64_t request_id = get_request_id(request.get_datagram());
  if (pending_ids_.contains(request_id)) return;
  if (!budget_.try_acquire_token(context_.now)) {
    ++context_.drops[DropReason::overload];
    return;
  }
  auto responder = NoiseResponder::read_request(options_.identity, make_enrolment_prologue(request.header.bundle_id),
                                                get_noise_message(request.get_datagram()));
  if (!responder) {
    ++context_.drops[DropReason::forged];
    return;
  }
  const Attempt attempt{request, *std::move(responder)};
  if (!context_.has_quorum() || std::ssize(pending_ids_) >= max_pending_count)
    return finish_attempt(attempt, EnrolmentResult::unavailable);
  pending_ids_.insert(request_id);
  // A transaction that expects the record to be absent returns it.
  commit_transaction(attempt, {.conditions = {{make_bundle_key(request.header.bundle_id), 0}}});
}

void EnrolmentService::commit_transaction(const Attempt& attempt, Transaction transaction) {
  const bool is_read = transaction.writes.empty();
  transaction.is_deferrable = true;
  context_.commit_transaction(std::move(transaction), [this, attempt, is_read](const TransactionResult& result) {
    if (!result.is_applied) return handle_record(attempt, result.current.front());
    if (!is_read)
      spdlog::info("a site has enrolled: subscriber_id={}", to_underlying(attempt.request.header.bundle_id));
    finish_attempt(attempt, is_read ? EnrolmentResult::wrong_token : EnrolmentResult::enrolled);
  });
}

void EnrolmentService::handle_record(const Attempt& attempt, const KeyValue& entry) {
  ledger::BundleRecord previous;
  if (!previous.ParseFromString(entry.value)) return finish_attempt(attempt, EnrolmentResult::wrong_token);
  const WallTime now = read_wall_clock_();
  if (const auto result = check_token(previous, attempt.responder, now)) return finish_attempt(attempt, *result);
  ledger::BundleRecord record = previous;
  complete_enrolment(record, to_byte_string(attempt.responder.get_initiator_public_key()));
  const BundleId id = attempt.request.header.bundle_id;
  Transaction transaction{{{entry.key, entry.revision}},
                          make_history_writes(id, previous, record, {now, "site via " + options_.name})};
  transaction.writes.push_back({entry.key, record.SerializeAsString()});
  transaction.writes.push_back(make_notice(id, record));
  commit_transaction(attempt, std::move(transaction));
}

void EnrolmentService::finish_attempt(const Attempt& attempt, EnrolmentResult result) {
  pending_ids_.erase(get_request_id(attempt.request.get_datagram()));
  const Bytes message =
      attempt.responder.write_rejection(context_.random.generate_array<sizeof(Key)>(), Bytes{to_underlying(result)});
  const ChannelHeader header{.type = DatagramType::join_response, .bundle_id = attempt.request.header.bundle_id};
  handshaker_.send_reply(attempt.request, make_datagram(header, message), /*is_provisional=*/true);
}

}  // namespace stackbond

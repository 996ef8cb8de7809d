#include "server/session_admission.h"

#include "ledger/keys.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

constexpr int max_pending_session_count = 4;
constexpr int max_retired_request_count = 8;

template <typename RepeatedField>
void keep_last_elements(RepeatedField& field, int count) {
  if (field.size() > count) field.erase(field.begin(), field.end() - count);
}

template <typename Predicate>
const ledger::Session* find_session_if(const ledger::BundleRecord& record, const Predicate& is_match) {
  if (record.has_session() && is_match(record.session())) return &record.session();
  const auto pending = std::ranges::find_if(record.pending_sessions(), is_match);
  return pending == record.pending_sessions().end() ? nullptr : &*pending;
}

}  // namespace

const ledger::Session* find_session(const ledger::BundleRecord& record, uint64_t request_id) {
  return find_session_if(record, [&](const ledger::Session& session) { return session.request_id() == request_id; });
}

// An agent with a pending session is still confirming it. That confirmation would discard a second pending session,
// which the agent would meanwhile have adopted.
bool is_resumption(const Handshaker& handshaker, BundleId bundle_id, const ledger::BundleRecord& record,
                   const Handshaker::Identity& identity) {
  // A session whose secret was stored under another group key can only be replaced.
  const auto is_resumed = [&](const ledger::Session& session) {
    return SessionId{session.id()} == identity.previous_session_id &&
           handshaker.unwrap_session_secret(bundle_id, session);
  };
  return find_session_if(record, is_resumed) != nullptr;
}

bool add_session(Handshaker& handshaker, ledger::BundleRecord& record, const SiteRequest& request) {
  const uint64_t request_id = get_request_id(request.get_datagram());
  if (find_session(record, request_id) != nullptr || is_retired(record, request_id)) return false;
  const auto identity = handshaker.authenticate_join(request);
  if (!identity || !identity->matches_record(record)) return false;
  const bool is_key_rotated = identity->complete_key_rotation(record);
  if (is_resumption(handshaker, request.header.bundle_id, record, *identity)) return is_key_rotated;
  auto session = handshaker.create_session(request, get_addresses(record));
  if (!session) return false;
  // The request may be a replay, so it displaces an existing session only after its confirmation.
  *(record.has_session() ? record.add_pending_sessions() : record.mutable_session()) = std::move(*session);
  if (record.pending_sessions_size() > max_pending_session_count) {
    handshaker.block_request(request.header.bundle_id, record.pending_sessions(0).request_id());
  }
  keep_last_elements(*record.mutable_pending_sessions(), max_pending_session_count);
  return true;
}

std::variant<const ledger::Session*, DropReason> find_confirmed_session(const Handshaker& handshaker,
                                                                        const ledger::BundleRecord& record,
                                                                        const SiteRequest& confirmation) {
  const std::optional<SessionId> session_id = parse_confirmation(confirmation.get_datagram());
  const ledger::Session* session =
      find_session_if(record, [&](const ledger::Session& other) { return SessionId{other.id()} == session_id; });
  if (session == nullptr) return DropReason::replayed;
  const auto secret = handshaker.unwrap_session_secret(confirmation.header.bundle_id, *session);
  if (!secret || !verify_confirmation(*secret, confirmation.get_datagram())) return DropReason::forged;
  return session;
}

bool copy_pending_sessions(const ledger::BundleRecord& previous, ledger::BundleRecord& record) {
  if (previous.pending_sessions().empty() || previous.epoch() != record.epoch() ||
      previous.public_key() != record.public_key()) {
    return false;
  }
  *record.mutable_pending_sessions() = previous.pending_sessions();
  return true;
}

ledger::BundleRecord promote_session(ledger::BundleRecord record, const ledger::Session& pending) {
  record.set_epoch(record.epoch() + 1);
  record.clear_is_stall_move();
  record.add_retired_request_ids(record.session().request_id());
  keep_last_elements(*record.mutable_retired_request_ids(), max_retired_request_count);
  *record.mutable_session() = pending;
  // A delayed confirmation of an abandoned session must not displace this one.
  record.clear_pending_sessions();
  return record;
}

}  // namespace stackbond

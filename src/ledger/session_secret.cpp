#include "ledger/session_secret.h"

#include "wire/codec.h"

namespace stackbond {
namespace {

Bytes make_secret_context(BundleId bundle_id, const ledger::Session& session) {
  return encode_to_bytes(std::array<uint64_t, 2>{to_underlying(bundle_id), session.id()});
}

}  // namespace

void wrap_session_secret(const GroupKeyring& keyring, BundleId bundle_id, const Key& secret, ledger::Session& session,
                         RandomSource& random) {
  const Bytes context = make_secret_context(bundle_id, session);
  session.set_wrapped_secret(to_byte_string(wrap_secret(keyring.get_keys().front(), secret, context, random)));
}

std::optional<Key> unwrap_session_secret(const GroupKeyring& keyring, BundleId bundle_id,
                                         const ledger::Session& session) {
  const Bytes context = make_secret_context(bundle_id, session);
  for (const Key& key : keyring.get_keys()) {
    if (const auto secret = unwrap_secret(key, view_bytes(session.wrapped_secret()), context)) return secret;
  }
  return std::nullopt;
}

std::vector<ledger::Session*> list_sessions(ledger::BundleRecord& record) {
  std::vector<ledger::Session*> sessions;
  if (record.has_session()) sessions.push_back(record.mutable_session());
  for (ledger::Session& session : *record.mutable_pending_sessions()) sessions.push_back(&session);
  return sessions;
}

bool rewrap_session_secrets(const GroupKeyring& keyring, BundleId bundle_id, ledger::BundleRecord& record,
                            RandomSource& random) {
  const std::vector<Key> keys = keyring.get_keys();
  if (keys.size() == 1) return false;
  bool is_changed = false;
  for (ledger::Session* session : list_sessions(record)) {
    if (unwrap_session_secret(keys.front(), bundle_id, *session)) continue;
    if (const auto secret = unwrap_session_secret(keyring, bundle_id, *session)) {
      wrap_session_secret(keyring, bundle_id, *secret, *session, random);
      is_changed = true;
    }
  }
  return is_changed;
}

}  // namespace stackbond

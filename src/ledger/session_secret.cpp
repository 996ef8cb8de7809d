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

}  // namespace stackbond

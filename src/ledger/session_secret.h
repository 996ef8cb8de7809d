#pragma once

#include "base/ids.h"
#include "crypto/group_keyring.h"
#include "ledger/records.pb.h"

namespace stackbond {

// Stores `secret` in `session` under the primary key, bound to the bundle and to session.id().
void wrap_session_secret(const GroupKeyring& keyring, BundleId bundle_id, const Key& secret, ledger::Session& session,
                         RandomSource& random);
std::optional<Key> unwrap_session_secret(const GroupKeyring& keyring, BundleId bundle_id,
                                         const ledger::Session& session);

}  // namespace stackbond

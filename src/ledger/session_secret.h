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
// Returns the current session of `record`, if it has one, and its pending sessions.
std::vector<ledger::Session*> list_sessions(ledger::BundleRecord& record);
// Stores each secret of `record` that only a secondary key opens under the primary key. Returns whether there was one.
bool rewrap_session_secrets(const GroupKeyring& keyring, BundleId bundle_id, ledger::BundleRecord& record,
                            RandomSource& random);

}  // namespace stackbond

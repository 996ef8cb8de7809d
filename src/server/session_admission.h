#pragma once

// How join requests and confirmations change the sessions of a BundleRecord.

#include "server/handshaker.h"

namespace stackbond {

// Returns the current or pending session that answers the join request with `request_id`.
const ledger::Session* find_session(const ledger::BundleRecord& record, uint64_t request_id);

// Returns whether the agent names a session that it can continue.
bool is_resumption(const Handshaker& handshaker, BundleId bundle_id, const ledger::BundleRecord& record,
                   const Handshaker::Identity& identity);

// Adds a session for `request`, unless the request is a repeat, a replay or a resumption. Returns whether `record` has
// changed.
bool add_session(Handshaker& handshaker, ledger::BundleRecord& record, const SiteRequest& request);

// Returns the current or pending session whose secret the confirmation proves, or why there is none.
std::variant<const ledger::Session*, DropReason> find_confirmed_session(const Handshaker& handshaker,
                                                                        const ledger::BundleRecord& record,
                                                                        const SiteRequest& confirmation);

// Copies the pending sessions of `previous` to `record`, if the writer of `record` has changed neither the epoch nor
// the site's key. Returns whether there were any to copy.
bool copy_pending_sessions(const ledger::BundleRecord& previous, ledger::BundleRecord& record);

// Returns `record` in the next epoch, with `pending` as its only session.
ledger::BundleRecord promote_session(ledger::BundleRecord record, const ledger::Session& pending);

}  // namespace stackbond

#pragma once

// The packets that the group sends to RADIUS servers.

#include "base/ids.h"
#include "ledger/history_records.h"
#include "ledger/radius.pb.h"
#include "provisioning/radius_config.h"
#include "radius/packet.h"

namespace stackbond::radius {

// RFC 2866, section 5.1.
enum class StatusType : uint8_t { start = 1, stop = 2, interim_update = 3, accounting_on = 7 };

// Returns the attributes that identify the group.
std::vector<Attribute> list_nas_attributes(const GroupOptions& options);

Packet make_access_request(const GroupOptions& options, BundleId id, const std::string& name);

// Returns the type of the next record of `session`.
StatusType get_status_type(const AccountingSession& session);
Packet make_accounting_request(const GroupOptions& options, BundleId id, const std::string& name,
                               const AccountingSession& session, WallTime now);

// After a restore, this request ends the sessions that the ledger no longer has.
Packet make_accounting_on(const GroupOptions& options, const AccountingOrigin& origin);

}  // namespace stackbond::radius

#pragma once

// Turns what an operator can read into events.

#include "lab/checker/events.h"
#include "ledger/records.pb.h"
#include "wire/management.pb.h"

namespace stackbond::lab {

// Call it for any version of a bundle's record, in any order.
void record_bundle_record(BundleId bundle_id, const ledger::BundleRecord& record, EventSink& sink);
// Call it for each version of a shard's record in order, with the time from which the core followed it.
// `unix_start_time` is the start of the run by the gateways' wall clocks.
void record_shard_record(ShardId shard_id, const ledger::ShardRecord& record, Duration time, Duration unix_start_time,
                         EventSink& sink);
// Call it at any time with a server's answer to a query, with or without bundles.
void record_server_response(ServerId server_id, const management::Response& response, Duration time, EventSink& sink);
// Call it at any time with the answer of the gateway that the ledger names as the bundle's holder.
void record_usage(const management::BundleCounters& bundle, Duration time, EventSink& sink);
// Call it once per gateway, after the drain, with its answer to a query for all bundles.
void record_gateway_response(const management::Response& response, Duration time, EventSink& sink);

}  // namespace stackbond::lab

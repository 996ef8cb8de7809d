#pragma once

#include "gateway/shard/shard.h"

namespace stackbond {

// Returns nothing if `message` is malformed or asks for too much.
std::optional<GatewayQuery> parse_gateway_query(StreamId stream_id, ByteView message);
// Adds one thread's part of the answer.
void extend_query_response(ShardContext& context, std::map<ShardId, Shard>& shards, GatewayQuery& query);

}  // namespace stackbond

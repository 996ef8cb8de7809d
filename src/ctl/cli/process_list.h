#pragma once

#include "ctl/cli/group_view.h"

namespace stackbond::ctl {

// These return one JSON object per process. `responses` has one element per target of list_server_targets() or of
// list_gateway_targets().
Json describe_servers(const GroupView& group, const std::vector<OptionalResponse>& responses);
Json describe_gateways(const GroupView& group, const std::vector<OptionalResponse>& responses);

// Returns "spare_bundles", the number of further bundles that `servers` admit, and "tolerated_server_failures", the
// number of the largest servers that may fail while the rest can own `bundle_count` bundles.
Json compute_capacity(const Json& servers, uint64_t bundle_count);

}  // namespace stackbond::ctl

#pragma once

#include "group/partition_cache.h"
#include "server/ownership.h"
#include "wire/management.pb.h"

namespace stackbond {

// Reports the records that this server has as a coordinator or as an owner, and the peers that may have others.
void export_records(const Directory& directory, const PartitionCache& cache, const Ownership& ownership,
                    const management::RecordRequest& request, management::RecordPage& page);

}  // namespace stackbond

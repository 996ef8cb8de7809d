#pragma once

#include <bpf/libbpf.h>

#include "lab/deployment/network_namespace.h"

namespace stackbond::lab {

// Adds `program` as a tc filter, which ends with the namespace. Throws std::system_error.
void attach_traffic_filter(const NetworkNamespace& host, const char* device_name, bpf_tc_attach_point attach_point,
                           const bpf_program* program);

}  // namespace stackbond::lab

#include "lab/deployment/traffic_filter.h"

#include <fmt/format.h>
#include <net/if.h>

#include "net/bpf/bpf_calls.h"

namespace stackbond::lab {

void attach_traffic_filter(const NetworkNamespace& host, const char* device_name, bpf_tc_attach_point attach_point,
                           const bpf_program* program) {
  host.run_inside([&] {
    bpf_tc_hook hook{
        .sz = sizeof hook, .ifindex = static_cast<int>(if_nametoindex(device_name)), .attach_point = attach_point};
    bpf_tc_opts filter{.sz = sizeof filter, .prog_fd = bpf_program__fd(program)};
    // libbpf would print a warning if the qdisc exists. Any other failure also fails the next call.
    const libbpf_print_fn_t print_message = libbpf_set_print(nullptr);
    bpf_tc_hook_create(&hook);
    libbpf_set_print(print_message);
    check_bpf_call(bpf_tc_attach(&hook, &filter),
                   fmt::format("cannot attach {} to {}", bpf_program__name(program), device_name));
  });
}

}  // namespace stackbond::lab

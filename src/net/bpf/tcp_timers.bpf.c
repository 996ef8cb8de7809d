// Implements the options of tcp_timer_options.h on older kernels, where only BPF can set these timers for one socket.

// clang-format off
#include <linux/bpf.h>
#include <linux/in.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "net/tcp_timer_options.h"

enum { allow_call = 1, skip_kernel = -1, keep_value = 0, max_copied_size = 4096 };

SEC("cgroup/setsockopt")
int set_tcp_timer(struct bpf_sockopt* call) {
  // The program sees only the start of a longer value, which must not replace the whole.
  if (call->optlen > max_copied_size) call->optlen = keep_value;
  const int option = call->optname;
  if (call->level != IPPROTO_TCP || (option != tcp_rto_min_option && option != tcp_delayed_ack_max_option)) {
    return allow_call;
  }
  const int* value = call->optval;
  if ((void*)(value + 1) > call->optval_end) return allow_call;
  int microseconds = *value;
  const int bpf_option = option == tcp_rto_min_option ? TCP_BPF_RTO_MIN : TCP_BPF_DELACK_MAX;
  if (bpf_setsockopt(call->sk, IPPROTO_TCP, bpf_option, &microseconds, sizeof microseconds) == 0) {
    call->optlen = skip_kernel;
  }
  return allow_call;
}

// At the egress of the loopback device. Turns one packet of FrameInjector's socket into all frames of its batch.

// clang-format off
#include <linux/bpf.h>
#include <linux/pkt_cls.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "frame_batch.h"

const volatile __u64 socket_cookie = 0;
const volatile __u32 interface_index = 0;

struct injected_frame frames[max_injected_frame_count] __attribute__((aligned(64)));
__u64 frame_count = 0;

__noinline int inject_frame(struct __sk_buff* packet, __u64 index) {
  if (index >= max_injected_frame_count) return 0;
  const struct injected_frame* frame = &frames[index];
  // The verifier must see that the size is not 0.
  __u64 last_index = frame->size - 1;
  barrier_var(last_index);
  if (last_index >= max_injected_frame_size) return 0;
  if (packet->len != last_index + 1 && bpf_skb_change_tail(packet, last_index + 1, 0)) return 0;
  if (bpf_skb_store_bytes(packet, 0, frame->bytes, last_index + 1, 0)) return 0;
  bpf_clone_redirect(packet, interface_index, 0);
  return 0;
}

SEC("tc") int sb_lab_inject(struct __sk_buff* packet) {
  if (bpf_get_socket_cookie(packet) != socket_cookie) return TC_ACT_UNSPEC;
  for (__u64 index = 0; index < max_injected_frame_count && index < frame_count; ++index) inject_frame(packet, index);
  return TC_ACT_STOLEN;
}

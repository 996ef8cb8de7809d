// The kernel's side of a BpfFrameBatch. It must pass the verifier of Linux 6.1, and may call no GPL-only helper.

// clang-format off
#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "batched_frame.h"

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, max_batched_frame_count);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(struct batched_frame));
} frames SEC(".maps");

// Overwrites `packet` with the frame `index`, and sends a clone. Returns 0 if the batch ends before that frame.
__noinline int send_batched_frame(struct __sk_buff* packet, __u64 index) {
  // A whole word, because Linux 6.1 refuses a short write to the stack without CAP_PERFMON.
  const __u64 key = __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ ? index : index << 32;
  struct batched_frame* frame = bpf_map_lookup_elem(&frames, &key);
  if (!frame) return 0;
  // The verifier must see that the size is not 0.
  __u64 last_index = (__u64)frame->size - 1;
  barrier_var(last_index);
  if (last_index >= max_batched_frame_size) return 0;
  long result = packet->len == last_index + 1 ? 0 : bpf_skb_change_tail(packet, last_index + 1, 0);
  if (result == 0) result = bpf_skb_store_bytes(packet, 0, frame->bytes, last_index + 1, BPF_F_INVALIDATE_HASH);
  frame->result = result == 0 ? bpf_clone_redirect(packet, frame->interface_index, 0) : result;
  return 1;
}

// It is attached nowhere: BPF_PROG_RUN calls it.
SEC("tc")
int sb_send_frames(struct __sk_buff* packet) {
#pragma unroll
  for (__u64 index = 0; index < max_batched_frame_count; ++index) {
    if (!send_batched_frame(packet, index)) break;
  }
  return 0;
}

char program_license[] SEC("license") = "Apache-2.0";

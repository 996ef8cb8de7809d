// Takes the packets for the core's own prefix off its interface, and copies them into the ring of CoreRing.

// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_endian.h>
// clang-format on

// In host byte order.
const volatile __u32 prefix_address = 0;
const volatile __u32 prefix_mask = 0;

// Several hundred milliseconds of traffic, so that a reader that is late loses nothing.
struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 256 << 20);
} ring SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, ETH_DATA_LEN);
} buffers SEC(".maps");

__u64 drop_count = 0;

SEC("tc") int sb_lab_receive(struct __sk_buff* packet) {
  __be32 destination = 0;
  if (packet->protocol != bpf_htons(ETH_P_IP) ||
      bpf_skb_load_bytes(packet, ETH_HLEN + offsetof(struct iphdr, daddr), &destination, sizeof destination) ||
      (bpf_ntohl(destination) & prefix_mask) != prefix_address) {
    return TC_ACT_OK;
  }
  const __u32 key = 0;
  void* buffer = bpf_map_lookup_elem(&buffers, &key);
  // The verifier must see that the size is not 0.
  __u64 last_index = packet->len - ETH_HLEN - 1;
  barrier_var(last_index);
  if (!buffer || last_index >= ETH_DATA_LEN || bpf_skb_load_bytes(packet, ETH_HLEN, buffer, last_index + 1) ||
      bpf_ringbuf_output(&ring, buffer, last_index + 1, 0)) {
    __sync_fetch_and_add(&drop_count, 1);
  }
  return TC_ACT_STOLEN;
}

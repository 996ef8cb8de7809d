// The kernel's side of a DatagramRing. It must pass the verifier of Linux 6.1, and may call no GPL-only helper.

// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_endian.h>
// clang-format on

#include "datagram_record.h"
#include "ring_capacity.bpf.h"

__u32 drop_count = 0;
// By key: its datagrams go to `urgent_ring` while `urgent_time` is lower. DatagramRing writes both.
__u32 urgent_end_times[urgent_key_count] = {};
__u32 urgent_time = 0;

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
} ring SEC(".maps"), urgent_ring SEC(".maps");

static __always_inline int is_urgent(struct __sk_buff* packet) {
  // A whole word, because Linux 6.1 refuses a short write to the stack without CAP_PERFMON.
  __be64 first_bytes = 0;
  bpf_skb_load_bytes(packet, sizeof(struct udphdr), &first_bytes, sizeof first_bytes);
  _Static_assert(urgent_key_offset + sizeof(__be32) == sizeof first_bytes, "the key must end the word");
  __u64 key = bpf_be64_to_cpu(first_bytes);
  barrier_var(key);
  return urgent_time < urgent_end_times[key % urgent_key_count];
}

// On a UDP socket, after reassembly, the firewall and the checksum. The result of 0 frees the datagram.
SEC("socket")
int sb_receive_udp(struct __sk_buff* packet) {
  const __u64 size = packet->len - sizeof(struct udphdr);
  if (size == 0 || size > max_record_size) return 0;
  void* const selected_ring = is_urgent(packet) ? (void*)&urgent_ring : (void*)&ring;
  struct datagram_record* record =
      reserve_packet_record(selected_ring, sizeof *record, packet, sizeof(struct udphdr), size);
  if (!record) {
    __sync_fetch_and_add(&drop_count, 1);
    return 0;
  }
  *record = (struct datagram_record){.source_address = {0, 0, bpf_htonl(0xffff)},
                                     .size = size,
                                     .segment_size = packet->gso_size,
                                     .arrival_tick = bpf_ktime_get_ns() >> arrival_tick_shift};
  bpf_skb_load_bytes(packet, offsetof(struct udphdr, source), &record->source_port, sizeof record->source_port);
  if (packet->protocol == bpf_htons(ETH_P_IP)) {
    bpf_skb_load_bytes_relative(packet, offsetof(struct iphdr, saddr), &record->source_address[3], sizeof(__be32),
                                BPF_HDR_START_NET);
  } else {
    bpf_skb_load_bytes_relative(packet, offsetof(struct ipv6hdr, saddr), record->source_address,
                                sizeof record->source_address, BPF_HDR_START_NET);
  }
  bpf_ringbuf_submit(record, 0);
  return 0;
}

char program_license[] SEC("license") = "Apache-2.0";

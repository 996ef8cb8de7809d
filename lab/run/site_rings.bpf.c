// At the ingress of the sites' interface. Copies each datagram for a generator thread into that thread's ring.

// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_endian.h>
// clang-format on

#include "net/bpf/ring_capacity.bpf.h"
#include "site_record.h"

enum { fragment_mask = 0x3fff };

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, max_generator_thread_count);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(__u32));
} rings SEC(".maps");

__u64 drop_count = 0;

SEC("tc") int sb_lab_sites(struct __sk_buff* packet) {
  struct {
    struct iphdr ip;
    struct udphdr udp;
  } header;
  if (packet->protocol != bpf_htons(ETH_P_IP) || bpf_skb_load_bytes(packet, ETH_HLEN, &header, sizeof header) ||
      header.ip.protocol != IPPROTO_UDP || (bpf_ntohs(header.ip.frag_off) & fragment_mask) != 0) {
    return TC_ACT_UNSPEC;
  }
  const __u32 thread_index = bpf_ntohs(header.udp.dest) - first_site_port;
  void* ring = bpf_map_lookup_elem(&rings, &thread_index);
  if (!ring) return TC_ACT_UNSPEC;
  const __u32 offset = ETH_HLEN + sizeof header;
  const __u64 size = packet->len - offset;
  struct site_record* record = reserve_packet_record(ring, sizeof *record, packet, offset, size);
  if (!record) {
    __sync_fetch_and_add(&drop_count, 1);
    return TC_ACT_STOLEN;
  }
  *record = (struct site_record){bpf_ntohl(header.ip.saddr), bpf_ntohl(header.ip.daddr), bpf_ntohs(header.udp.source),
                                 size, packet->gso_size};
  bpf_ringbuf_submit(record, 0);
  return TC_ACT_STOLEN;
}

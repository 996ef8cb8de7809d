// The kernel's side of every core port. It polices downstream packets and copies them into the ring of their thread, on
// the CPU that has them in its cache. It sends batches of upstream packets, and drops those whose deadline has passed.
// It must pass the verifier of Linux 6.1, and may call no GPL-only helper.

// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_endian.h>
// clang-format on

#include "core_maps.h"
#include "net/bpf/ring_capacity.bpf.h"

// A bundle may exceed its rate by the packets of this time.
static const __u64 burst_ns = 40000000;
// The last eighth of the ring of a stalled thread is shared too. The interval of each bundle's packets grows with the
// backlog, up to this value.
static const __u64 max_congested_interval_ns = 32000000;
// A sparse flow, such as a call, has small packets at a mean interval of at least sparse_interval_ns, or the code point
// EF. Its packets take the bundle's share before others, and have at least this rate.
enum { max_sparse_packet_size = 400, expedited_code_point = 46 };
static const __u64 sparse_interval_ns = 8000000;
static const __u64 sparse_burst_ns = 100000000;
enum { flow_index_bit_count = 18, flow_tag_mask = 0xffff };
// 10 ms at 25 Gbit/s.
static const __u64 max_bytes_per_tick = 32 << 20;
static const __u64 foreign_probe_interval_ns = 20000;
enum { max_probe_size = 1500 };
static const __u64 ipv4_key_prefix = 0xffffffff00000000;
static const __u64 ipv4_mapped_prefix = 0xffff00000000;

enum { max_segment_size = 0x1fff, max_batch_datagram_count = 128, group_datagram_count = 16 };
enum { vlan_id_mask = 0xfff };
enum { ecn_not_capable, ecn_capable_1, ecn_capable_0, ecn_congested };
// `offloaded` and `tcp_aggregate` mean a bundle's packet that is not taken yet. `foreign` means a reserved address, an
// address outside the pools that no bundle has, or a malformed packet.
enum verdict {
  verdict_taken,
  verdict_offloaded,
  verdict_tcp_aggregate,
  verdict_multicast,
  verdict_unassigned,
  verdict_foreign
};
// The flags of steer_packet(). The two lowest bits are the ECN field of an outer header.
enum { outer_ecn_mask = 3, flag_redirected = 4 };
// Results of the kernel's dev_queue_xmit() for a packet that a qdisc or the device has accepted.
enum { transmit_success = 0, transmit_congested = 2 };

// The gateway sets these before it loads the programs.
const volatile __u32 thread_count = 1;
const volatile __u32 ring_size = 0;
// A power of two.
const volatile __u32 cpu_ring_size = 0;
const volatile __u32 slot_count = 1;
// Thread I has the token first_probe_token + I.
const volatile __u64 first_probe_token = 0;
// An IPv4 address is in the first word.
const volatile __be32 geneve_peer[4] = {};
// The devices that run sb_receive_segment() and sb_receive_tcp(). They are created after the programs.
__u32 segmentation_interface_index = 0;
__u32 tcp_interface_index = 0;
// A Bloom filter of every address that `reserved` has had. It spares most packets that lookup.
__u64 reserved_filter[reserved_filter_bit_count / 64] = {};

// One for each thread's packets, and then one for each thread's probes. Those pass the backlog, because an overloaded
// gateway has not lost its path.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, 2 * max_core_thread_count);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(__u32));
} rings SEC(".maps");

// The core_cpu_ring of CPU C and thread T is at C * thread_count + T.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(key_size, sizeof(__u32));
} cpu_rings SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, max_core_thread_count);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(struct core_thread));
} threads SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, __u32);
  __type(value, struct core_slot);
} slots SEC(".maps");

// max_batch_frame_count for each thread.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __type(key, __u32);
  __type(value, struct core_frame);
} frames SEC(".maps");

// By the hash of a flow: the time until which its packets have used the rate of a sparse flow, with further bits of the
// hash in flow_tag_mask. Only bundles with a limited share use it. A collision makes a flow sparse.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1 << flow_index_bit_count);
  __type(key, __u32);
  __type(value, __u64);
} flows SEC(".maps");

// The slot of each IPv4 address and IPv6 /64.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, __be64);
  __type(value, __u32);
} addresses SEC(".maps");

// The slot of each shorter prefix: routed prefixes, and the pools with slot 0. It also has what `addresses` has no room
// for.
struct {
  __uint(type, BPF_MAP_TYPE_LPM_TRIE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(key_size, sizeof(struct prefix_key));
  __uint(value_size, sizeof(__u32));
} prefixes SEC(".maps");

// The addresses of this host and of the group, which no pool or routed prefix captures. IPv4 addresses are mapped.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(max_entries, max_core_reserved_count);
  __uint(key_size, 2 * sizeof(__be64));
  __uint(value_size, 1);
} reserved SEC(".maps");

// The thread of each socket that writes to the core, by the socket's cookie.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 64 * max_core_thread_count);
  __type(key, __u64);
  __type(value, __u32);
} writers SEC(".maps");

union ip_header {
  struct iphdr ipv4;
  struct ipv6hdr ipv6;
};

struct probe_header {
  struct udphdr udp;
  __be64 marker;
  __be64 token;
  __be32 shard_id;
};

// The buffers that route_packet() passes to helpers. Without CAP_PERFMON, the verifier adds a speculation barrier to
// each write of the stack.
struct route_buffers {
  union ip_header header;
  struct probe_header probe;
  __be64 address[2];
  __u32 index;
  struct prefix_key prefix;
};

struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, sizeof(struct route_buffers));
} cpu_buffers SEC(".maps");

// Without CAP_PERFMON, Linux 6.1 refuses a short write to a stack word that has held a register. So this writes a
// whole word, and the build avoids the 32-bit registers of -mcpu=v3.
static __always_inline void* find_element(void* array, __u64 index) {
  const __u64 key = __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ ? index : index << 32;
  return bpf_map_lookup_elem(array, &key);
}

static __always_inline void* find_element_without_stack(void* array, __u32 index, struct route_buffers* buffers) {
  buffers->index = index;
  return bpf_map_lookup_elem(array, &buffers->index);
}

static __always_inline __u32 get_traffic_class(const union ip_header* header) {
  return header->ipv4.version == 4 ? header->ipv4.tos : bpf_ntohs(*(const __be16*)header) >> 4;
}

// Without CAP_PERFMON, Linux 6.1 refuses a load from an offset that a condition selects.
static __always_inline __u64 get_protocol(const union ip_header* header) {
  __u64 ipv4_protocol = header->ipv4.protocol;
  barrier_var(ipv4_protocol);
  return header->ipv4.version == 4 ? ipv4_protocol : header->ipv6.nexthdr;
}

static __always_inline void count_drops(__u32 slot_index, struct core_slot* slot, __u32 flood_count,
                                        __u32 overflow_count) {
  struct core_thread* thread = find_element(&threads, slot->thread_index);
  // The thread clears has_drops, then the bit, then the counts.
  __sync_fetch_and_add(&slot->drop_counts, (__u64)overflow_count << 32 | flood_count);
  __u64 word_index = slot_index / 64;
  barrier_var(word_index);
  // Without CAP_PERFMON, the verifier of Linux 6.1 needs the same bound on every path, so it must be the tightest one.
  if (!thread || word_index >= slot_count / 64) return;
  const __u64 bit = 1ULL << slot_index % 64;
  if (*(volatile __u64*)&thread->dropping_slots[word_index] & bit) return;
  __sync_fetch_and_or(&thread->dropping_slots[word_index], bit);
  thread->has_drops = 1;
}

static __always_inline void count_unassigned(__u32 count) {
  struct core_slot* slot = find_element(&slots, 0);
  if (slot) count_drops(0, slot, count, 0);
}

// Admits packets unless `*next_time` is too far ahead, and then advances it by their `duration`.
static __always_inline int admit_packets(__u64* next_time, __u64 duration, __u64 now) {
  const __u64 start_time = *next_time > now ? *next_time : now;
  if (start_time > now + burst_ns) return 0;
  *next_time = start_time + duration;
  return 1;
}

// `bits` are the fields before the arrival time.
union record_word {
  struct ring_record fields;
  __u64 bits;
};

// Returns 0 if the ring has no room.
__noinline int copy_to_ring(struct __sk_buff* packet, __u32 ring_index, __u32 offset, __u64 record_bits) {
  void* ring = find_element(&rings, ring_index);
  if (!ring) return 0;
  const __u64 size = (union record_word){.bits = record_bits}.fields.size;
  // No later record may have been complete before this time: see PacketMerger.
  const __u64 arrival_time_ns = bpf_ktime_get_ns();
  __u64* record = reserve_packet_record(ring, sizeof(struct ring_record), packet, offset, size);
  if (!record) return 0;
  record[0] = record_bits;
  record[1] = arrival_time_ns;
  bpf_ringbuf_submit(record, 0);
  return 1;
}

// Returns 0 if this CPU's ring has no room. Software interrupts are disabled, so nothing else writes that ring.
__noinline int copy_to_cpu_ring(struct __sk_buff* packet, __u32 thread_index, __u32 offset, __u64 record_bits) {
  struct core_cpu_ring* ring = find_element(&cpu_rings, bpf_get_smp_processor_id() * thread_count + thread_index);
  const __u64 size = (union record_word){.bits = record_bits}.fields.size;
  // The verifier must see that the size is not 0.
  __u64 last_index = size - 1;
  barrier_var(last_index);
  if (!ring || last_index >= max_cpu_ring_packet_size) return 0;
  const __u64 record_count = cpu_ring_size / cpu_ring_bytes_per_record;
  const __u64 position = ring->write_position;
  const __u64 increment = get_cpu_ring_increment(size);
  const __u64 backlog = position - *(volatile __u64*)&ring->read_position;
  if ((backlog + increment) >> 32 > cpu_ring_size || (__u32)backlog >= record_count) return 0;
  bpf_skb_load_bytes(packet, offset, (char*)ring + get_cpu_ring_packet_offset(cpu_ring_size, position), last_index + 1);
  __u64* record = (__u64*)((struct ring_record*)(ring + 1) + (position & (record_count - 1)));
  record[0] = record_bits;
  record[1] = bpf_ktime_get_ns();
  // A full barrier.
  __sync_lock_test_and_set(&ring->write_position, position + increment);
  return 1;
}

// Returns 0 if the packet must take the thread's shared `ring`.
static __always_inline int pass_to_polling_thread(struct __sk_buff* packet, __u32 offset, union record_word record,
                                                  __u32 thread_index, struct core_thread* thread, void* ring) {
  const volatile __u64* is_polling = &thread->is_polling;
  if (!*is_polling || !copy_to_cpu_ring(packet, thread_index, offset, record.bits)) return 0;
  if (*is_polling) return 1;
  // The thread may have looked at this CPU's ring for the last time.
  __u64 empty_record[2] = {};
  bpf_ringbuf_output(ring, empty_record, sizeof empty_record, BPF_RB_FORCE_WAKEUP);
  return 1;
}

// Returns how many packets one with `segment_size` stands for. The kernel has not counted those of a virtual machine.
static __always_inline __u32 count_segments(const struct __sk_buff* packet, __u32 size, __u32 segment_size) {
  if (segment_size == 0) return 1;
  const __u32 count = *(volatile const __u32*)&packet->gso_segs;
  return count > 0 ? count : (size + segment_size - 1) / segment_size;
}

static __always_inline int read_probe(struct __sk_buff* packet, __u32 offset, const union ip_header* header,
                                      struct probe_header* probe) {
  const int is_ipv4 = header->ipv4.version == 4;
  // Most packets need no second load.
  if (is_ipv4 && ((const struct udphdr*)(&header->ipv4 + 1))->dest != bpf_htons(core_probe_port)) return 0;
  return get_protocol(header) == IPPROTO_UDP &&
         bpf_skb_load_bytes(packet, offset + (is_ipv4 ? sizeof header->ipv4 : sizeof header->ipv6), probe,
                            sizeof *probe) == 0 &&
         probe->udp.dest == bpf_htons(core_probe_port) && probe->marker == bpf_cpu_to_be64(core_probe_marker);
}

// Returns 0 if the probe belongs to another process.
static __always_inline int take_own_probe(struct __sk_buff* packet, __u32 offset, __u32 size,
                                          const struct probe_header* probe) {
  const __u64 thread_index = bpf_be64_to_cpu(probe->token) - first_probe_token;
  if (thread_index >= thread_count) return 0;
  copy_to_ring(packet, thread_count + thread_index, offset, (union record_word){.fields.size = size}.bits);
  return 1;
}

// It waits among the packets whose path it tests. Anybody can send one, so they are policed.
static __always_inline int take_foreign_probe(struct __sk_buff* packet, __u32 offset, __u32 size,
                                              const struct probe_header* probe) {
  const __u32 thread_index = bpf_ntohl(probe->shard_id) % thread_count;
  struct core_thread* thread = find_element(&threads, thread_index);
  if (!thread || size > max_probe_size ||
      !admit_packets(&thread->next_probe_time_ns, foreign_probe_interval_ns, bpf_ktime_get_coarse_ns())) {
    return verdict_unassigned;
  }
  copy_to_ring(packet, thread_index, offset, (union record_word){.fields.size = size}.bits);
  return verdict_taken;
}

// Its lower half is slot 0.
static const __u64 no_slot_index = 1ULL << 32;

static __always_inline __u64 find_slot_index(struct route_buffers* buffers) {
  const __u64 address = bpf_be64_to_cpu(buffers->prefix.address);
  const __u32 slot_index = get_address_slot_index(address, slot_count);
  const struct core_slot* slot = find_element_without_stack(&slots, slot_index, buffers);
  if (slot && slot->ipv4_address != 0 && address == (ipv4_key_prefix | slot->ipv4_address)) return slot_index;
  const __u32* entry = bpf_map_lookup_elem(&addresses, &buffers->prefix.address);
  if (!entry) entry = bpf_map_lookup_elem(&prefixes, &buffers->prefix);
  return entry ? *entry : no_slot_index;
}

static __always_inline int is_reserved_destination(struct route_buffers* buffers) {
  const union ip_header* header = &buffers->header;
  __be64* address = buffers->address;
  if (header->ipv4.version == 4) {
    address[0] = 0;
    address[1] = bpf_cpu_to_be64(ipv4_mapped_prefix | bpf_ntohl(header->ipv4.daddr));
  } else {
    __builtin_memcpy(address, &header->ipv6.daddr, sizeof buffers->address);
  }
  const __u64 index = get_reserved_filter_index(bpf_be64_to_cpu(address[0]), bpf_be64_to_cpu(address[1]));
  return (reserved_filter[index / 64] >> index % 64 & 1) && bpf_map_lookup_elem(&reserved, address) != 0;
}

// Returns each bundle's packet interval, or 0 without congestion. A query reads the cache line for which all receiving
// CPUs contend, so a ring that is far from congestion is queried once per tick of the clock.
static __always_inline __u64 get_congested_interval(void* ring, struct core_thread* thread, __u64 now) {
  if (thread->short_backlog_time_ns == now) return 0;
  const __u64 backlog = bpf_ringbuf_query(ring, BPF_RB_AVAIL_DATA);
  const __u64 congestion_size = ring_size / 8 * 7;
  if (backlog + max_bytes_per_tick < congestion_size) thread->short_backlog_time_ns = now;
  if (backlog <= congestion_size) return 0;
  const __u64 interval = max_congested_interval_ns * (backlog - congestion_size) / (ring_size / 8);
  return interval < max_congested_interval_ns ? interval : max_congested_interval_ns;
}

static __always_inline __u64 get_maximum(__u64 first, __u64 second) { return first > second ? first : second; }

// `ports` are those of an IPv6 UDP packet.
static __always_inline __u64 hash_flow(const union ip_header* header, __u32 slot_index, const struct udphdr* ports) {
  const __u64 multiplier = 0x9e3779b97f4a7c15;
  const __u32* source = header->ipv6.saddr.in6_u.u6_addr32;
  const __u64 key = header->ipv4.version == 4
                        ? (__u64)(header->ipv4.saddr ^ header->ipv4.protocol) << 32 | *(const __u32*)(&header->ipv4 + 1)
                        : (__u64)(source[1] ^ source[3]) << 32 | (__u32)ports->source << 16 | ports->dest;
  const __u64 hash = (key + slot_index * multiplier) * multiplier;
  return (hash ^ hash >> 32) * multiplier;
}

// Records a packet of the flow, and returns whether the flow is sparse.
__noinline int update_flow(__u64 hash, __u32 size, __u64 now) {
  __u64* entry = find_element(&flows, hash >> (64 - flow_index_bit_count));
  if (!entry) return 0;
  const __u64 tag = hash >> 24 & flow_tag_mask;
  const __u64 previous = *entry;
  const __u64 start_time = (previous & flow_tag_mask) == tag ? get_maximum(previous, now) : now;
  const __u64 max_time = now + 4 * sparse_burst_ns;
  const __u64 end_time = start_time + sparse_interval_ns;
  const __u64 time = size > max_sparse_packet_size || end_time > max_time ? max_time : end_time;
  *entry = (time & ~(__u64)flow_tag_mask) | tag;
  return time <= now + sparse_burst_ns;
}

// Admits `count` packets if the bundle has share left, and then charges `interval` for each. The first three drops
// after a packet each cost two thirds of `interval`, which gives get_admitted_share_fraction(). The two lowest bits of
// share_time_ns count those drops.
static __always_inline int admit_to_share(struct core_slot* slot, __u64 burst, __u64 interval, __u32 count,
                                          int is_sparse, __u64 now) {
  const __u64 start_time = get_maximum(slot->share_time_ns + burst, now) - burst;
  if (start_time > (is_sparse ? now + 2 * sparse_burst_ns : now)) {
    const __u64 charged_time = start_time + (interval / 6 << 2) + 1;
    if ((start_time & 3) != 3 && charged_time < now + sparse_burst_ns) slot->share_time_ns = charged_time;
    return 0;
  }
  const __u64 duration = count * (is_sparse && interval > sparse_interval_ns ? sparse_interval_ns : interval);
  // A large aggregate must leave the sparse flows their part.
  const __u64 end_time =
      is_sparse || start_time + duration < now + sparse_burst_ns ? start_time + duration : now + sparse_burst_ns;
  slot->share_time_ns = end_time & ~3ULL;
  return 1;
}

static __always_inline int is_tcp_aggregate(const union ip_header* header, __u32 size, __u32 segment_size) {
  const int is_tcp = header->ipv4.version == 4 ? header->ipv4.protocol == IPPROTO_TCP && header->ipv4.ihl == 5
                                               : header->ipv6.nexthdr == IPPROTO_TCP;
  return is_tcp && segment_size > 0 && segment_size <= max_segment_size && size <= max_record_size;
}

// No helper returns the state of a checksum, so this excludes the other three. The increment turns CHECKSUM_NONE into
// CHECKSUM_UNNECESSARY, so the host must not get the packet afterwards. The query succeeds for that state, and the
// update for CHECKSUM_COMPLETE.
static __always_inline int has_partial_checksum(struct __sk_buff* packet) {
  bpf_csum_level(packet, BPF_CSUM_LEVEL_INC);
  return bpf_csum_level(packet, BPF_CSUM_LEVEL_QUERY) < 0 && bpf_csum_update(packet, 0) < 0;
}

// Takes the IP packet of `size` bytes at `offset`, if it is a probe or belongs to a bundle. With `leaves_offloads`, it
// leaves a bundle's packet that has segments or a partial checksum.
static __always_inline int route_packet(struct __sk_buff* packet, __u32 offset, __u32 size, __u32 segment_size,
                                        __u32 flags, const int leaves_offloads) {
  struct route_buffers* buffers = find_element(&cpu_buffers, 0);
  if (!buffers) return verdict_foreign;
  __builtin_memset(buffers, 0, offsetof(struct route_buffers, address));
  buffers->prefix.length = 64;
  union ip_header* header = &buffers->header;
  struct probe_header* probe = &buffers->probe;
  if (size >= sizeof *header
          ? bpf_skb_load_bytes(packet, offset, header, sizeof *header)
          : size < sizeof header->ipv4 || bpf_skb_load_bytes(packet, offset, header, sizeof header->ipv4)) {
    return verdict_foreign;
  }
  if (header->ipv4.version == 4) {
    buffers->prefix.address = bpf_cpu_to_be64(ipv4_key_prefix | bpf_ntohl(header->ipv4.daddr));
  } else if (header->ipv6.version == 6) {
    // A Linux interface sends multicast listener reports of its own accord.
    if (header->ipv6.daddr.in6_u.u6_addr8[0] == 0xff) return verdict_multicast;
    __builtin_memcpy(&buffers->prefix.address, &header->ipv6.daddr, sizeof buffers->prefix.address);
  } else {
    return verdict_foreign;
  }
  const __u64 entry = find_slot_index(buffers);
  const __u32 slot_index = entry;
  struct core_slot* slot = find_element_without_stack(&slots, slot_index, buffers);
  if (!slot) return verdict_foreign;

  union record_word record = {.fields = {.bundle_id = slot->bundle_id, .size = size, .segment_size = segment_size}};
  const __u32 thread_index = slot->thread_index;
  const int is_probe = read_probe(packet, offset, header, probe);
  if (is_probe && take_own_probe(packet, offset, size, probe)) return verdict_taken;
  if (entry == no_slot_index || is_reserved_destination(buffers)) return verdict_foreign;
  if (is_probe) return take_foreign_probe(packet, offset, size, probe);
  if (slot_index == 0) return verdict_unassigned;
  const __u32 count = count_segments(packet, size, segment_size);
  if (leaves_offloads && (segment_size > 0 || has_partial_checksum(packet))) {
    __sync_fetch_and_add(&slot->redirected_count, count);
    return is_tcp_aggregate(header, size, segment_size) ? verdict_tcp_aggregate : verdict_offloaded;
  }
  if (flags & flag_redirected) slot->redirected_count = 0;
  __sync_fetch_and_add(&slot->arrived_count, count);

  void* ring = find_element_without_stack(&rings, thread_index, buffers);
  struct core_thread* thread = find_element_without_stack(&threads, thread_index, buffers);
  if (!ring || !thread) return verdict_unassigned;
  const __u64 now = bpf_ktime_get_coarse_ns();
  if (!admit_packets(&slot->next_time_ns, (__u64)count * slot->packet_interval_ns, now)) {
    count_drops(slot_index, slot, count, 0);
    return verdict_taken;
  }
  const __u64 interval = get_maximum(get_maximum(slot->share_interval_ns, thread->share_interval_ns),
                                     get_congested_interval(ring, thread, now));
  if (interval > 0) {
    const int is_sparse = (get_traffic_class(header) >> 2 & 63) == expedited_code_point ||
                          update_flow(hash_flow(header, slot_index, &probe->udp), size, now);
    if (!admit_to_share(slot, thread->share_burst_ns, interval, count, is_sparse, now)) {
      count_drops(slot_index, slot, 0, count);
      return verdict_taken;
    }
  }
  // RFC 6040, section 4.2.
  const __u32 ecn = get_traffic_class(header) & 3;
  const __u32 outer_ecn = flags & outer_ecn_mask;
  if (outer_ecn == ecn_congested || (outer_ecn == ecn_capable_1 && ecn == ecn_capable_0)) record.fields.ecn = outer_ecn;
  if ((outer_ecn == ecn_congested && ecn == ecn_not_capable) || size > max_record_size ||
      segment_size > max_segment_size ||
      !((segment_size == 0 && pass_to_polling_thread(packet, offset, record, thread_index, thread, ring)) ||
        copy_to_ring(packet, thread_index, offset, record.bits))) {
    count_drops(slot_index, slot, 0, count);
  }
  return verdict_taken;
}

__noinline int steer_packet(struct __sk_buff* packet, __u32 offset, __u32 size, __u32 segment_size, __u32 flags) {
  return route_packet(packet, offset, size, segment_size, flags, /*leaves_offloads=*/0);
}

// Takes a packet that is as it would be on the wire. Only the kernel knows where a partial checksum starts, and how it
// has coalesced packets. It undoes what a device cannot offload, on this CPU and before the next packet.
static __always_inline int select_packet(struct __sk_buff* packet, __u32 offset) {
  return route_packet(packet, offset, packet->len - offset, packet->gso_size, 0, /*leaves_offloads=*/1);
}

static __always_inline int redirect_packet(int verdict) {
  return bpf_redirect(verdict == verdict_tcp_aggregate ? tcp_interface_index : segmentation_interface_index, 0);
}

// The result of 0 frees the packet.
static __always_inline int take_redirected_packet(struct __sk_buff* packet, __u32 segment_size) {
  if (steer_packet(packet, 0, packet->len, segment_size, flag_redirected) >= verdict_unassigned)
    count_unassigned(count_segments(packet, packet->len, segment_size));
  return 0;
}

// The transmit filter of the device without offloads.
SEC("socket")
int sb_receive_segment(struct __sk_buff* packet) { return take_redirected_packet(packet, 0); }

// The transmit filter of the device with plain TCP segmentation, which the thread does. The kernel splits an aggregate
// that needs more, such as a fixed IPv4 identification. Its segments lack their checksums, so each counts as an
// aggregate of one.
SEC("socket")
int sb_receive_tcp(struct __sk_buff* packet) {
  const __u32 segment_size = packet->gso_size;
  return take_redirected_packet(packet, segment_size > 0 ? segment_size : max_segment_size);
}

// At the ingress of an interface toward a router. The host keeps its own traffic.
SEC("tc")
int sb_receive_frame(struct __sk_buff* packet) {
  // A tag with the VLAN 0 carries only a priority.
  if (packet->pkt_type != PACKET_HOST || (packet->vlan_present && (packet->vlan_tci & vlan_id_mask) != 0) ||
      (packet->protocol != bpf_htons(ETH_P_IP) && packet->protocol != bpf_htons(ETH_P_IPV6))) {
    return TC_ACT_UNSPEC;
  }
  const __u32 size = packet->len - ETH_HLEN;
  const int verdict = select_packet(packet, ETH_HLEN);
  if (verdict == verdict_offloaded || verdict == verdict_tcp_aggregate) {
    bpf_skb_vlan_pop(packet);
    return redirect_packet(verdict);
  }
  if (verdict == verdict_unassigned) count_unassigned(count_segments(packet, size, packet->gso_size));
  return verdict == verdict_taken || verdict == verdict_unassigned ? TC_ACT_STOLEN : TC_ACT_UNSPEC;
}

// At the ingress of a Geneve port's interface. A probe to this host's address returns outside the tunnel.
SEC("tc")
int sb_receive_probe(struct __sk_buff* packet) {
  union ip_header header = {};
  struct probe_header probe = {};
  if ((packet->protocol != bpf_htons(ETH_P_IP) && packet->protocol != bpf_htons(ETH_P_IPV6)) ||
      bpf_skb_load_bytes(packet, ETH_HLEN, &header, sizeof header) || !read_probe(packet, ETH_HLEN, &header, &probe)) {
    return TC_ACT_UNSPEC;
  }
  return take_own_probe(packet, ETH_HLEN, packet->len - ETH_HLEN, &probe) ? TC_ACT_STOLEN : TC_ACT_UNSPEC;
}

// At the egress of a TUN device.
SEC("tc")
int sb_receive_tun(struct __sk_buff* packet) {
  const int verdict = select_packet(packet, 0);
  if (verdict == verdict_offloaded || verdict == verdict_tcp_aggregate) return redirect_packet(verdict);
  if (verdict >= verdict_unassigned) count_unassigned(count_segments(packet, packet->len, packet->gso_size));
  return TC_ACT_STOLEN;
}

static __always_inline void count_rejected(__u32 count) {
  struct core_thread* thread = find_element(&threads, 0);
  if (thread) __sync_fetch_and_add(&thread->rejected_count, count);
}

// Returns the size of the Geneve header at `offset`, or 0 for a control message, a critical option, or another version,
// VNI or protocol.
static __always_inline __u32 read_geneve_header_size(struct __sk_buff* packet, __u32 offset) {
  struct {
    __u8 version_and_length;
    __u8 flags;
    __be16 protocol;
    __be32 vni;
  } header = {};
  if (bpf_skb_load_bytes(packet, offset, &header, sizeof header) || header.version_and_length >> 6 != 0 ||
      header.flags >> 6 != 0 || bpf_ntohl(header.vni) >> 8 != 0 ||
      (header.protocol != bpf_htons(ETH_P_IP) && header.protocol != bpf_htons(ETH_P_IPV6))) {
    return 0;
  }
  return sizeof header + 4 * header.version_and_length;
}

__noinline int steer_datagram(struct __sk_buff* packet, __u32 offset, __u32 size, __u32 segment_size, __u32 outer_ecn) {
  const __u32 header_size = read_geneve_header_size(packet, offset);
  if (header_size == 0 || header_size >= size) {
    count_rejected(1);
  } else if (steer_packet(packet, offset + header_size, size - header_size, segment_size, outer_ecn) >=
             verdict_unassigned) {
    count_unassigned(count_segments(packet, size, segment_size));
  }
  return 0;
}

// The verifier's search for speculative paths would not end in a loop, and one unrolled loop over a whole batch exceeds
// the 20 KiB that Linux 6.1 allows a socket's filter.
__noinline int steer_datagram_group(struct __sk_buff* packet, __u64 offset, __u32 segment_size, __u32 outer_ecn) {
  const __u64 end = packet->len;
#pragma unroll
  for (int index = 0; index < group_datagram_count; ++index) {
    barrier_var(offset);
    if (offset >= end) break;
    steer_datagram(packet, offset, end - offset < segment_size ? end - offset : segment_size, 0, outer_ecn);
    offset += segment_size;
  }
  return 0;
}

// True if the first inner packet fills the datagram. Over a virtual link, a tunnel device sends one for many TCP
// segments.
static __always_inline int has_one_inner_packet(struct __sk_buff* packet) {
  const __u32 offset = sizeof(struct udphdr) + read_geneve_header_size(packet, sizeof(struct udphdr));
  union ip_header header = {};
  bpf_skb_load_bytes(packet, offset, &header, sizeof header.ipv4);
  return packet->len - offset == (header.ipv4.version == 4 ? bpf_ntohs(header.ipv4.tot_len)
                                                           : sizeof header.ipv6 + bpf_ntohs(header.ipv6.payload_len));
}

// On the Geneve socket, after reassembly, the firewall and the checksum. The result of 0 frees the datagram.
SEC("socket")
int sb_receive_geneve(struct __sk_buff* packet) {
  union ip_header outer = {};
  bpf_skb_load_bytes_relative(packet, 0, &outer, sizeof outer.ipv4, BPF_HDR_START_NET);
  __u32 difference = outer.ipv4.saddr ^ geneve_peer[0];
  if (outer.ipv6.version == 6) {
    bpf_skb_load_bytes_relative(packet, 0, &outer, sizeof outer.ipv6, BPF_HDR_START_NET);
    difference = 0;
    for (int index = 0; index < 4; ++index) difference |= outer.ipv6.saddr.in6_u.u6_addr32[index] ^ geneve_peer[index];
  }
  const __u32 size = packet->len - sizeof(struct udphdr);
  const __u32 segment_size = packet->gso_size;
  const __u32 outer_ecn = get_traffic_class(&outer) & 3;
  if (difference != 0) {
    count_rejected(count_segments(packet, size, segment_size));
  } else if (segment_size == 0 || has_one_inner_packet(packet)) {
    steer_datagram(packet, sizeof(struct udphdr), size, segment_size, outer_ecn);
  } else {
    // A batch of datagrams, which may be for different bundles.
#pragma unroll
    for (int index = 0; index < max_batch_datagram_count; index += group_datagram_count) {
      steer_datagram_group(packet, sizeof(struct udphdr) + index * segment_size, segment_size, outer_ecn);
    }
  }
  return 0;
}

static __always_inline int drop_expired_packet(struct core_thread* thread) {
  __sync_fetch_and_add(&thread->expired_count, 1);
  return TC_ACT_SHOT;
}

static __always_inline int check_deadline(struct core_thread* thread) {
  ++thread->filtered_count;
  return bpf_ktime_get_ns() < thread->deadline_ns ? TC_ACT_UNSPEC : drop_expired_packet(thread);
}

// Replaces everything behind the Ethernet addresses. Returns 0 after an error.
static __always_inline int load_frame(struct __sk_buff* packet, const struct core_frame* frame) {
  // The verifier must see that the size is not 0.
  __u64 last_index = (__u64)frame->packet_size - 1;
  barrier_var(last_index);
  if (last_index >= max_frame_packet_size) return 0;
  const __u32 frame_size = ETH_HLEN + last_index + 1;
  return (packet->protocol == frame->ether_type || bpf_skb_change_proto(packet, frame->ether_type, 0) == 0) &&
         (packet->len == frame_size || bpf_skb_change_tail(packet, frame_size, 0) == 0) &&
         bpf_skb_store_bytes(packet, 2 * ETH_ALEN, &frame->ether_type, sizeof frame->ether_type + last_index + 1,
                             BPF_F_INVALIDATE_HASH) == 0;
}

// Returns 0 if the batch ends before the frame `index`. A clone has no socket, so it passes sb_deadline() unchanged.
__noinline int send_frame(struct __sk_buff* packet, __u32 thread_index, __u32 index) {
  struct core_thread* thread = find_element(&threads, thread_index);
  if (!thread || index >= thread->frame_count) return 0;
  const struct core_frame* frame = find_element(&frames, thread_index * max_batch_frame_count + index);
  if (!frame || (index > 0 && !load_frame(packet, frame)) || bpf_ktime_get_ns() >= thread->deadline_ns) return 0;
  const long result = bpf_clone_redirect(packet, packet->ifindex, 0);
  if (result != transmit_success && result != transmit_congested) thread->refused_frames |= 1ULL << index % 64;
  thread->sent_frame_count = index + 1;
  return 1;
}

// At the egress of an interface toward the core.
SEC("tc")
int sb_deadline(struct __sk_buff* packet) {
  const __u64 cookie = bpf_get_socket_cookie(packet);
  if (cookie == 0) return TC_ACT_UNSPEC;
  const __u32* thread_index = bpf_map_lookup_elem(&writers, &cookie);
  if (!thread_index) return TC_ACT_UNSPEC;
  // Linux derives the priority from IP_TOS. A qdisc with bands would then reorder a bundle's packets and the probes.
  packet->priority = 0;
  struct core_thread* thread = find_element(&threads, *thread_index);
  if (!thread) return TC_ACT_SHOT;
  const int verdict = check_deadline(thread);
  if (thread->frame_count > 0) {
#pragma unroll
    for (__u32 index = 0; index < max_batch_frame_count; ++index) {
      if (!send_frame(packet, *thread_index, index)) break;
    }
    return thread->sent_frame_count > 0 ? TC_ACT_STOLEN : TC_ACT_SHOT;
  }
  // A Geneve datagram can wait for the neighbour's address, while later writes raise the thread's deadline.
  const __u64 transmit_time = packet->tstamp;
  if (transmit_time == 0) return verdict;
  packet->tstamp = 0;
  if (((transmit_time ^ thread->write_generation) & write_generation_mask) != 0) return drop_expired_packet(thread);
  const __u64 deadline_ns = (transmit_time & ~(__u64)write_generation_mask) * transmit_time_divisor;
  return bpf_ktime_get_ns() < deadline_ns ? verdict : drop_expired_packet(thread);
}

// At the ingress of a TUN device, whose writers take turns with the deadline of thread 0.
SEC("tc")
int sb_deadline_tun(struct __sk_buff* packet) {
  struct core_thread* thread = find_element(&threads, 0);
  return thread ? check_deadline(thread) : TC_ACT_SHOT;
}

char program_license[] SEC("license") = "Apache-2.0";

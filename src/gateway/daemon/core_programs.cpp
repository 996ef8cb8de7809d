#include "gateway/daemon/core_programs.h"

#include <bpf/bpf.h>
#include <core_port.skel.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/sysinfo.h>

#include <atomic>
#include <bit>
#include <fstream>

#include "crypto/keys.h"
#include "ledger/shard_layout.h"
#include "wire/path_probe.h"

namespace stackbond {
namespace {

static_assert(core_probe_port == path_probe_port && core_probe_marker == path_probe_marker);
static_assert(sizeof(core_thread) % 64 == 0 && sizeof(core_slot) == 64 && sizeof(ring_record) == 16);

static_assert(max_frame_packet_size == max_packet_size);
static_assert(max_core_slot_count == max_gateway_bundle_count + 1);

// A table that is mostly free lets nearly every IPv4 address have the slot that it prefers.
constexpr uint32_t min_slot_count = default_gateway_bundle_count + 1;
// An IPv4 address and an IPv6 /64.
constexpr uint32_t addresses_per_slot = 2;
// Covers a subscriber's routed prefixes. The trie allocates only its entries.
constexpr uint32_t prefixes_per_slot = 32;

// A thread's CPU rings add up to an eighth of its shared ring, which takes what they have no room for.
uint32_t choose_cpu_ring_size(uint32_t ring_size, size_t cpu_count) {
  return std::bit_floor(std::clamp<size_t>(ring_size / 8 / cpu_count, 4 << 10, 1 << 20));
}

size_t get_cpu_ring_stride(uint32_t cpu_ring_size) {
  return get_cpu_ring_packet_offset(cpu_ring_size, 0) + cpu_ring_size + max_cpu_ring_packet_size;
}

prefix_key make_prefix_key(const IpPrefix& prefix) {
  const IpAddress& address = prefix.address;
  const uint64_t bits = address.is_ipv4() ? uint64_t{UINT32_MAX} << 32 | address.to_ipv4() : address.get_word(0);
  return {prefix.length + (address.is_ipv4() ? 32U : 0U), boost::endian::native_to_big(bits)};
}

// A kernel without time namespaces lacks the file.
std::chrono::nanoseconds read_clock_offset() {
  std::string clock_name;
  int64_t seconds = 0;
  int64_t nanoseconds = 0;
  std::ifstream("/proc/self/timens_offsets") >> clock_name >> seconds >> nanoseconds;
  return std::chrono::seconds(seconds) + std::chrono::nanoseconds(nanoseconds);
}

uint64_t to_kernel_time(TimePoint time, std::chrono::nanoseconds clock_offset) {
  if (time == no_deadline) return UINT64_MAX;
  if (time <= TimePoint() || time.time_since_epoch() <= clock_offset) return 0;
  return static_cast<uint64_t>((time.time_since_epoch() - clock_offset).count());
}

}  // namespace

CorePrograms::CorePrograms(size_t thread_count, uint32_t ring_size, uint32_t max_bundle_count,
                           const IpAddress& geneve_peer)
    : slot_count_(std::bit_ceil(std::max(max_bundle_count + 1, min_slot_count))),
      cpu_count_(get_nprocs()),
      cpu_ring_size_(choose_cpu_ring_size(ring_size, cpu_count_)),
      first_probe_token_(SystemRandom().generate_uint64()),
      clock_offset_(read_clock_offset()),
      object_(core_port_bpf__open(), core_port_bpf__destroy) {
  if (!object_) throw_system_error("cannot open the BPF programs");
  while (rings_.size() < 2 * thread_count) {
    const uint32_t size = rings_.size() < thread_count ? ring_size : probe_ring_size;
    rings_.emplace_back(check_bpf_call(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "sb_ring", 0, 0, size, nullptr),
                                       "cannot create a BPF ring buffer"));
  }
  object_->rodata->thread_count = static_cast<uint32_t>(thread_count);
  object_->rodata->ring_size = ring_size;
  object_->rodata->cpu_ring_size = cpu_ring_size_;
  bpf_map__set_max_entries(object_->maps.cpu_rings, static_cast<uint32_t>(cpu_count_ * thread_count));
  bpf_map__set_value_size(object_->maps.cpu_rings, static_cast<uint32_t>(get_cpu_ring_stride(cpu_ring_size_)));
  object_->rodata->slot_count = slot_count_;
  bpf_map__set_max_entries(object_->maps.slots, slot_count_);
  bpf_map__set_max_entries(object_->maps.addresses, addresses_per_slot * slot_count_);
  bpf_map__set_max_entries(object_->maps.prefixes, prefixes_per_slot * slot_count_);
  object_->rodata->first_probe_token = first_probe_token_;
  std::memcpy(object_->rodata->geneve_peer, geneve_peer.get_bytes().data(), geneve_peer.get_bytes().size());
  bpf_map__set_max_entries(object_->maps.threads, static_cast<uint32_t>(thread_count));
  bpf_map__set_max_entries(object_->maps.frames, static_cast<uint32_t>(thread_count * max_batch_frame_count));
  bpf_map__set_inner_map_fd(object_->maps.rings, rings_.at(0).get());
  // Its verification takes the longest.
  bpf_program__set_autoload(object_->progs.sb_receive_geneve, geneve_peer != IpAddress{});
  enable_libbpf_logging();
  const int result = core_port_bpf__load(object_.get());
  libbpf_set_print(nullptr);
  check_bpf_call(result, "cannot load the BPF programs");
  for (uint32_t index = 0; index < rings_.size(); ++index) {
    const int descriptor = rings_[index].get();
    check_bpf_call(bpf_map_update_elem(bpf_map__fd(object_->maps.rings), &index, &descriptor, BPF_ANY),
                   "cannot register a BPF ring buffer");
  }
  constexpr int protection = PROT_READ | PROT_WRITE;
  threads_ = map_bpf_memory(bpf_map__fd(object_->maps.threads), 0, thread_count * sizeof(core_thread), protection);
  slots_ = map_bpf_memory(bpf_map__fd(object_->maps.slots), 0, slot_count_ * sizeof(core_slot), protection);
  frames_ = map_bpf_memory(bpf_map__fd(object_->maps.frames), 0,
                           thread_count * max_batch_frame_count * sizeof(core_frame), protection);
  cpu_rings_ = map_bpf_memory(bpf_map__fd(object_->maps.cpu_rings), 0,
                              cpu_count_ * thread_count * get_cpu_ring_stride(cpu_ring_size_), protection);
}

core_cpu_ring& CorePrograms::get_cpu_ring(size_t cpu_index, size_t thread_index) const {
  const size_t index = cpu_index * object_->rodata->thread_count + thread_index;
  return *reinterpret_cast<core_cpu_ring*>(static_cast<uint8_t*>(cpu_rings_.get()) +
                                           index * get_cpu_ring_stride(cpu_ring_size_));
}

int CorePrograms::get_program_descriptor(CoreProgram program) const {
  const auto& programs = object_->progs;
  return bpf_program__fd(std::array{programs.sb_receive_frame, programs.sb_receive_tun, programs.sb_receive_segment,
                                    programs.sb_receive_tcp, programs.sb_receive_geneve, programs.sb_receive_probe,
                                    programs.sb_deadline, programs.sb_deadline_tun}
                             .at(static_cast<size_t>(program)));
}

int CorePrograms::get_slot_descriptor() const { return bpf_map__fd(object_->maps.slots); }

void CorePrograms::add_writer(int socket_descriptor, size_t thread_index) const {
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  check_system_call(getsockopt(socket_descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size), "cannot read SO_COOKIE");
  const auto value = static_cast<uint32_t>(thread_index);
  check_bpf_call(bpf_map_update_elem(bpf_map__fd(object_->maps.writers), &cookie, &value, BPF_ANY),
                 "cannot register a socket with the deadline filter");
}

void CorePrograms::set_deadline(size_t thread_index, TimePoint deadline) const {
  std::atomic_ref(get_thread(thread_index).deadline_ns).store(to_kernel_time(deadline, clock_offset_));
}

TimePoint CorePrograms::decode_kernel_time(uint64_t time_ns) const {
  return TimePoint(std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time_ns) + clock_offset_));
}

uint64_t CorePrograms::encode_transmit_time(size_t thread_index, TimePoint deadline) const {
  if (deadline == no_deadline) return 0;
  constexpr uint64_t mask = write_generation_mask;
  const uint64_t time_ns = std::max(to_kernel_time(deadline, clock_offset_) / transmit_time_divisor, mask + 1);
  return (time_ns & ~mask) | (std::atomic_ref(get_thread(thread_index).write_generation).load() & mask);
}

bool CorePrograms::set_slot_index(const IpPrefix& prefix, uint32_t slot_index) const {
  const prefix_key key = make_prefix_key(prefix);
  const uint64_t address = key.address;
  return (key.length == 64 &&
          bpf_map_update_elem(bpf_map__fd(object_->maps.addresses), &address, &slot_index, BPF_ANY) == 0) ||
         bpf_map_update_elem(bpf_map__fd(object_->maps.prefixes), &key, &slot_index, BPF_ANY) == 0;
}

void CorePrograms::erase_prefix(const IpPrefix& prefix) const {
  const prefix_key key = make_prefix_key(prefix);
  const uint64_t address = key.address;
  if (key.length == 64) bpf_map_delete_elem(bpf_map__fd(object_->maps.addresses), &address);
  bpf_map_delete_elem(bpf_map__fd(object_->maps.prefixes), &key);
}

void CorePrograms::set_reserved(const IpAddress& address, bool is_reserved) const {
  const int descriptor = bpf_map__fd(object_->maps.reserved);
  const uint8_t value = 0;
  const uint64_t bit_index = get_reserved_filter_index(address.get_word(0), address.get_word(1));
  std::atomic_ref(object_->bss->reserved_filter[bit_index / 64]) |= uint64_t{1} << bit_index % 64;
  check_bpf_call(is_reserved ? bpf_map_update_elem(descriptor, address.bytes.data(), &value, BPF_ANY)
                             : bpf_map_delete_elem(descriptor, address.bytes.data()),
                 "cannot update the reserved address " + address.to_string());
}

void CorePrograms::set_segmentation_interfaces(unsigned plain_index, unsigned tcp_index) const {
  object_->bss->segmentation_interface_index = plain_index;
  object_->bss->tcp_interface_index = tcp_index;
}

}  // namespace stackbond

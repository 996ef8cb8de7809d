#include "lab/deployment/core_ring.h"

#include <core_ring.skel.h>

#include <atomic>

#include "lab/deployment/address_plan.h"
#include "lab/deployment/traffic_filter.h"
#include "net/file_descriptor.h"

namespace stackbond::lab {

CoreRing::CoreRing(const NetworkNamespace& core)
    : object_(core_ring_bpf__open(), core_ring_bpf__destroy), reader_(nullptr, ring_buffer__free) {
  if (!object_) throw_system_error("cannot open the core's BPF program");
  const IpPrefix prefix = IpPrefix::parse(core_ipv4_prefix).value_or(IpPrefix{});
  object_->rodata->prefix_address = prefix.address.to_ipv4();
  object_->rodata->prefix_mask = UINT32_MAX << (32 - prefix.length);
  if (core_ring_bpf__load(object_.get()) != 0) throw_system_error("cannot load the core's BPF program");
  // A negative result ends ring_buffer__consume() after this record.
  const auto handle_record = [](void* context, void* data, size_t size) {
    auto& ring = *static_cast<CoreRing*>(context);
    (*ring.handle_packet_)({static_cast<const uint8_t*>(data), size});
    return --ring.remaining_count_ > 0 ? 0 : -1;
  };
  reader_.reset(ring_buffer__new(get_descriptor(), handle_record, this, nullptr));
  if (!reader_) throw_system_error("cannot map the core's ring");
  attach_traffic_filter(core, "eth0", BPF_TC_INGRESS, object_->progs.sb_lab_receive);
}

int CoreRing::get_descriptor() const { return bpf_map__fd(object_->maps.ring); }

bool CoreRing::read_packets(size_t max_count, const std::function<void(ByteView)>& handle_packet) {
  const std::scoped_lock lock(mutex_);
  handle_packet_ = &handle_packet;
  remaining_count_ = max_count;
  return ring_buffer__consume(reader_.get()) != 0;
}

uint64_t CoreRing::get_drop_count() const { return std::atomic_ref(object_->bss->drop_count); }

}  // namespace stackbond::lab

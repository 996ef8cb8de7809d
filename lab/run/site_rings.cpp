#include "lab/run/site_rings.h"

#include <bpf/bpf.h>
#include <site_rings.skel.h>

#include "lab/deployment/traffic_filter.h"
#include "lab/run/site_record.h"

namespace stackbond::lab {

SiteRings::Ring::Ring(uint32_t size)
    : descriptor(check_bpf_call(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "sb_lab_sites", 0, 0, size, nullptr),
                                "cannot create the sites' ring")),
      reader(descriptor.get(), size) {}

SiteRings::SiteRings(const NetworkNamespace& sites, size_t thread_count, uint32_t ring_size)
    : object_(site_rings_bpf__open(), site_rings_bpf__destroy) {
  if (!object_) throw_system_error("cannot open the sites' BPF program");
  while (rings_.size() < thread_count) rings_.emplace_back(ring_size);
  bpf_map__set_inner_map_fd(object_->maps.rings, get_descriptor(0));
  check_bpf_call(site_rings_bpf__load(object_.get()), "cannot load the sites' BPF program");
  for (uint32_t index = 0; index < thread_count; ++index) {
    const int descriptor = get_descriptor(index);
    check_bpf_call(bpf_map_update_elem(bpf_map__fd(object_->maps.rings), &index, &descriptor, BPF_ANY),
                   "cannot register the sites' ring");
  }
  attach_traffic_filter(sites, "eth0", BPF_TC_INGRESS, object_->progs.sb_lab_sites);
}

void SiteRings::read_datagrams(size_t thread_index, const BatchHandler& handle_batch) {
  Ring& ring = rings_[thread_index];
  const auto port = static_cast<uint16_t>(first_site_port + thread_index);
  for (bool has_more = true; has_more;) {
    ring.datagrams.clear();
    has_more = ring.reader.read_batch<site_record>([&](const site_record& record, ByteView payload) {
      const DatagramPath path{{IpAddress::from_ipv4(record.channel_address), port},
                              {IpAddress::from_ipv4(record.server_address), record.server_port}};
      split_segments({path, payload}, record.segment_size, ring.datagrams);
    });
    if (ring.datagrams.empty()) return ring.reader.release_batch();
    handle_batch(ring.datagrams);
    ring.reader.release_batch_and_keep_polling();
  }
}

uint64_t SiteRings::get_drop_count() const { return std::atomic_ref(object_->bss->drop_count); }

}  // namespace stackbond::lab

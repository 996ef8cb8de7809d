#include "lab/deployment/frame_injector.h"

#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/in.h>

#include "base/check.h"
#include "lab/deployment/frame_batch.h"
#include "lab/deployment/traffic_filter.h"
#include "net/bpf/bpf_calls.h"
// It uses the types of frame_batch.h.
#include <frame_injector.skel.h>

namespace stackbond::lab {

FrameInjector::FrameInjector(const NetworkNamespace& host)
    : object_(frame_injector_bpf__open(), frame_injector_bpf__destroy) {
  if (!object_) throw_system_error("cannot open the BPF program that sends frames");
  host.run_inside([&] {
    socket_ =
        FileDescriptor(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "cannot open a packet socket"));
    object_->rodata->interface_index = if_nametoindex("eth0");
  });
  socklen_t size = sizeof object_->rodata->socket_cookie;
  check_system_call(getsockopt(socket_.get(), SOL_SOCKET, SO_COOKIE, &object_->rodata->socket_cookie, &size),
                    "cannot read SO_COOKIE");
  check_bpf_call(frame_injector_bpf__load(object_.get()), "cannot load the BPF program that sends frames");
  attach_traffic_filter(host, "lo", BPF_TC_EGRESS, object_->progs.sb_lab_inject);
}

bool FrameInjector::empty() const { return object_->bss->frame_count == 0; }

bool FrameInjector::is_full() const { return object_->bss->frame_count == max_injected_frame_count; }

MutableByteView FrameInjector::append_frame(size_t size) {
  STACKBOND_CHECK(!is_full() && size <= max_injected_frame_size);
  injected_frame& frame = object_->bss->frames[object_->bss->frame_count++];
  frame.size = size;
  return {frame.bytes, size};
}

void FrameInjector::send_frames() {
  constexpr int loopback_index = 1;
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(ETHERTYPE_IP), .sll_ifindex = loopback_index};
  const injected_frame& first = object_->bss->frames[0];
  sendto(socket_.get(), first.bytes, first.size, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address);
  object_->bss->frame_count = 0;
}

}  // namespace stackbond::lab

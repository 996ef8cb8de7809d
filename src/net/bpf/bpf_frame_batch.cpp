#include "net/bpf/bpf_frame_batch.h"

#include <bpf/bpf.h>
#include <frame_sender.skel.h>
#include <sys/mman.h>

#include "base/check.h"
#include "net/bpf/batched_frame.h"
#include "net/file_descriptor.h"

namespace stackbond {
namespace {

static_assert(FrameBatch::max_frame_count == max_batched_frame_count &&
              FrameBatch::max_frame_size == max_batched_frame_size);

// The kernel's net_xmit_errno(): a qdisc has accepted a packet with NET_XMIT_CN.
int convert_transmit_result(int result) {
  constexpr int transmit_congested = 2;
  if (result <= 0) return -result;
  return result == transmit_congested ? 0 : ENOBUFS;
}

}  // namespace

BpfFrameBatch::BpfFrameBatch() : object_(frame_sender_bpf__open(), frame_sender_bpf__destroy) {
  if (!object_) throw_system_error("cannot open the BPF program");
  enable_libbpf_logging();
  check_bpf_call(frame_sender_bpf__load(object_.get()), "cannot load the BPF program");
  frames_ = map_bpf_memory(bpf_map__fd(object_->maps.frames), 0, max_frame_count * sizeof(batched_frame),
                           PROT_READ | PROT_WRITE);
}

batched_frame& BpfFrameBatch::get_frame(size_t index) const {
  return static_cast<batched_frame*>(frames_.get())[index];
}

MutableByteView BpfFrameBatch::append_frame(unsigned interface_index, size_t size) {
  STACKBOND_CHECK(frame_count_ < max_frame_count && size <= max_frame_size);
  batched_frame& frame = get_frame(frame_count_++);
  // It stays if the program does not run.
  frame.result = -EIO;
  frame.interface_index = interface_index;
  frame.size = static_cast<uint32_t>(size);
  return {frame.bytes, size};
}

std::span<const int> BpfFrameBatch::send_frames() {
  const size_t count = std::exchange(frame_count_, 0);
  if (count < max_frame_count) get_frame(count).size = 0;
  // The kernel takes the protocol of its buffer from this frame.
  const batched_frame& first = get_frame(0);
  bpf_test_run_opts options{.sz = sizeof options, .data_in = first.bytes, .data_size_in = first.size};
  bpf_prog_test_run_opts(bpf_program__fd(object_->progs.sb_send_frames), &options);
  for (size_t index = 0; index < count; ++index)
    error_numbers_[index] = convert_transmit_result(get_frame(index).result);
  return std::span(error_numbers_).first(count);
}

}  // namespace stackbond

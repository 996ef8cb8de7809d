#pragma once

#include <array>

#include "net/bpf/bpf_calls.h"
#include "net/frame_batch.h"

struct batched_frame;
struct frame_sender_bpf;

namespace stackbond {

// One call of a BPF program sends the frames from shared memory (journal/send_cost.md). They pass the device's
// queueing discipline and tc filters, in the network namespace of the sending thread.
class BpfFrameBatch final : public FrameBatch {
 public:
  // Throws std::system_error, also without CAP_BPF and CAP_NET_ADMIN.
  BpfFrameBatch();

  MutableByteView append_frame(unsigned interface_index, size_t size) override;
  std::span<const int> send_frames() override;

 private:
  [[nodiscard]] batched_frame& get_frame(size_t index) const;

  std::unique_ptr<frame_sender_bpf, void (*)(frame_sender_bpf*)> object_;
  MappedMemory frames_;
  size_t frame_count_ = 0;
  std::array<int, max_frame_count> error_numbers_{};
};

}  // namespace stackbond

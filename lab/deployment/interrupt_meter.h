#pragma once

#include <functional>
#include <memory>

struct interrupt_meter_bpf;

namespace stackbond::lab {

// The kernel runs the receiver's interrupt of a virtual link inside the sender's system call, and charges it to the
// sender. This class times those interrupts at the kernel's softirq tracepoints. Thread-safe.
class InterruptMeter {
 public:
  // Throws std::system_error.
  InterruptMeter();

  // Counts every receive interrupt on the caller's CPU during `send_packets`. That is exact for a thread with a CPU of
  // its own.
  void measure_interrupts(const std::function<void()>& send_packets);
  [[nodiscard]] double get_seconds() const;

 private:
  std::unique_ptr<interrupt_meter_bpf, void (*)(interrupt_meter_bpf*)> object_;
};

}  // namespace stackbond::lab

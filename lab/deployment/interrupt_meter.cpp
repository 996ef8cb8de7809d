#include "lab/deployment/interrupt_meter.h"

#include <interrupt_meter.skel.h>
#include <sched.h>

#include <atomic>

#include "lab/deployment/interrupt_fields.h"
#include "lab/time_dilation/time_dilation.h"
#include "net/file_descriptor.h"

namespace stackbond::lab {

InterruptMeter::InterruptMeter() : object_(interrupt_meter_bpf__open_and_load(), interrupt_meter_bpf__destroy) {
  if (!object_ || interrupt_meter_bpf__attach(object_.get()) != 0) {
    throw_system_error("cannot attach BPF programs to the softirq tracepoints (it needs CAP_BPF and CAP_PERFMON)");
  }
}

void InterruptMeter::measure_interrupts(const std::function<void()>& send_packets) {
  const std::atomic_ref sender_count(object_->bss->cpus[sched_getcpu() % max_metered_cpu_count][sender_count_field]);
  ++sender_count;
  send_packets();
  --sender_count;
}

double InterruptMeter::get_seconds() const {
  uint64_t nanoseconds = 0;
  for (auto& cpu : object_->bss->cpus) nanoseconds += std::atomic_ref(cpu[total_time_field]);
  // The programs read the slowed clock, and CPU time is real.
  return static_cast<double>(nanoseconds) * 1e-9 * get_time_dilation();
}

}  // namespace stackbond::lab

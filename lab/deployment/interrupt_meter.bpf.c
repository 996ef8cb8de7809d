// Sums the duration of the receive softirqs on each CPU that InterruptMeter has enabled.

// clang-format off
#include <linux/bpf.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "interrupt_fields.h"

enum { net_rx_softirq = 3 };

__u64 cpus[max_metered_cpu_count][cpu_field_count];

static __always_inline __u64* find_enabled_cpu(const struct bpf_raw_tracepoint_args* softirq) {
  __u64* cpu = cpus[bpf_get_smp_processor_id() % max_metered_cpu_count];
  return softirq->args[0] == net_rx_softirq && cpu[sender_count_field] ? cpu : 0;
}

SEC("raw_tp/softirq_entry") int sb_lab_entry(struct bpf_raw_tracepoint_args* softirq) {
  __u64* cpu = find_enabled_cpu(softirq);
  if (cpu) cpu[start_time_field] = bpf_ktime_get_ns();
  return 0;
}

SEC("raw_tp/softirq_exit") int sb_lab_exit(struct bpf_raw_tracepoint_args* softirq) {
  __u64* cpu = find_enabled_cpu(softirq);
  if (cpu && cpu[start_time_field]) {
    cpu[total_time_field] += bpf_ktime_get_ns() - cpu[start_time_field];
    cpu[start_time_field] = 0;
  }
  return 0;
}

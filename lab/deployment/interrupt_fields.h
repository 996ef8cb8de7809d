#pragma once

// The memory that InterruptMeter shares with its BPF programs: one cache line of 64-bit fields for each CPU.

enum { max_metered_cpu_count = 1024 };
enum { sender_count_field, start_time_field, total_time_field, cpu_field_count = 8 };

#pragma once

// The socket options TCP_RTO_MIN_US and TCP_DELACK_MAX_US of Linux 6.15. A BPF program in C includes this file too.

enum { tcp_rto_min_option = 45, tcp_delayed_ack_max_option = 46 };

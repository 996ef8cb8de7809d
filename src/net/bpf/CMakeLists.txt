stackbond_add_library(net_bpf . stackbond_net PkgConfig::bpf)
stackbond_embed_bpf_program(stackbond_net_bpf tcp_timers ../tcp_timer_options.h)
stackbond_embed_bpf_program(stackbond_net_bpf datagram_ring datagram_record.h ring_capacity.bpf.h)
stackbond_embed_bpf_program(stackbond_net_bpf frame_sender batched_frame.h)

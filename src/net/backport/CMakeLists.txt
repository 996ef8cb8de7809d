stackbond_add_library(net_backport . stackbond_net PkgConfig::bpf)
stackbond_embed_bpf_program(stackbond_net_backport tcp_timers ../tcp_timer_options.h)

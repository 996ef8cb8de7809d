stackbond_add_library(gateway_daemon . stackbond_gateway stackbond_monitoring stackbond_etcd stackbond_net_bpf
  PkgConfig::bpf)
stackbond_embed_bpf_program(stackbond_gateway_daemon core_port core_maps.h ../../net/bpf/ring_capacity.bpf.h)
add_executable(stackbond-gateway main.cpp)
target_link_libraries(stackbond-gateway PRIVATE stackbond_gateway_daemon)
stackbond_use_huge_page_allocator(stackbond-gateway narenas:4)
stackbond_optimize_at_link_time(stackbond-gateway)

stackbond_add_library(gateway_daemon . stackbond_gateway stackbond_monitoring stackbond_etcd PkgConfig::bpf)
add_executable(stackbond-gateway main.cpp)
target_link_libraries(stackbond-gateway PRIVATE stackbond_gateway_daemon)

stackbond_add_library(ctl . stackbond_etcd stackbond_net stackbond_wire stackbond_wire_proto)
add_subdirectory(cli)

stackbond_add_library(ctl . stackbond_etcd stackbond_monitoring)
add_subdirectory(cli)

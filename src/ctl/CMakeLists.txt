stackbond_add_library(ctl . csv stackbond_etcd stackbond_group stackbond_monitoring)
add_subdirectory(setup)
add_subdirectory(cli)

stackbond_add_library(ctl . stackbond_provisioning)
add_subdirectory(setup)
add_subdirectory(cli)

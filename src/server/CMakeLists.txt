stackbond_add_library(server . stackbond_group stackbond_multilink)
add_subdirectory(daemon)

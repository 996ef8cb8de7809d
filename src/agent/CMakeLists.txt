stackbond_add_library(agent . stackbond_multilink)
add_subdirectory(daemon)

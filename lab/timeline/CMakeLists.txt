stackbond_add_library(timeline . stackbond_checker)

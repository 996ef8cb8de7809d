stackbond_add_library(scenario . stackbond_base)

stackbond_add_library(accounting . stackbond_wire)

stackbond_add_library(multilink . stackbond_wire)

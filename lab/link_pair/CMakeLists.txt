stackbond_add_library(link_pair . stackbond_multilink)

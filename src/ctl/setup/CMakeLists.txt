stackbond_add_library(ctl_setup . stackbond_ctl stackbond_restore)

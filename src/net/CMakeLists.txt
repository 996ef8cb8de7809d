stackbond_add_library(net . stackbond_base PkgConfig::mnl Threads::Threads)

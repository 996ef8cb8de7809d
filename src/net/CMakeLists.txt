stackbond_add_library(net . stackbond_base stackbond_crypto PkgConfig::mnl Threads::Threads)

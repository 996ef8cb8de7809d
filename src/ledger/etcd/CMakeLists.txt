stackbond_add_library(etcd . stackbond_ledger PkgConfig::grpc Threads::Threads)

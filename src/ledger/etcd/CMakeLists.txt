stackbond_add_proto_library(etcd_proto ledger/etcd/etcd_api.proto ledger/etcd/supervisor.proto)
stackbond_add_library(etcd . stackbond_ledger stackbond_etcd_proto PkgConfig::grpc absl::synchronization Threads::Threads)

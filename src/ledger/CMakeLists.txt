stackbond_add_proto_library(ledger_proto ledger/records.proto)
stackbond_add_library(ledger . stackbond_base stackbond_ledger_proto)
add_subdirectory(etcd)

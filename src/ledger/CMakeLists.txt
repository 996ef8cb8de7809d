stackbond_add_proto_library(ledger_proto ledger/records.proto ledger/provisioning.proto ledger/radius.proto
  ledger/radius_state.proto)
stackbond_add_library(ledger . absl::time stackbond_accounting stackbond_base stackbond_crypto stackbond_ledger_proto
  stackbond_wire stackbond_wire_proto)
add_subdirectory(etcd)

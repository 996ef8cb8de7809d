stackbond_add_library(wire . stackbond_crypto)
stackbond_add_proto_library(wire_proto wire/control.proto wire/management.proto)

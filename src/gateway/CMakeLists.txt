stackbond_add_library(gateway ".;shard;counters;forwarding;path;peer" stackbond_ledger stackbond_multilink stackbond_wire stackbond_wire_proto)
add_subdirectory(daemon)

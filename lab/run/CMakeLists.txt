stackbond_add_library(run . stackbond_workload stackbond_deployment stackbond_net stackbond_timeline)
stackbond_embed_bpf_program(stackbond_run site_rings site_record.h ${PROJECT_SOURCE_DIR}/src/net/bpf/ring_capacity.bpf.h)

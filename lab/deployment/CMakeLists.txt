stackbond_add_library(deployment . stackbond_checker stackbond_ctl stackbond_net nlohmann_json::nlohmann_json PkgConfig::mnl
  PkgConfig::bpf Threads::Threads)
stackbond_embed_bpf_program(stackbond_deployment interrupt_meter interrupt_fields.h)
stackbond_embed_bpf_program(stackbond_deployment core_ring)

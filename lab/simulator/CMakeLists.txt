stackbond_add_library(simulator . stackbond_server stackbond_gateway stackbond_workload stackbond_deployment
  absl::any_invocable)

stackbond_add_library(net . stackbond_wire nlohmann_json::nlohmann_json PkgConfig::mnl Threads::Threads)
if(NOT STACKBOND_AGENT_ONLY)
  add_subdirectory(bpf)
endif()

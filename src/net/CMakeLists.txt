stackbond_add_library(net . stackbond_wire nlohmann_json::nlohmann_json PkgConfig::mnl Threads::Threads)
if(NOT STACKBOND_AGENT_ONLY)
  add_subdirectory(bpf)
endif()
# It needs <linux/tcp.h>, which conflicts with the <netinet/tcp.h> of other files.
set_source_files_properties(tcp_peers.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

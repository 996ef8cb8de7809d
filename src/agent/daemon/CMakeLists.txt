stackbond_add_library(agent_daemon . stackbond_agent stackbond_net PkgConfig::cares)
add_executable(stackbond-agent main.cpp)
target_link_libraries(stackbond-agent PRIVATE stackbond_agent_daemon)

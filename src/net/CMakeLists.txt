stackbond_add_library(net . stackbond_wire nlohmann_json::nlohmann_json PkgConfig::mnl Threads::Threads)

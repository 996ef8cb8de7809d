stackbond_add_library(net . stackbond_base stackbond_crypto nlohmann_json::nlohmann_json PkgConfig::mnl Threads::Threads)

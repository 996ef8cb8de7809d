stackbond_add_library(deployment . stackbond_checker stackbond_ctl stackbond_net nlohmann_json::nlohmann_json PkgConfig::mnl
  Threads::Threads)

pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
stackbond_add_library(monitoring . stackbond_net stackbond_wire stackbond_wire_proto PkgConfig::httplib PkgConfig::prometheus
  absl::time nlohmann_json::nlohmann_json)

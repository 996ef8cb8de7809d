pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
stackbond_add_library(hosts . stackbond_run PkgConfig::zstd)

stackbond_add_library(crypto . stackbond_base PkgConfig::sodium OpenSSL::Crypto)

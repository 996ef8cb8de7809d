stackbond_add_library(radius . stackbond_provisioning OpenSSL::Crypto)
add_subdirectory(daemon)

# Hardening flags for every target. Debian's compilers already produce position-independent executables.
add_compile_options(-fstack-protector-strong)
# g++ has target-specific stack probes for x86-64 and arm64, but not for 32-bit ARM.
if(CMAKE_SIZEOF_VOID_P EQUAL 8)
  add_compile_options(-fstack-clash-protection)
endif()
# The checked library functions need optimization, and the sanitizer builds have their own checks.
add_compile_options("$<$<CONFIG:Release,RelWithDebInfo,MinSizeRel>:-U_FORTIFY_SOURCE;-D_FORTIFY_SOURCE=2>")
add_link_options(LINKER:-z,relro,-z,now,-z,noexecstack)

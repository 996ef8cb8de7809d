# The libraries of a static agent, from the sysroot of cross.cmake. Debian's CMake packages name only shared libraries, so
# this file defines the same targets from static archives and headers.
set(CMAKE_FIND_LIBRARY_SUFFIXES .a)
# intel-ipsec-mb would multiply the program's size.
set(STACKBOND_USE_IPSEC_MB OFF CACHE BOOL "")
# g++ notes every parameter whose ARM calling convention changed in version 7.1.
add_compile_options(-ffunction-sections -fdata-sections -Wno-psabi)
# glibc has no static position-independent executables for 32-bit ARM.
add_link_options($<IF:$<STREQUAL:${STACKBOND_ARCHITECTURE},armhf>,-static,-static-pie> -s -Wl,--gc-sections)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_definitions(FMT_HEADER_ONLY SPDLOG_FMT_EXTERNAL)

file(GLOB absl_archives ${library_directory}/libabsl_*.a)
foreach(name absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::strings fmt::fmt spdlog::spdlog
    tomlplusplus::tomlplusplus)
  add_library(${name} INTERFACE IMPORTED)
endforeach()
target_link_libraries(absl::strings INTERFACE "$<LINK_GROUP:RESCAN,${absl_archives}>")

file(GLOB mnl_sources ${sysroot}/usr/src/libmnl/src/*.c)
add_library(mnl STATIC ${mnl_sources})
# The library's configure script would write this header.
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/mnl/config.h CONTENT "#define HAVE_VISIBILITY_HIDDEN 1\n")
target_include_directories(mnl PRIVATE ${PROJECT_BINARY_DIR}/mnl)
add_library(PkgConfig::mnl ALIAS mnl)

add_library(stackbond_options INTERFACE)
target_include_directories(stackbond_options INTERFACE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
target_include_directories(stackbond_options SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_compile_definitions(stackbond_options INTERFACE STACKBOND_VERSION="${PROJECT_VERSION}")
target_compile_options(stackbond_options INTERFACE -Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
# g++ 12 reports false positives for these in std::string, std::vector and std::optional at -O2.
target_compile_options(stackbond_options INTERFACE
  $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow>)

# Adds the static library stackbond_<name> from the .cpp files of `directory`. ARGN lists its dependencies.
function(stackbond_add_library name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(sources)
    add_library(stackbond_${name} STATIC ${sources})
    target_link_libraries(stackbond_${name} PUBLIC stackbond_options ${ARGN})
  else()
    add_library(stackbond_${name} INTERFACE)
    target_link_libraries(stackbond_${name} INTERFACE stackbond_options ${ARGN})
  endif()
endfunction()

# Everything that must be built before clang-tidy can parse the sources.
add_custom_target(generated_headers)

# Adds the static library stackbond_<name> from the .proto files in ARGN, which are relative to src/.
function(stackbond_add_proto_library name)
  if(STACKBOND_AGENT_ONLY)
    return()
  endif()
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(proto ${ARGN})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${output_directory}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=${output_directory} -I ${PROJECT_SOURCE_DIR}/src ${proto}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${proto})
    list(APPEND sources ${stem}.cc)
  endforeach()
  add_library(stackbond_${name} STATIC ${sources})
  target_include_directories(stackbond_${name} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(stackbond_${name} PUBLIC protobuf::libprotobuf)
  add_dependencies(generated_headers stackbond_${name})
endfunction()

# Links `target` with jemalloc on transparent huge pages. ARGN lists further jemalloc options. Per-bundle state is
# accessed at random, so TLB misses are a large part of its cost (journal/memory_latency.md). Sanitizers bring their own
# allocator.
function(stackbond_use_huge_page_allocator target)
  if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
    return()
  endif()
  string(JOIN "," options thp:always ${ARGN})
  set(source ${CMAKE_CURRENT_BINARY_DIR}/${target}_allocator.c)
  file(CONFIGURE OUTPUT ${source} CONTENT "const char* malloc_conf = \"${options}\";\n")
  target_sources(${target} PRIVATE ${source})
  target_link_libraries(${target} PRIVATE PkgConfig::jemalloc)
endfunction()

# With type-based alias analysis, g++ 12 can read an element of a std::array before the copy that fills the array, with or without
# link-time optimization (journal/bugs/daemon/compiler_drops_array_copy_dependency.md).
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-strict-aliasing>)

add_library(stackbond_options INTERFACE)
target_include_directories(stackbond_options INTERFACE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
target_include_directories(stackbond_options SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_compile_definitions(stackbond_options INTERFACE STACKBOND_VERSION="${PROJECT_VERSION}")
# Warnings are errors with CI's compiler. A new warning of a later one must not stop a user's build.
target_compile_options(stackbond_options INTERFACE -Wall -Wextra -Wshadow $<$<VERSION_LESS:${CMAKE_CXX_COMPILER_VERSION},13>:-Werror>
  -Wno-missing-field-initializers)
# g++ 12 reports false positives for these in std::string, std::vector and std::optional at -O2.
target_compile_options(stackbond_options INTERFACE
  $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow -Wno-stringop-overread>)

# A unity build compiles the files of each target as one translation unit. That halves the time of g++ and quarters that of
# clang-tidy (journal/test_time.md). It is off by default, because an edit recompiles its whole directory and a missing
# include goes unnoticed. The Makefile turns it on for everything but the released programs.
set(STACKBOND_UNITY_BUILD none CACHE STRING "The targets that are unity builds: none, tests or all")
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
if(STACKBOND_UNITY_BUILD STREQUAL all)
  set(CMAKE_UNITY_BUILD ON)
endif()
# g++ mistakes the .cpp files of a unity build for headers.
target_compile_options(stackbond_options INTERFACE
  $<$<AND:$<COMPILE_LANG_AND_ID:CXX,GNU>,$<BOOL:$<TARGET_PROPERTY:UNITY_BUILD>>>:-Wno-subobject-linkage>)

# The packet paths cross several libraries (journal/per_burst_link.md). Their objects therefore also have g++'s intermediate
# code, from which a program is optimized as a whole if it asks for that. lld cannot do it, and links all others. It saves
# about a tenth of the time in user space. It is off by default, because each link then takes 20 s. The Makefile turns it on.
option(STACKBOND_OPTIMIZE_AT_LINK_TIME "Optimize the server and the gateway as whole programs" OFF)
set(uses_link_time_optimization $<AND:$<CONFIG:Release>,$<CXX_COMPILER_ID:GNU>,$<BOOL:${STACKBOND_OPTIMIZE_AT_LINK_TIME}>>)
function(stackbond_optimize_at_link_time target)
  target_link_options(${target} PRIVATE "$<${uses_link_time_optimization}:-flto=auto;-fuse-ld=bfd>")
endfunction()

# Saves compile time (journal/test_time.md). It is off by default, because clang-tidy, clangd and ccache cannot use g++'s
# precompiled headers. The Makefile turns it on.
option(STACKBOND_PRECOMPILE_HEADERS "Parse the common library headers once" OFF)
if(STACKBOND_PRECOMPILE_HEADERS)
  # A precompiled header is valid only under the same flags, and only some libraries add this one.
  target_compile_options(stackbond_options INTERFACE -pthread)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/empty.cpp CONTENT "")
  set(common_headers <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory> <optional> <set> <span>
    <string> <thread> <variant> <vector> <absl/container/flat_hash_map.h> <boost/endian/conversion.hpp> <fmt/format.h>
    <spdlog/spdlog.h>)
  foreach(kind library test)
    add_library(stackbond_${kind}_headers OBJECT ${PROJECT_BINARY_DIR}/empty.cpp)
    target_link_libraries(stackbond_${kind}_headers PRIVATE stackbond_options spdlog::spdlog)
    target_precompile_headers(stackbond_${kind}_headers PRIVATE ${common_headers})
  endforeach()
  find_package(GTest REQUIRED)
  target_link_libraries(stackbond_test_headers PRIVATE GTest::gmock)
  target_precompile_headers(stackbond_test_headers PRIVATE <gmock/gmock.h>)
endif()

# `kind` is library or test.
function(stackbond_use_precompiled_headers target kind)
  if(STACKBOND_PRECOMPILE_HEADERS)
    target_precompile_headers(${target} REUSE_FROM stackbond_${kind}_headers)
  endif()
endfunction()

# Adds the static library stackbond_<name> from the .cpp files of `directories`. ARGN lists its dependencies.
function(stackbond_add_library name directories)
  list(TRANSFORM directories APPEND /*.cpp OUTPUT_VARIABLE patterns)
  file(GLOB sources CONFIGURE_DEPENDS ${patterns})
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(sources)
    add_library(stackbond_${name} STATIC ${sources})
    target_link_libraries(stackbond_${name} PUBLIC stackbond_options ${ARGN})
    stackbond_use_precompiled_headers(stackbond_${name} library)
    if(name MATCHES "^(base|crypto|wire|multilink|net|server|gateway)(_daemon)?$")
      target_compile_options(stackbond_${name} PRIVATE "$<${uses_link_time_optimization}:-flto;-ffat-lto-objects>")
    endif()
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
  # Every generated file has the same file-local names.
  set_target_properties(stackbond_${name} PROPERTIES UNITY_BUILD OFF)
  add_custom_target(stackbond_${name}_sources DEPENDS ${sources})
  add_dependencies(stackbond_${name} stackbond_${name}_sources)
  add_dependencies(generated_headers stackbond_${name}_sources)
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

# Compiles NAME.bpf.c, which depends on the headers that follow, into NAME.skel.h for the sources of `target`. That
# header embeds the programs as NAME_bpf. `gen object` removes their DWARF sections.
function(stackbond_embed_bpf_program target name)
  find_program(BPF_COMPILER clang REQUIRED)
  find_program(BPFTOOL bpftool PATHS /usr/sbin REQUIRED)
  set(skeleton ${PROJECT_BINARY_DIR}/generated/${name}.skel.h)
  add_custom_command(
    OUTPUT ${skeleton}
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v2 -O2 -g -Wall -Werror -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=
            -I${PROJECT_SOURCE_DIR}/src -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
            -c ${CMAKE_CURRENT_SOURCE_DIR}/${name}.bpf.c -o ${name}.debug.o
    COMMAND ${BPFTOOL} gen object ${name}.bpf.o ${name}.debug.o
    COMMAND ${BPFTOOL} gen skeleton ${name}.bpf.o name ${name}_bpf > ${skeleton}
    DEPENDS ${name}.bpf.c ${ARGN})
  add_custom_target(${name}_skeleton DEPENDS ${skeleton})
  add_dependencies(generated_headers ${name}_skeleton)
  add_dependencies(${target} ${name}_skeleton)
endfunction()

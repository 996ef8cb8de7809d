# The skeleton is a header that embeds the compiled BPF programs. `gen object` removes their DWARF sections.
find_program(BPF_COMPILER NAMES clang-14 clang REQUIRED)
find_program(BPFTOOL bpftool PATHS /usr/sbin REQUIRED)
set(skeleton ${PROJECT_BINARY_DIR}/generated/core_port.skel.h)
add_custom_command(
  OUTPUT ${skeleton}
  COMMAND ${BPF_COMPILER} -target bpf -mcpu=v2 -O2 -g -Wall -Werror -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=
          -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -c ${CMAKE_CURRENT_SOURCE_DIR}/core_port.bpf.c -o debug.bpf.o
  COMMAND ${BPFTOOL} gen object core_port.bpf.o debug.bpf.o
  COMMAND ${BPFTOOL} gen skeleton core_port.bpf.o name core_port_bpf > ${skeleton}
  DEPENDS core_port.bpf.c core_maps.h)
add_custom_target(core_port_skeleton DEPENDS ${skeleton})
add_dependencies(generated_headers core_port_skeleton)

stackbond_add_library(gateway_daemon . stackbond_gateway stackbond_monitoring stackbond_etcd stackbond_net_backport
  PkgConfig::bpf)
add_dependencies(stackbond_gateway_daemon core_port_skeleton)
add_executable(stackbond-gateway main.cpp)
target_link_libraries(stackbond-gateway PRIVATE stackbond_gateway_daemon)

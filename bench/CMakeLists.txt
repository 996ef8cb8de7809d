add_executable(link_bench link_bench.cpp)
set_target_properties(link_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(link_bench PRIVATE stackbond_link_pair CLI11::CLI11)

add_executable(simulated_rollout simulated_rollout.cpp)
set_target_properties(simulated_rollout PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(simulated_rollout PRIVATE stackbond_simulator CLI11::CLI11)

# It starts the programs that are in its own directory.
add_executable(gateway_bench gateway/load.cpp gateway/main.cpp)
target_link_libraries(gateway_bench PRIVATE stackbond_run stackbond_server CLI11::CLI11)
add_dependencies(gateway_bench stackbond-gateway stackbond-server)

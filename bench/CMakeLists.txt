add_executable(link_bench link_bench.cpp)
set_target_properties(link_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(link_bench PRIVATE stackbond_link_pair CLI11::CLI11)

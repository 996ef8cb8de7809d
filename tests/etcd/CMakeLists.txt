stackbond_add_library(test_etcd_cluster cluster stackbond_etcd nlohmann_json::nlohmann_json)

stackbond_add_tests(etcd stackbond_ctl stackbond_test_etcd_cluster)
target_compile_definitions(etcd_tests PRIVATE STACKBONDCTL_PATH="$<TARGET_FILE:stackbondctl>")
add_dependencies(etcd_tests stackbondctl)

add_executable(ledger_benchmark benchmark/main.cpp)
set_target_properties(ledger_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(ledger_benchmark PRIVATE stackbond_ctl stackbond_test_etcd_cluster CLI11::CLI11)

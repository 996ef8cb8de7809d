stackbond_add_tests(time_dilation stackbond_time_dilation)

# A sanitizer's library must be the first that a program loads, so this is an end-to-end test.
add_executable(measure_dilated_waits waits/main.cpp)
set_target_properties(measure_dilated_waits PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(measure_dilated_waits PRIVATE stackbond_time_dilation stackbond_net_bpf)
add_test(NAME time_dilation.EveryWaitFollowsTheSlowedClock COMMAND measure_dilated_waits)
set_tests_properties(time_dilation.EveryWaitFollowsTheSlowedClock PROPERTIES LABELS end_to_end)

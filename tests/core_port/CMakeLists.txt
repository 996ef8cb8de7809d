stackbond_add_tests(core_port stackbond_gateway_daemon stackbond_deployment)

# The same rules against the kernel's geneve driver, which many kernels lack. `make test-virtual-machines` runs it.
add_executable(geneve_device_tests geneve_device/geneve_device_test.cpp core_network.cpp)
set_target_properties(geneve_device_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(geneve_device_tests PRIVATE GTest::gmock_main stackbond_gateway_daemon stackbond_deployment)

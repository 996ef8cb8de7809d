set(test_cost 20)
stackbond_add_tests(end_to_end stackbond_ctl_setup stackbond_deployment)
target_compile_definitions(end_to_end_tests PRIVATE STACKBOND_PROGRAM_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}"
  STACKBOND_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
add_dependencies(end_to_end_tests stackbond-lab stackbond-server stackbond-gateway stackbond-agent stackbondctl)

find_package(GTest REQUIRED)
include(GoogleTest)

# Adds the GoogleTest program <name>_tests from the .cpp files of the current directory. ARGN lists its dependencies.
function(stackbond_add_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_link_libraries(${name}_tests PRIVATE stackbond_options GTest::gmock_main ${ARGN})
  target_compile_definitions(${name}_tests PRIVATE STACKBOND_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${name})
endfunction()

# What a site router of another architecture must agree on with the servers.
if(STACKBOND_AGENT_ONLY)
  add_subdirectory(crypto)
  add_subdirectory(cluster_security)
  stackbond_add_tests(multilink stackbond_multilink)
  target_sources(multilink_tests PRIVATE multilink/frames_test.cpp multilink/link_input_test.cpp multilink/reassembler_test.cpp)
  return()
endif()

file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file ${list_files})
  get_filename_component(directory ${list_file} DIRECTORY)
  add_subdirectory(${directory})
endforeach()

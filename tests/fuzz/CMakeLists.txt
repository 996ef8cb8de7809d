# `make fuzz` builds this with clang and coverage feedback. Any other build links the same engine to its own objects, so
# the short run in CI mutates the seeds without feedback and compiles nothing twice.
file(GLOB fuzzer_engine /usr/lib/llvm-*/lib/clang/*/lib/linux/libclang_rt.fuzzer_no_main-${CMAKE_SYSTEM_PROCESSOR}.a)
if(NOT fuzzer_engine)
  message(STATUS "libclang-rt-dev is not installed, so the fuzzer is left out")
  return()
endif()
list(GET fuzzer_engine 0 fuzzer_engine)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(fuzzer ${sources} ../bad_input/wired_group.cpp)
set_target_properties(fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_compile_definitions(fuzzer PRIVATE STACKBOND_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_link_libraries(fuzzer PRIVATE
  stackbond_agent_daemon stackbond_checker stackbond_radius stackbond_gateway_daemon stackbond_server_daemon GTest::gmock
  ${fuzzer_engine})

add_test(NAME Fuzzer.ShortRunOfEveryTarget
  COMMAND ${PROJECT_SOURCE_DIR}/tools/fuzz.sh $<TARGET_FILE:fuzzer> ${CMAKE_CURRENT_BINARY_DIR}/short_run 1
          -seed=1 -runs=1500)
set_tests_properties(Fuzzer.ShortRunOfEveryTarget PROPERTIES LABELS fuzz)

# Inputs that once failed. Each file is named TARGET.CAUSE.
file(GLOB regression_inputs CONFIGURE_DEPENDS regressions/*)
foreach(input ${regression_inputs})
  cmake_path(GET input FILENAME name)
  cmake_path(GET input STEM target)
  add_test(NAME Fuzzer.${name} COMMAND fuzzer ${target} ${input})
  set_tests_properties(Fuzzer.${name} PROPERTIES LABELS fuzz)
endforeach()

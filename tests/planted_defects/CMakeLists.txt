# The test program links mutated copies of these files ahead of the libraries, whose originals it then does not use.
set(mutated_files agent/agent_dial.cpp gateway/counters/fence_report.cpp
  gateway/forwarding/forwarder_records.cpp gateway/shard/standby_role.cpp group/failure_detector.cpp
  multilink/reassembler.cpp server/handshaker.cpp server/owned_bundle.cpp server/bundle_lifecycle.cpp
  server/request_router.cpp server/session_admission.cpp wire/upstream_position.cpp accounting/term_summary.cpp)

stackbond_add_tests(planted_defect stackbond_simulator)
# The linker may load an original for one of its template instances. The first definition, which is the copy, then counts.
target_link_options(planted_defect_tests PRIVATE LINKER:--allow-multiple-definition)
foreach(file ${mutated_files})
  set(output ${CMAKE_CURRENT_BINARY_DIR}/mutated/${file})
  add_custom_command(
    OUTPUT ${output}
    COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}/src -DFILE=${file} -DOUTPUT=${output}
      -P ${CMAKE_CURRENT_SOURCE_DIR}/mutations.cmake
    DEPENDS ${PROJECT_SOURCE_DIR}/src/${file} mutations.cmake)
  target_sources(planted_defect_tests PRIVATE ${output})
  # The linker can replace only an object file that holds nothing else.
  set(original ${PROJECT_SOURCE_DIR}/src/${file})
  string(REGEX MATCH "^[a-z]+" library_name ${file})
  set_source_files_properties(${original} DIRECTORY ${PROJECT_SOURCE_DIR}/src/${library_name}
    PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  set_source_files_properties(${output} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endforeach()

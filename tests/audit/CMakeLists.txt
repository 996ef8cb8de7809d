# Each part runs six of the audit's cases on a lab of its own.
foreach(index RANGE 6)
  add_test(NAME Audit.KeepsThePromises.${index} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_part.sh ${PROJECT_BINARY_DIR}/bin ${index} 7)
  set_tests_properties(Audit.KeepsThePromises.${index} PROPERTIES LABELS long_faults/audit PROCESSORS 5 PROCESSOR_AFFINITY ON COST 200)
endforeach()

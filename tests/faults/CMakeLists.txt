# Each script is one test. README.md describes them.
file(GLOB scripts CONFIGURE_DEPENDS *.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME Faults.${name} COMMAND /usr/bin/python3 -B ${script} --compare WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(Faults.${name} PROPERTIES LABELS faults ENVIRONMENT BIN=${PROJECT_BINARY_DIR}/bin
    PROCESSORS 3 PROCESSOR_AFFINITY ON)
endforeach()

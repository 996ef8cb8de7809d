stackbond_add_tests(compatibility stackbond_gateway)

# Each directory holds the files of one release. The packages come from tests/installation.
file(GLOB fixture_files CONFIGURE_DEPENDS */expected.json)
foreach(fixture_file ${fixture_files})
  get_filename_component(directory ${fixture_file} DIRECTORY)
  get_filename_component(release ${directory} NAME)
  set(sources ledger_disks backup)
  # Release 0.4.0 upgrades one process at a time, which Faults.rolling_upgrade_loses_packets checks.
  if(NOT release STREQUAL "82f11e3b")
    list(APPEND sources upgrade_steps)
  endif()
  if(release STREQUAL "15c68c6")
    list(APPEND sources upgrade_without_ipv6_prefix)
  endif()
  foreach(source ${sources})
    set(name Compatibility.${release}.${source})
    # UpgradeTest inherits the tests of compatibility_test.py.
    add_test(NAME ${name}
      COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/upgrade_test.py UpgradeTest.test_${source})
    set_tests_properties(${name} PROPERTIES LABELS compatibility_end_to_end FIXTURES_REQUIRED packages ENVIRONMENT
      "STACKBOND_PACKAGE_DIRECTORY=${PROJECT_BINARY_DIR}/tests/installation/packages;STACKBOND_FIXTURE_DIRECTORY=${directory}")
  endforeach()
endforeach()

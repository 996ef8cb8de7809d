add_test(NAME Installation.BuildsPackages
  COMMAND ${CMAKE_CPACK_COMMAND} --config ${PROJECT_BINARY_DIR}/CPackConfig.cmake -B ${CMAKE_CURRENT_BINARY_DIR}/packages)
set_tests_properties(Installation.BuildsPackages PROPERTIES LABELS packaging FIXTURES_SETUP packages)

foreach(name QuickStartTest AnycastGuideTest SiteRouterTest DnsGuideTest LedgerMemberTest LedgerRestoreTest)
  add_test(NAME Installation.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/installation_test.py ${name})
  set_tests_properties(Installation.${name} PROPERTIES LABELS installation_end_to_end FIXTURES_REQUIRED packages
    ENVIRONMENT STACKBOND_PACKAGE_DIRECTORY=${CMAKE_CURRENT_BINARY_DIR}/packages)
endforeach()

add_test(NAME Installation.EnrolmentTest COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/enrolment_test.py)
set_tests_properties(Installation.EnrolmentTest PROPERTIES LABELS installation_end_to_end FIXTURES_REQUIRED packages
  ENVIRONMENT STACKBOND_PACKAGE_DIRECTORY=${CMAKE_CURRENT_BINARY_DIR}/packages)

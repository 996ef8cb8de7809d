add_test(NAME Installation.BuildsPackages
  COMMAND ${CMAKE_CPACK_COMMAND} --config ${PROJECT_BINARY_DIR}/CPackConfig.cmake -B ${CMAKE_CURRENT_BINARY_DIR}/packages)
set_tests_properties(Installation.BuildsPackages PROPERTIES LABELS packaging COST 200 FIXTURES_SETUP packages)

# ARGN lists the classes or methods of `file`.py that are each one test.
function(stackbond_add_installation_tests file)
  foreach(name ${ARGN})
    add_test(NAME Installation.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${file}.py ${name})
    set_tests_properties(Installation.${name} PROPERTIES LABELS installation_end_to_end FIXTURES_REQUIRED packages
      ENVIRONMENT STACKBOND_PACKAGE_DIRECTORY=${CMAKE_CURRENT_BINARY_DIR}/packages)
  endforeach()
endfunction()

stackbond_add_installation_tests(installation_test
  QuickStartTest AnycastGuideTest SiteRouterTest DnsGuideTest LedgerMemberTest LedgerRestoreTest)
stackbond_add_installation_tests(gateway_test GatewayTrafficTest FrrRouterTest GatewayMaintenanceTest)
foreach(fault crashed_gateway crashed_host failed_router lost_core_links lost_link_to_one_router stopped_bird)
  stackbond_add_installation_tests(gateway_test GatewayFailureTest.test_${fault})
endforeach()
stackbond_add_installation_tests(enrolment_test EnrolmentTest)
stackbond_add_installation_tests(outage_policy_test OutagePolicyTest)
stackbond_add_installation_tests(tcp_fallback_test TcpOverAnycastTest TcpOverDnsTest SharedAddressTest)
stackbond_add_installation_tests(radius_test RadiusAuthorizationTest RadiusAccountingTest)
# The longest tests start first.
set_tests_properties(Installation.GatewayMaintenanceTest Installation.OutagePolicyTest Installation.RadiusAuthorizationTest
  Installation.RadiusAccountingTest PROPERTIES COST 10)

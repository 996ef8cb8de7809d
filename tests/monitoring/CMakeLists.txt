stackbond_add_tests(monitoring stackbond_ctl_cli stackbond_simulator)
add_test(NAME alert_rules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(alert_rules PROPERTIES LABELS monitoring)

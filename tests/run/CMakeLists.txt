stackbond_add_tests(run stackbond_run)
add_test(NAME run.MixedFaults COMMAND stackbond-lab run ${CMAKE_CURRENT_SOURCE_DIR}/mixed_faults.toml)
add_test(NAME run.DrainWithoutLedger COMMAND stackbond-lab run ${CMAKE_CURRENT_SOURCE_DIR}/drain_without_ledger.toml)
add_test(NAME run.PlainIpCore COMMAND stackbond-lab run ${CMAKE_CURRENT_SOURCE_DIR}/plain_ip_core.toml)
add_test(NAME run.Zones COMMAND stackbond-lab run ${CMAKE_CURRENT_SOURCE_DIR}/zones.toml)
add_test(NAME run.DilatedGatewayPause
  COMMAND stackbond-lab run ${CMAKE_CURRENT_SOURCE_DIR}/dilated_gateway_pause.toml --time-dilation 2)
set_tests_properties(run.Zones run.DilatedGatewayPause run.PlainIpCore run.MixedFaults run.DrainWithoutLedger
  PROPERTIES LABELS end_to_end)

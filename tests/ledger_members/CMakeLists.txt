# Adds the tests in ARGN from <script>.py. Each runs in a network namespace of its own.
function(stackbond_add_local_group_tests script)
  foreach(name ${ARGN})
    add_test(NAME ${name} COMMAND unshare --net /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script}.py ${name})
    set_tests_properties(${name} PROPERTIES LABELS ledger_members_end_to_end
      ENVIRONMENT STACKBOND_PROGRAM_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  endforeach()
endfunction()

stackbond_add_local_group_tests(member_test
  OldDiskTest.test_no_witness OldDiskTest.test_running_server OldDiskTest.test_every_disk
  FailingEtcdTest.test_unknown_flag FailingEtcdTest.test_port_in_use FailingEtcdTest.test_other_releases
  FailingEtcdTest.test_hung_process AuthorityTest.test_replacement_ends_access
  FailingEtcdTest.test_damaged_data LateMemberTest.test_command_waits_for_members_that_start_after_it
  RepeatedRestoreTest.test_keeps_records_of_replaced_member)
stackbond_add_local_group_tests(idle_connection_test IdleConnectionTest.test_every_port)
stackbond_add_local_group_tests(history_test AddressHistoryTest.test_lookup_survives_a_restore)

# Each script, or each of its CASES, is one test with the label faults/SUBSYSTEM or long_faults/SUBSYSTEM. README.md describes them.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS long_scripts.txt)
file(STRINGS long_scripts.txt long_scripts)
file(GLOB_RECURSE scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.py)
list(FILTER scripts EXCLUDE REGEX "^fixture/")

# Adds the test Faults.<name>, which runs `script` with the arguments ARGN.
function(add_fault_test name script label processor_count)
  get_filename_component(subsystem ${script} DIRECTORY)
  add_test(NAME Faults.${name} COMMAND /usr/bin/python3 -B tests/faults/${script} ${ARGN} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(Faults.${name} PROPERTIES LABELS ${label}/${subsystem} ENVIRONMENT BIN=${PROJECT_BINARY_DIR}/bin
    PROCESSORS ${processor_count} PROCESSOR_AFFINITY ON)
endfunction()

function(add_fault_variant script variant)
  get_filename_component(name ${script} NAME_WE)
  add_fault_test(${name}.${variant} ${script} faults 3 --${variant} ${ARGN})
endfunction()

add_fault_variant(counters/lag_member_loss_counted_as_delivered.py addresses)
add_fault_variant(counters/gateway_crash_loses_uncounted_packets.py geneve)
add_fault_variant(shard_roles/zone_failure_stalls_sites.py backbone)
# The variants of this script have two rounds.
foreach(variant short single control)
  add_fault_variant(counters/restart_acknowledges_lost_packets.py ${variant} --short)
endforeach()

# These also run with FRR as the routers, under the same label.
set(frr_scripts dead_core_link_keeps_default_route
  large_downstream_packets_vanish late_router_drops_packets_in_drain
  router_carrier_loss_acknowledges_lost_packets router_keeps_dead_default_route routers_loop_packets_in_handover
  slow_bfd_prolongs_takeover status_hides_router_sessions)

# Adds the test `name` under the label that long_scripts.txt gives it.
function(add_compared_test name script processor_count)
  set(label faults)
  if(name IN_LIST long_scripts)
    set(label long_faults)
  endif()
  add_fault_test(${name} ${script} ${label} ${processor_count} ${ARGN} --compare)
  if(name IN_LIST frr_scripts)
    add_fault_test(${name}.frr ${script} ${label} 3 ${ARGN} --compare)
    set_property(TEST Faults.${name}.frr APPEND PROPERTY ENVIRONMENT ROUTER_DAEMON=frr)
  endif()
endfunction()

foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  # These fixtures run several hosts with BFD, or record traffic.
  file(STRINGS ${script} busy_imports REGEX "^from fixture.(recorded|routed|server|small|stacked)_group|lossy_owner|audit_rounds")
  file(STRINGS ${script} lab_imports REGEX "^from fixture.lab_run")
  set(processor_count 2)
  if(lab_imports)
    set(processor_count 5)
  elseif(busy_imports)
    set(processor_count 3)
  elseif(name MATCHES "^(server_pause_leaves_uploads_slow|random_faults_break_promises)$")
    set(processor_count 5)
  endif()
  file(READ ${script} text)
  string(REGEX MATCHALL "\n    \"[a-z0-9_]+\": partial" case_lines "${text}")
  foreach(line ${case_lines})
    string(REGEX MATCH "[a-z0-9_]+" case_name ${line})
    add_compared_test(${case_name} ${script} ${processor_count} ${case_name})
  endforeach()
  if(case_lines)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script})
  else()
    add_compared_test(${name} ${script} ${processor_count})
  endif()
endforeach()

# The longest tests start first, so that the others fill the processors until the end.
set(first_tests drain_misroutes_routed_prefixes drain_reorders_packets ledger_bootstrap_hangs long_outage_keeps_former_class
  restart_acknowledges_lost_packets restore_frees_address_in_use
  freed_address_is_given_out_first gateway_failure_drops_billed_bytes gateway_restart_counts_delivered_packets_as_lost
  gateway_route_loss_drops_billed_bytes later_change_restarts_quarantine link_failure_in_handover_lists_no_outage
  loss_bursts_move_bundle_of_earlier_agent new_address_after_restore_breaks_usage quarantine_never_ends_after_restore
  random_faults_break_promises rolling_upgrade_loses_packets)
set(second_tests former_leader_reports_lower_figures host_pause_drops_billed_bytes looping_router_loses_unlisted_packets
  med_override_loops_packets_in_handover mtu_fall_stalls_geostationary_tcp_channel new_prefix_drops_packets
  outage_loses_sessions rejecting_server_suspends_in_database_outage removed_gateway_writes_in_partition
  removed_member_rejoins restore_readmits_removed_member router_carrier_loss_stops_upstream routed_prefix_change_loses_packets
  total_outage_looks_healthy unanswered_subscribers_block_accounting)
list(TRANSFORM first_tests PREPEND Faults.)
list(TRANSFORM second_tests PREPEND Faults.)
set_tests_properties(${first_tests} PROPERTIES COST 200)
set_tests_properties(${second_tests} PROPERTIES COST 100)
# It holds the RTNL lock, which all network namespaces share.
set_tests_properties(Faults.rtnl_wait_withdraws_routes PROPERTIES RUN_SERIAL ON COST 300)

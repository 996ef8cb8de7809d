# Each script is one test. README.md describes them.
file(STRINGS long_scripts.txt long_scripts)
file(GLOB scripts CONFIGURE_DEPENDS *.py)
function(add_fault_variant name variant)
  add_test(NAME Faults.${name}.${variant} COMMAND /usr/bin/python3 -B tests/faults/${name}.py --${variant}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(Faults.${name}.${variant} PROPERTIES LABELS faults PROCESSORS 3 PROCESSOR_AFFINITY ON
    ENVIRONMENT BIN=${PROJECT_BINARY_DIR}/bin)
endfunction()
add_fault_variant(lag_member_loss_counted_as_delivered addresses)
add_fault_variant(gateway_crash_loses_uncounted_packets geneve)
add_fault_variant(zone_failure_stalls_sites backbone)
# These also run with FRR as the routers, under the same label.
set(frr_scripts large_downstream_packets_vanish late_router_drops_packets_in_drain
  router_carrier_loss_acknowledges_lost_packets router_keeps_dead_default_route routers_loop_packets_in_handover
  slow_bfd_prolongs_takeover status_hides_router_sessions)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME Faults.${name} COMMAND /usr/bin/python3 -B ${script} --compare WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set(label faults)
  if(name IN_LIST long_scripts)
    set(label long_faults)
  endif()
  # These fixtures run several hosts with BFD, or record traffic.
  file(STRINGS ${script} busy_imports REGEX "^from fixture.(recorded|routed|server|small|stacked)_group|lossy_owner|audit_rounds")
  set(processor_count 2)
  if(busy_imports)
    set(processor_count 3)
  elseif(name STREQUAL "server_pause_leaves_uploads_slow")
    set(processor_count 5)
  endif()
  set_tests_properties(Faults.${name} PROPERTIES LABELS ${label} ENVIRONMENT BIN=${PROJECT_BINARY_DIR}/bin
    PROCESSORS ${processor_count} PROCESSOR_AFFINITY ON)
  if(name IN_LIST frr_scripts)
    add_test(NAME Faults.${name}.frr COMMAND /usr/bin/python3 -B ${script} --compare WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_tests_properties(Faults.${name}.frr PROPERTIES LABELS ${label} PROCESSORS 3 PROCESSOR_AFFINITY ON
      ENVIRONMENT "BIN=${PROJECT_BINARY_DIR}/bin;ROUTER_DAEMON=frr")
  endif()
endforeach()
# The longest tests start first, so that the others fill the processors until the end.
set_tests_properties(Faults.restore_frees_address_in_use
  Faults.router_carrier_loss_stops_upstream Faults.unanswered_subscribers_block_accounting
  Faults.sigterm_stalls_tcp_channels Faults.outage_loses_sessions PROPERTIES COST 100)
# It holds the RTNL lock, which all network namespaces share.
set_tests_properties(Faults.rtnl_wait_withdraws_routes PROPERTIES RUN_SERIAL ON)
# Each variant of this long script also runs with two rounds.
foreach(variant short single control)
  set(name Faults.restart_acknowledges_lost_packets.${variant})
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B tests/faults/restart_acknowledges_lost_packets.py --short --${variant}
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS faults PROCESSORS 3 PROCESSOR_AFFINITY ON
    ENVIRONMENT BIN=${PROJECT_BINARY_DIR}/bin)
endforeach()

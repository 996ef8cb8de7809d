# Each script is one test. README.md describes them.

# These take minutes, or repeat a fault until its timing is unlucky. Their fixes also have deterministic tests.
set(long_scripts double_failover_loses_uncounted_packets gateway_route_loss_drops_billed_bytes
  host_failure_counts_packets_twice lossy_gateway_counts_packets_twice stopped_server_raises_alert)

file(GLOB scripts CONFIGURE_DEPENDS *.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME Faults.${name} COMMAND /usr/bin/python3 -B ${script} --compare WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set(label faults)
  if(name IN_LIST long_scripts)
    set(label long_faults)
  endif()
  # These fixtures run several hosts with BFD, or record traffic.
  file(STRINGS ${script} busy_imports REGEX "^from fixture.(recorded|routed|server)_group")
  set(processor_count 2)
  if(busy_imports)
    set(processor_count 3)
  endif()
  set_tests_properties(Faults.${name} PROPERTIES LABELS ${label} ENVIRONMENT BIN=${PROJECT_BINARY_DIR}/bin
    PROCESSORS ${processor_count} PROCESSOR_AFFINITY ON)
endforeach()

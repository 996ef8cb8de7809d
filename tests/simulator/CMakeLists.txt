cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR seed_job_count "2 + ${core_count} / 4")

set(test_cost 20)
stackbond_add_tests(simulator stackbond_simulator)

# Any change of the code changes which seeds miss a limit. The limits are therefore far enough above the measured rates
# (docs/simulator.md) that chance does not reach them.
set(faults_options --count 3000 --max-late-percent 1)
set(core_options --count 500 --max-late-percent 2)
set(drains_options --count 300)
set(zones_options --count 300 --max-late-percent 3.5)
set(large_options --count 60 --max-late-percent 5)
set(stalls_options --count 40 --max-late-percent 10)
set(handovers_options --count 100 --max-late-percent 3)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(large_options --count 6 --max-late-percent 20)
  set(stalls_options --count 4 --max-late-percent 50)
  set(faults_options --count 300 --max-late-percent 2.5)
  set(core_options --count 50 --max-late-percent 6)
  set(drains_options --count 30)
  set(handovers_options --count 15 --max-late-percent 14)
  set(zones_options --count 30 --max-late-percent 10)
endif()
foreach(family faults core drains zones large stalls handovers)
  add_test(NAME Simulator.PassesRandomSeeds.${family}
    COMMAND stackbond-lab simulate-random --plans ${family} --seed 1 ${${family}_options} --jobs ${seed_job_count})
  # The longest tests start first, so that the others run beside them.
  set_tests_properties(Simulator.PassesRandomSeeds.${family} PROPERTIES LABELS simulator COST 100 PROCESSORS ${seed_job_count})
endforeach()
set_tests_properties(Simulator.PassesRandomSeeds.faults PROPERTIES COST 300)
# The faults of these seeds have lost packets or given wrong counters. A seed keeps its faults when the code changes.
add_test(NAME Simulator.PassesRegressionSeeds COMMAND stackbond-lab simulate-random --max-late-percent 20 --jobs 4 --seed
  1014184 5000786 6002040 7202455 7301134 9005964 11013457 11128343 11140315 27102471 35002039 60015157 70001873 70001937
  70005065 93001718 130003372 130003983 130005474 130016253 130025992 130026074 130027256 130029575 130036042 130045246
  140000327 140001261 140010456 731006192 731014425)
file(GLOB plan_files CONFIGURE_DEPENDS plans/*.json)
add_test(NAME Simulator.PassesStoredPlans
  COMMAND stackbond-lab simulate-plan --count 8 --max-late-percent 20 --jobs ${seed_job_count} ${plan_files})
set_tests_properties(Simulator.PassesStoredPlans PROPERTIES PROCESSORS ${seed_job_count})
add_test(NAME Simulator.GivesTheSameResultInEveryProcess
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/compare_runs.sh $<TARGET_FILE:stackbond-lab>)
set_tests_properties(Simulator.PassesRegressionSeeds Simulator.PassesStoredPlans
  Simulator.GivesTheSameResultInEveryProcess PROPERTIES LABELS simulator COST 200)
set_tests_properties(Simulator.PassesRegressionSeeds PROPERTIES PROCESSORS 4)
# The gate of the stored plans tolerates some late seeds. These plans missed a time limit with every seed, and may not.
set(strict_plan_files larger_side_has_no_trunks partition_overlaps_ledger_filter site_stays_at_cut_off_zone)
list(TRANSFORM strict_plan_files REPLACE ".+" "${CMAKE_CURRENT_SOURCE_DIR}/plans/\\0.json")
add_test(NAME Simulator.PassesStoredPlansInTime COMMAND stackbond-lab simulate-plan --count 8 ${strict_plan_files})
set_tests_properties(Simulator.PassesStoredPlansInTime PROPERTIES LABELS simulator COST 200)
# A known issue (docs/known-issues.md). Its fix moves the plans to plans/.
file(GLOB isolated_standby_files CONFIGURE_DEPENDS failing_plans/isolated_standby_*.json)
add_test(NAME Simulator.IsolatedStandbyLosesCounts COMMAND stackbond-lab simulate-plan --count 2 ${isolated_standby_files})
set_tests_properties(Simulator.IsolatedStandbyLosesCounts PROPERTIES LABELS simulator
  PASS_REGULAR_EXPRESSION "FAILED with uncounted_loss=")
# Known issues that show with some of the seeds.
foreach(name late_router_lacks_route_briefly dead_hash_bucket_ends_after_router_returns)
  add_test(NAME Simulator.LosesUncountedPackets/${name}
    COMMAND stackbond-lab simulate-plan --count 32 --jobs 4 ${CMAKE_CURRENT_SOURCE_DIR}/failing_plans/${name}.json)
  set_tests_properties(Simulator.LosesUncountedPackets/${name} PROPERTIES LABELS simulator PROCESSORS 4
    PASS_REGULAR_EXPRESSION "FAILED with uncounted_loss=" FAIL_REGULAR_EXPRESSION
    "uncounted_loss=[0-9][0-9];uncounted_loss=[0-9] [a-z];FAILED with [^u];FAILED with un[^c];safety failure: [1-9]")
endforeach()
# A route returns to its holder, which hands over before the standby has forwarded its packets.
add_test(NAME Simulator.KeepsOrderAfterShortRouteLoss
  COMMAND stackbond-lab simulate-random --plans handovers --seed 10527 11099 11140 11185)
set_tests_properties(Simulator.KeepsOrderAfterShortRouteLoss PROPERTIES LABELS simulator)
# Its stopping holder is far from the standby and from the ledger's leader.
add_test(NAME Simulator.HandsOverBetweenDistantZones
  COMMAND stackbond-lab simulate-random --plans zones --seed 3300009579)
set_tests_properties(Simulator.HandsOverBetweenDistantZones PROPERTIES LABELS simulator)

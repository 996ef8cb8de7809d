cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR seed_job_count "2 + ${core_count} / 4")

stackbond_add_tests(simulator stackbond_simulator)

add_test(NAME Simulator.PassesRandomSeeds COMMAND stackbond-lab simulate-random --jobs ${seed_job_count}
  --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/failed_seeds.toml)
add_test(NAME Simulator.GivesTheSameResultInEveryProcess
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/compare_runs.sh $<TARGET_FILE:stackbond-lab>)
set_tests_properties(Simulator.PassesRandomSeeds Simulator.GivesTheSameResultInEveryProcess PROPERTIES LABELS simulator)
# The longest test starts first, so that the others run beside it.
set_tests_properties(Simulator.PassesRandomSeeds PROPERTIES COST 100 PROCESSORS ${seed_job_count})

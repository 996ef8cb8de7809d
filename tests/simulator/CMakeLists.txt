cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR seed_job_count "2 + ${core_count} / 4")

stackbond_add_tests(simulator stackbond_simulator)

# Any change of the code changes which seeds miss a limit. The limits are therefore far enough above the measured rates
# (docs/simulator.md) that chance does not reach them.
set(seed_options --count 3000 --max-late-percent 0.9 --max-miscounted-percent 0.7)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(seed_options --count 300 --max-late-percent 2.5 --max-miscounted-percent 2)
endif()
add_test(NAME Simulator.PassesRandomSeeds
  COMMAND stackbond-lab simulate-random --seed 1 ${seed_options} --jobs ${seed_job_count})
add_test(NAME Simulator.GivesTheSameResultInEveryProcess
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/compare_runs.sh $<TARGET_FILE:stackbond-lab>)
set_tests_properties(Simulator.PassesRandomSeeds Simulator.GivesTheSameResultInEveryProcess PROPERTIES LABELS simulator)
# The longest test starts first, so that the others run beside it.
set_tests_properties(Simulator.PassesRandomSeeds PROPERTIES COST 100 PROCESSORS ${seed_job_count})

stackbond_add_tests(simulator stackbond_simulator)

add_test(NAME Simulator.PassesRandomSeeds COMMAND stackbond-lab simulate-random --jobs 2
  --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/failed_seeds.toml)
add_test(NAME Simulator.GivesTheSameResultInEveryProcess
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/compare_runs.sh $<TARGET_FILE:stackbond-lab>)
set_tests_properties(Simulator.PassesRandomSeeds Simulator.GivesTheSameResultInEveryProcess PROPERTIES LABELS simulator)

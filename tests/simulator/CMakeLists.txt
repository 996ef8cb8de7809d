stackbond_add_tests(simulator stackbond_simulator)

add_test(NAME Simulator.PassesRandomSeeds COMMAND stackbond-lab simulate-random --seed 1 --count 40 --jobs 2)
add_test(NAME Simulator.GivesTheSameResultInEveryProcess
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/compare_runs.sh $<TARGET_FILE:stackbond-lab>)
set_tests_properties(Simulator.PassesRandomSeeds Simulator.GivesTheSameResultInEveryProcess PROPERTIES LABELS simulator)

add_executable(stackbond-lab main.cpp)
target_link_libraries(stackbond-lab PRIVATE stackbond_live stackbond_run stackbond_simulator CLI11::CLI11)

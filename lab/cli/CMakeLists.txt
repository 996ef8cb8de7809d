add_executable(stackbond-lab main.cpp)
target_link_libraries(stackbond-lab PRIVATE stackbond_live CLI11::CLI11)

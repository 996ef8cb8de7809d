stackbond_add_library(radius_daemon . stackbond_radius)
add_executable(stackbond-radius main.cpp)
target_link_libraries(stackbond-radius PRIVATE stackbond_radius_daemon)

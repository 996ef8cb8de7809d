stackbond_add_library(ctl_cli . stackbond_ctl stackbond_ctl_setup nlohmann_json::nlohmann_json)
add_executable(stackbondctl main.cpp)
target_link_libraries(stackbondctl PRIVATE stackbond_ctl_cli CLI11::CLI11)

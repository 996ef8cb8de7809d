stackbond_add_library(ctl_cli . stackbond_ctl stackbond_ctl_setup nlohmann_json::nlohmann_json CLI11::CLI11
  stackbond_agent_daemon stackbond_gateway_daemon stackbond_server_daemon stackbond_supervisor_daemon)
add_executable(stackbondctl main.cpp)
target_link_libraries(stackbondctl PRIVATE stackbond_ctl_cli CLI11::CLI11)

# The web page is compiled in, so that the program needs no other file. web/page.js becomes web_page_js.
set(definitions "")
foreach(asset index.html page.css page.js dom.js feed.js plot.js icon.svg)
  file(READ web/${asset} text)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS web/${asset})
  string(MAKE_C_IDENTIFIER web_${asset} name)
  string(APPEND definitions "inline constexpr const char* ${name} = R\"asset(${text})asset\";\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/ctl/cli/web_assets.h @ONLY CONTENT "#pragma once\n@definitions@")

# Installation rules. Each component becomes one Debian package.
include(GNUInstallDirs)

# A static agent is an archive to unpack in a router's root directory.
if(STACKBOND_STATIC)
  add_custom_target(static_archive
    COMMAND tar --create --gzip --owner=0 --group=0 --mode=755
      --file ${PROJECT_BINARY_DIR}/stackbond-agent-${STACKBOND_ARCHITECTURE}.tar.gz
      --transform s,^bin,usr/bin, --directory ${PROJECT_BINARY_DIR} bin/stackbond-agent
      --transform s,^openwrt,etc/init.d, --directory ${CMAKE_CURRENT_SOURCE_DIR} openwrt/stackbond-agent
    DEPENDS stackbond-agent
    VERBATIM)
  return()
endif()

set(STACKBOND_UNIT_DIRECTORY lib/systemd/system CACHE STRING "Where systemd units are installed")
set(example_directory ${CMAKE_INSTALL_DATADIR}/stackbond/examples)
set(package_components "")

# Installs `program` with its manual page and its shell completion, and describes its package. DEPENDS lists the
# packages that it needs besides libraries.
function(stackbond_add_package component program section summary)
  cmake_parse_arguments(PARSE_ARGV 4 package "" "" "DEPENDS;RECOMMENDS")
  set(page ${CMAKE_CURRENT_BINARY_DIR}/${program}.${section}.gz)
  add_custom_command(
    OUTPUT ${page}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/write_manual_page.sh ${page} ${PROJECT_VERSION} "${summary}"
      ${CMAKE_CROSSCOMPILING_EMULATOR} $<TARGET_FILE:${program}>
    DEPENDS ${program} write_manual_page.sh
    VERBATIM)
  add_custom_target(${program}_manual ALL DEPENDS ${page})
  add_dependencies(installed_files ${program}_manual)
  install(TARGETS ${program} COMPONENT ${component})
  install(FILES ${page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man${section} COMPONENT ${component})
  install(FILES completion.bash RENAME ${program} DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
    COMPONENT ${component})
  install(FILES debian/copyright ${PROJECT_SOURCE_DIR}/CHANGELOG.md
    DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/stackbond-${component} COMPONENT ${component})

  string(TOUPPER ${component} name)
  list(JOIN package_DEPENDS ", " depends)
  list(JOIN package_RECOMMENDS ", " recommends)
  set(CPACK_COMPONENT_${name}_DESCRIPTION "stackbond bonds a site's channels into one address and one ordered stream.
This package has ${program}, which ${summary}." PARENT_SCOPE)
  set(CPACK_DEBIAN_${name}_PACKAGE_DEPENDS "${depends}" PARENT_SCOPE)
  set(CPACK_DEBIAN_${name}_PACKAGE_RECOMMENDS "${recommends}" PARENT_SCOPE)
  set(package_components ${package_components} ${component} PARENT_SCOPE)
endfunction()

function(stackbond_add_unit component unit)
  file(READ systemd/hardening.conf hardening)
  configure_file(systemd/${unit}.in ${unit} @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${unit} DESTINATION ${STACKBOND_UNIT_DIRECTORY} COMPONENT ${component})
endfunction()

# The scripts create the user stackbond, and stop `service` when the package is removed.
function(stackbond_add_maintainer_scripts component service)
  foreach(script postinst prerm postrm)
    configure_file(debian/${script}.in ${component}/${script} @ONLY)
    list(APPEND scripts ${CMAKE_CURRENT_BINARY_DIR}/${component}/${script})
  endforeach()
  string(TOUPPER ${component} name)
  set(CPACK_DEBIAN_${name}_PACKAGE_CONTROL_EXTRA ${scripts} PARENT_SCOPE)
endfunction()

# Installs the systemd unit, the example file and the maintainer scripts of the daemon stackbond-<component>.
macro(stackbond_add_service component)
  stackbond_add_unit(${component} stackbond-${component}.service)
  stackbond_add_maintainer_scripts(${component} stackbond-${component})
  install(FILES examples/${component}.toml DESTINATION ${example_directory} COMPONENT ${component})
endmacro()

add_custom_target(installed_files)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS systemd/hardening.conf ledger.nft)
# The unit has the rules on one line, because it does not know the installation prefix.
file(READ ledger.nft ledger_rules)
string(REGEX REPLACE "(#[^\n]*)?\n" "" ledger_rules "${ledger_rules}")
set(same_version "(= ${PROJECT_VERSION})")

stackbond_add_package(agent stackbond-agent 8 "bonds the uplinks of a site" DEPENDS adduser procps)
stackbond_add_service(agent)

if(NOT STACKBOND_AGENT_ONLY)
  stackbond_add_package(server stackbond-server 8 "terminates channels and owns bundles"
    DEPENDS adduser iproute2 procps RECOMMENDS stackbond-cli bird2)
  stackbond_add_package(gateway stackbond-gateway 8 "connects the bundles to the core network"
    DEPENDS adduser iproute2 procps RECOMMENDS stackbond-cli bird2)
  stackbond_add_package(ledger stackbond-ledger 8 "runs one etcd member of the ledger"
    DEPENDS adduser "etcd-server (>= 3.4.21)" nftables RECOMMENDS stackbond-cli)
  stackbond_add_package(radius stackbond-radius 8 "connects a group to RADIUS servers"
    DEPENDS adduser RECOMMENDS stackbond-cli)
  stackbond_add_package(cli stackbondctl 1 "sets up, provisions and inspects a group" DEPENDS adduser)
  stackbond_add_package(lab stackbond-lab 1 "tests a whole deployment on one machine"
    DEPENDS "stackbond-server ${same_version}" "stackbond-gateway ${same_version}" "stackbond-agent ${same_version}"
      "stackbond-cli ${same_version}" etcd-client etcd-server iperf3 iproute2 iputils-ping nftables)
  foreach(component server gateway ledger radius)
    stackbond_add_service(${component})
  endforeach()

  foreach(unit backup.service backup.timer usage.service usage.timer)
    stackbond_add_unit(ledger stackbond-${unit})
  endforeach()
  stackbond_add_unit(cli stackbond-web.service)
  stackbond_add_maintainer_scripts(cli stackbond-web)
  install(FILES examples/group.toml examples/ctl.toml DESTINATION ${example_directory} COMPONENT cli)
  install(DIRECTORY monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/stackbond COMPONENT cli OPTIONAL)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/stackbond-cli COMPONENT cli)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/lab/scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/stackbond COMPONENT lab)
  install(FILES ${PROJECT_SOURCE_DIR}/lab/cli/demo.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/stackbond/scenarios COMPONENT lab)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_COMPONENTS_ALL ${package_components})
set(CPACK_PACKAGE_CONTACT "stackbond maintainers <maintainers@stackbond.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "server-side channel bonding")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
# dpkg-shlibdeps knows only installed libraries, so a toolchain file lists the dependencies of a cross build.
if(CMAKE_CROSSCOMPILING)
  string(APPEND CPACK_DEBIAN_AGENT_PACKAGE_DEPENDS ", ${STACKBOND_LIBRARY_PACKAGES}")
else()
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
endif()
include(CPack)

find_library(FREERADIUS_LIBRARY freeradius-radius PATH_SUFFIXES freeradius REQUIRED)
find_path(FREERADIUS_DICTIONARY_DIRECTORY dictionary.rfc2865 PATH_SUFFIXES share/freeradius REQUIRED)
pkg_check_modules(talloc REQUIRED IMPORTED_TARGET talloc)
# Debian's libfreeradius-dev includes this header and does not ship it. It defines nothing that the interface uses.
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/freeradius/automask.h CONTENT "")

stackbond_add_library(radius . stackbond_ctl_cli ${FREERADIUS_LIBRARY} PkgConfig::talloc)
target_compile_definitions(stackbond_radius PRIVATE FREERADIUS_DICTIONARY_DIRECTORY="${FREERADIUS_DICTIONARY_DIRECTORY}")
target_compile_options(stackbond_radius PRIVATE $<$<CXX_COMPILER_ID:Clang>:-Wno-keyword-macro>)
# The macros of the C header must not reach other files.
set_source_files_properties(packet.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_executable(stackbond-radius main.cpp)
target_link_libraries(stackbond-radius PRIVATE stackbond_radius)
set_target_properties(stackbond-radius PROPERTIES INSTALL_RPATH_USE_LINK_PATH ON)

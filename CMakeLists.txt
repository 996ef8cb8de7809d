cmake_minimum_required(VERSION 3.25)
project(stackbond VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
include(CTest)

# A directory may include headers only from directories that precede it.
foreach(directory base crypto wire multilink ledger group net monitoring server gateway agent supervisor ctl)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(lab)
if(BUILD_TESTING)
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()

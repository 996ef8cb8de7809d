# The toolchain of the agent for STACKBOND_ARCHITECTURE, which is amd64, arm64 or armhf, with the libraries of
# tools/create_sysroot.sh.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES STACKBOND_ARCHITECTURE)
set(triplet_amd64 x86_64-linux-gnu)
set(triplet_arm64 aarch64-linux-gnu)
set(triplet_armhf arm-linux-gnueabihf)
set(triplet ${triplet_${STACKBOND_ARCHITECTURE}})
set(CMAKE_SYSTEM_NAME Linux)
string(REGEX REPLACE "-.*" "" CMAKE_SYSTEM_PROCESSOR ${triplet})
set(CMAKE_C_COMPILER ${triplet}-gcc)
set(CMAKE_CXX_COMPILER ${triplet}-g++)

get_filename_component(sysroot ${CMAKE_CURRENT_LIST_DIR}/../build/sysroot-${STACKBOND_ARCHITECTURE} ABSOLUTE)
set(library_directory ${sysroot}/usr/lib/${triplet})
set(CMAKE_FIND_ROOT_PATH ${sysroot})
set(CMAKE_FIND_ROOT_PATH_MODE_PROGRAM NEVER)
foreach(kind LIBRARY INCLUDE PACKAGE)
  set(CMAKE_FIND_ROOT_PATH_MODE_${kind} ONLY)
endforeach()
# Debian's cross compiler would otherwise find the host's headers in /usr/include.
set(CMAKE_CXX_STANDARD_INCLUDE_DIRECTORIES ${sysroot}/usr/include ${sysroot}/usr/include/${triplet})
set(CMAKE_EXE_LINKER_FLAGS_INIT -Wl,-rpath-link,${library_directory})
set(ENV{PKG_CONFIG_LIBDIR} ${library_directory}/pkgconfig)
set(ENV{PKG_CONFIG_SYSROOT_DIR} ${sysroot})
set(CMAKE_CROSSCOMPILING_EMULATOR qemu-${CMAKE_SYSTEM_PROCESSOR} -L /usr/${triplet} -E LD_LIBRARY_PATH=${library_directory})

set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE ${STACKBOND_ARCHITECTURE})
file(STRINGS ${sysroot}/library_packages library_packages)
string(JOIN ", " STACKBOND_LIBRARY_PACKAGES "libc6 (>= 2.36)" "libstdc++6 (>= 12)" ${library_packages})

stackbond_add_library(time_dilation . stackbond_net ${CMAKE_DL_LIBS})

# The library that slows a process's clocks exists only inside stackbond-lab, so no installation can load it by accident.
add_library(stackbond_time_dilation_preload MODULE preload/interposed_calls.cpp bpf_clock.cpp)
target_link_libraries(stackbond_time_dilation_preload PRIVATE stackbond_options ${CMAKE_DL_LIBS})
# The guard of a static variable may wait with syscall(), which the library replaces.
target_compile_options(stackbond_time_dilation_preload PRIVATE -fno-threadsafe-statics)
set_target_properties(stackbond_time_dilation_preload PROPERTIES PREFIX "" OUTPUT_NAME preload)
set(library ${CMAKE_CURRENT_BINARY_DIR}/preload.so)
set(source ${CMAKE_CURRENT_BINARY_DIR}/embedded_library.c)
file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
__asm__(".pushsection .rodata\n.globl preload_library_begin, preload_library_end\n"
        "preload_library_begin: .incbin \"@library@\"\npreload_library_end:\n.popsection");
]])
set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS ${library} SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)
add_library(stackbond_embedded_preload STATIC ${source})
add_dependencies(stackbond_embedded_preload stackbond_time_dilation_preload)
target_link_libraries(stackbond_time_dilation PRIVATE stackbond_embedded_preload)

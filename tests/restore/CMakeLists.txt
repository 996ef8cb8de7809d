stackbond_add_tests(restore stackbond_restore stackbond_ctl stackbond_gateway)

foreach(release 0.2.0 15c68c6 eae0d1e)
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/compatibility/${release}/core-1.tar.xz
    DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/releases/${release} PATTERNS "root/*.backup")
endforeach()
target_compile_definitions(restore_tests PRIVATE STACKBOND_RELEASE_BACKUP_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/releases")

poolfs_add_test(direct_test)
add_dependencies(direct_test poolfs_cli)
target_sources(direct_test PRIVATE fuzz/channel_fuzzer.cc)
if(TARGET poolfs_direct)
  set_source_files_properties(failure_test.cc PROPERTIES
    COMPILE_DEFINITIONS POOLFS_DIRECT_MODULE="$<TARGET_FILE:poolfs_direct>")
endif()

poolfs_add_test(direct_test)
add_dependencies(direct_test poolfs_cli)
target_sources(direct_test PRIVATE fuzz/channel_fuzzer.cc)

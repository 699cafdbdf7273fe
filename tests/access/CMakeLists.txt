poolfs_add_test(access_test)
add_dependencies(access_test poolfs_cli)
target_sources(access_test PRIVATE fuzz/access_fuzzer.cc)

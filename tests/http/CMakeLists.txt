poolfs_add_test(http_test)
add_dependencies(http_test poolfs_cli)
target_sources(http_test PRIVATE fuzz/request_fuzzer.cc ../remote/fault_proxy.cc ../remote/raw_socket.cc)

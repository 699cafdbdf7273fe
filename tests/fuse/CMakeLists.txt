poolfs_add_test(fuse_test)
target_sources(fuse_test PRIVATE ../remote/fault_proxy.cc ../remote/raw_socket.cc)
add_dependencies(fuse_test poolfs_cli)

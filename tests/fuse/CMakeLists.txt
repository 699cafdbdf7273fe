# ProtectionTest changes fs.protected_* for the whole machine.
poolfs_add_test(fuse_test SERIAL_FILTER ProtectionTest.*)
target_sources(fuse_test PRIVATE ../remote/fault_proxy.cc ../remote/raw_socket.cc)
add_dependencies(fuse_test poolfs_cli)

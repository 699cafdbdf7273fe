poolfs_add_test(http_test)
add_dependencies(http_test poolfs_cli)

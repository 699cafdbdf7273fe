poolfs_add_test(go_cache_test SOURCES local_store_test.cc session_test.cc ../http/http_client.cc)
add_dependencies(go_cache_test poolfs_cli)

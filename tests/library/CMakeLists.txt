poolfs_add_test(library_test LIBRARIES rapidcheck)
add_dependencies(library_test poolfs_cli)
target_include_directories(library_test PRIVATE ${PROJECT_SOURCE_DIR})

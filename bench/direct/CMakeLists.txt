find_package(benchmark REQUIRED)
add_executable(poolfs_direct_bench direct_bench.cc ${PROJECT_SOURCE_DIR}/tests/direct/test_client.cc)
target_link_libraries(poolfs_direct_bench PRIVATE poolfs_test_support benchmark::benchmark_main)
set_target_properties(poolfs_direct_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB simulator_sources CONFIGURE_DEPENDS simulator/*.cc)
add_library(poolfs_replication_simulator STATIC ${simulator_sources})
target_include_directories(poolfs_replication_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolfs_replication_simulator PUBLIC poolfs_services)

add_executable(poolfs_simulate_replication tool/main.cc)
target_link_libraries(poolfs_simulate_replication PRIVATE poolfs_replication_simulator CLI11::CLI11)
set_target_properties(poolfs_simulate_replication
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

poolfs_add_test(replication_simulation_test LIBRARIES poolfs_replication_simulator)

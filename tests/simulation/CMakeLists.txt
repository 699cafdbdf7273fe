find_package(Boost REQUIRED COMPONENTS context)

# The test backend of Pool and its scheduler.
file(GLOB backend_sources CONFIGURE_DEPENDS backend/*.cc)
add_library(poolfs_simulator STATIC ${backend_sources})
target_include_directories(poolfs_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(poolfs_simulator PUBLIC poolfs Boost::context)

# The model, its checker, and the cluster of simulated hosts.
file(GLOB cluster_sources CONFIGURE_DEPENDS model/*.cc cluster/*.cc)
add_library(poolfs_simulated_cluster STATIC ${cluster_sources})
target_link_libraries(poolfs_simulated_cluster PUBLIC poolfs_simulator)

add_executable(poolfs_simulate tool/main.cc)
target_link_libraries(poolfs_simulate PRIVATE poolfs_simulated_cluster CLI11::CLI11)
set_target_properties(poolfs_simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

poolfs_add_test(simulation_test LIBRARIES poolfs_simulated_cluster)
# The scripted tests again, with files that have execute bits. See make_create().
gtest_discover_tests(simulation_test TEST_SUFFIX /Executables
                     TEST_FILTER "-*RandomSimulationTest.*:*Distributed*:*PlacementTest.*:WriteBurstTest.*:*LruEvictionTest.*"
                     DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                     PROPERTIES LABELS simulation TIMEOUT 610
                                ENVIRONMENT POOLFS_SIMULATION_EXECUTABLES=1)
# The crash points of the operations on directories again, with distributed ones.
set(crash_test "*CrashPointTest.OtherHostProceeds")
gtest_discover_tests(simulation_test TEST_SUFFIX /Distributed
                     TEST_FILTER "${crash_test}/R*DirectoryRemote:${crash_test}/ChmodDirectoryRemote:${crash_test}/CreateCacheTreeRemote:${crash_test}/ReclaimRemote"
                     DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                     PROPERTIES LABELS simulation TIMEOUT 610
                                ENVIRONMENT POOLFS_SIMULATION_PARTITIONS=distributed)

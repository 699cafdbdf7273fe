file(GLOB fault_sources CONFIGURE_DEPENDS history/*.cc checker/*.cc client/*.cc experiment/*.cc)
add_library(poolfs_fault_library STATIC ${fault_sources} ../http/http_client.cc)
target_include_directories(poolfs_fault_library PUBLIC .)
target_link_libraries(poolfs_fault_library PUBLIC poolfs_test_support PkgConfig::xxhash)

add_executable(poolfs_fault main.cc)
target_link_libraries(poolfs_fault PRIVATE poolfs_fault_library CLI11::CLI11)
add_dependencies(poolfs_fault poolfs_cli)
# A program looks for the gRPC module beside itself.
file(CREATE_LINK ${PROJECT_BINARY_DIR}/lib ${CMAKE_CURRENT_BINARY_DIR}/lib SYMBOLIC)

poolfs_add_test(fault_checker_test SOURCES checker_test.cc linearizability_test.cc
                LIBRARIES poolfs_fault_library)
poolfs_add_test(fault_parts_test SOURCES parts_test.cc)
target_compile_definitions(fault_parts_test
                           PRIVATE POOLFS_FAULT_BINARY="$<TARGET_FILE:poolfs_fault>")
add_dependencies(fault_parts_test poolfs_fault)

# `variant` is a transport, optionally followed by flags of `poolfs_fault run`: tcp_pin.
function(add_fault_scenario scenario variant)
  set(name FaultScenario.${scenario}/${variant})
  string(REPLACE "_" ";--" options "--transport=${variant}")
  poolfs_add_script_test(${name}
                         COMMAND $<TARGET_FILE:poolfs_fault> run ${scenario} ${options} ${ARGN}
                         PROPERTIES PROCESSORS 2)
endfunction()

foreach(transport mmap tcp)
  foreach(scenario one-directory one-name pause pause-beyond-lease rename-steps kill-after-return
                   exhaust-table exhaust-records exhaust-words exhaust-listings exhaust-data)
    add_fault_scenario(${scenario} ${transport} --hosts 6 --load 0.05 --seconds 2 --size 256M)
  endforeach()
  add_fault_scenario(random-faults ${transport} --hosts 48 --load 0.05 --seconds 60 --size 512M)
  # CTest starts the most costly tests first, so that they do not run alone at the end.
  set_tests_properties(FaultScenario.random-faults/${transport}
                       FaultScenario.rename-steps/${transport} PROPERTIES COST 300)
endforeach()

foreach(variant mmap tcp mmap_pin tcp_pin)
  add_fault_scenario(full-pool-faults ${variant} --hosts 6 --load 0.05 --seconds 15 --size 256M)
endforeach()

# `poolfs run` serves no sanitized program.
if(NOT "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_DEBUG}" MATCHES "-fsanitize")
  foreach(variant mmap_preload tcp_preload)
    add_fault_scenario(client-faults ${variant} --hosts 6 --load 0.1 --seconds 2 --size 256M)
    add_fault_scenario(random-faults ${variant} --hosts 6 --load 0.1 --seconds 8 --size 256M)
  endforeach()
endif()

add_fault_scenario(server-faults tcp --servers 3 --hosts 6 --load 0.05 --seconds 8 --size 256M)

set(small_cluster --hosts 6 --load 0.05 --size 256M)
foreach(transport mmap tcp)
  add_fault_scenario(replaced-directories ${transport}_cache-tree ${small_cluster} --seconds 1)
  add_fault_scenario(lock-faults ${transport}_cache-tree ${small_cluster} --seconds 2)
endforeach()
add_fault_scenario(server-faults tcp_replicas=2 --servers 2 ${small_cluster} --seconds 8)
add_fault_scenario(outage tcp_cache-tree --servers 2 ${small_cluster} --seconds 1)

add_fault_scenario(random-faults mmap_cache-tree_grpc ${small_cluster} --seconds 8)
add_fault_scenario(server-faults tcp_cache-tree_grpc_replicas=2 --servers 2 ${small_cluster} --seconds 8)
add_fault_scenario(outage tcp_cache-tree_grpc --servers 2 ${small_cluster} --seconds 1)

add_fault_scenario(server-faults tcp_random-placement --servers 3 ${small_cluster} --seconds 4)
add_fault_scenario(server-faults tcp_cache-tree_replicas=2 --servers 2 ${small_cluster}
                   --seconds 4)
add_fault_scenario(random-faults tcp_servers=4_cache-tree ${small_cluster} --seconds 8)
add_fault_scenario(one-name tcp_random-placement --servers 3 ${small_cluster} --seconds 2)
foreach(scenario exhaust-table exhaust-records exhaust-words exhaust-listings exhaust-data)
  add_fault_scenario(${scenario} tcp_servers=3 ${small_cluster} --seconds 2)
endforeach()
add_fault_scenario(exhaust-table tcp_servers=3_cache-tree ${small_cluster} --seconds 2)
add_fault_scenario(full-pool-faults tcp_servers=3 ${small_cluster} --seconds 15)

foreach(schedule host-network server-network replica-network partition-network
                 replica-replacement)
  poolfs_add_script_test(MachineFaults.${schedule}
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/machine_faults.py
                                 $<TARGET_FILE:poolfs_cli> $<TARGET_FILE:poolfs_fault> ${schedule}
                         PROPERTIES PROCESSORS 4 COST 400)
endforeach()

set(on_disk ${PROJECT_SOURCE_DIR}/tests/durability/on-disk $<TARGET_FILE:poolfs_fault> run
            server-faults --transport=tcp ${small_cluster} --seconds 4)
poolfs_add_script_test(FaultScenario.server-faults/durable COMMAND ${on_disk} --servers 1
                       PROPERTIES PROCESSORS 2)
poolfs_add_script_test(FaultScenario.server-faults/durable_replicas=2
                       COMMAND ${on_disk} --servers 2 --replicas=2 --cache-tree
                       PROPERTIES PROCESSORS 2)

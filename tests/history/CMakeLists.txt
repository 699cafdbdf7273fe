# The checker reports a stall that no fault explains, so no other test may load the machine. These
# are the last serial tests, and .ci/run waits for them before it starts the guests.
math(EXPR cost "${serial_test_cost} - 1")
set(mapped_arguments mapped)
set(replicated_arguments replicated)
set(partitioned_arguments replicated "--mkfs=--random-placement")
foreach(name IN ITEMS mapped replicated partitioned)
  poolfs_add_script_test(history/${name}
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:poolfs_cli>
                                 ${${name}_arguments}
                         PROPERTIES RUN_SERIAL ON COST ${cost})
endforeach()

poolfs_add_script_test(history/falsify COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-checker)

# The checker reports a stall that no fault explains, so no other test may load the machine. These
# are the last serial tests, and .ci/run waits for them before it starts the guests.
math(EXPR cost "${serial_test_cost} - 1")
set(mapped_arguments mapped)
set(replicated_arguments replicated)
set(partitioned_arguments replicated "--mkfs=--random-placement")
# A second failure at the end of a move may need an operator, so `server_overlap` is left out.
set(machines_arguments replicated --spare-machines=2
    --faults=kill,long_pause,long_cut,server_kill,server_pause,server_cut,server_lose)
foreach(name IN ITEMS mapped replicated partitioned machines)
  poolfs_add_script_test(history/${name}
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:poolfs_cli>
                                 ${${name}_arguments}
                         PROPERTIES RUN_SERIAL ON COST ${cost})
endforeach()

poolfs_add_script_test(history/falsify COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-checker)

foreach(layout single pair ring)
  poolfs_add_script_test(durability/power-loss/${layout}
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/power-loss $<TARGET_FILE:poolfs_cli>
                                 ${layout} --count 5
                         PROPERTIES PROCESSORS 2)
endforeach()

foreach(case mapping_excludes_server unusable_log_is_refused full_disk_refuses_start
             failing_disk_stops_single_server overwritten_file_stops_server bad_disk_ends_role
             start_and_catch_up_read_little disk_read_delays_no_miss)
  poolfs_add_script_test(durability/${case}
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/disk-faults $<TARGET_FILE:poolfs_cli>
                                 ${case})
endforeach()

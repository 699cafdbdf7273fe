# One test for each script. Those that need Go 1.24 or Bazel are run by tests/tools/run-conda instead,
# and those that need the previous release by the `upgrade` stage of .ci/stages.sh.
file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.py)
list(FILTER scripts EXCLUDE REGEX "_steps\\.py$|[/_]go_|_bazel_over_grpc")
list(FILTER scripts EXCLUDE REGEX "^upgrade/(rollback_of_killed|activation_misses|upgrade_pairs)_")
list(TRANSFORM scripts REPLACE "\\.py$" "" OUTPUT_VARIABLE names)
file(STRINGS two_cores.txt two_core_names REGEX "^[^#]")
foreach(name IN LISTS names)
  set(core_count 1)
  if(name IN_LIST two_core_names)
    set(core_count 2)
  endif()
  poolfs_add_script_test(regressions/${name} TIMEOUT 320
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:poolfs_cli> ${name}
                         PROPERTIES PROCESSORS ${core_count})
endforeach()

function(add_regression_variant name variant)
  poolfs_add_script_test(regressions/${name}/${variant} TIMEOUT 320
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:poolfs_cli> ${name}
                                 --${variant})
endfunction()
add_regression_variant(cache/refused_uploads_delay_and_evict eviction)
add_regression_variant(core/short_append_omits_stored_part mount)
add_regression_variant(mount/fence_lets_second_connection_overwrite_commit expire)
add_regression_variant(mount/rejoined_host_keeps_pages_of_taken_mapping_lock expiry)

foreach(name check-runner check-known-issues)
  poolfs_add_script_test(regressions/${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${name})
endforeach()

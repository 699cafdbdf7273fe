# One test for each script. Those that need Go 1.24 are run by tests/tools/run-conda instead.
file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.py)
list(FILTER scripts EXCLUDE REGEX "_harness\\.py$|[/_]go_")
list(TRANSFORM scripts REPLACE "\\.py$" "" OUTPUT_VARIABLE names)
foreach(name IN LISTS names)
  poolfs_add_script_test(regressions/${name} TIMEOUT 320
                         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:poolfs_cli> ${name})
endforeach()

foreach(name check-runner check-known-issues)
  poolfs_add_script_test(regressions/${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${name})
endforeach()

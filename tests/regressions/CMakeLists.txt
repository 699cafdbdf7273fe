# One test for each script. Those that need Go 1.24 are run by tests/tools/run-conda instead.
file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.py)
list(FILTER scripts EXCLUDE REGEX "_harness\\.py$|[/_]go_")
list(TRANSFORM scripts REPLACE "\\.py$" "" OUTPUT_VARIABLE names)
foreach(name IN LISTS names)
  add_test(NAME regressions/${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:poolfs_cli> ${name})
  set_tests_properties(regressions/${name} PROPERTIES LABELS regressions TIMEOUT 330 PROCESSORS 4
                                                      SKIP_RETURN_CODE 77)
endforeach()

add_test(NAME regressions/check-runner COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-runner)
set_tests_properties(regressions/check-runner PROPERTIES LABELS regressions SKIP_RETURN_CODE 77)
add_test(NAME regressions/check-known-issues COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-known-issues)
set_tests_properties(regressions/check-known-issues PROPERTIES LABELS regressions)

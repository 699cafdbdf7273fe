# The checker reports a stall that no fault explains, so no other test may load the machine.
foreach(name IN ITEMS mapped replicated)
  add_test(NAME history/${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:poolfs_cli> ${name})
  set_tests_properties(history/${name} PROPERTIES LABELS history TIMEOUT 600 RUN_SERIAL ON
                                                  SKIP_RETURN_CODE 77)
endforeach()

add_test(NAME history/falsify COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-checker)
set_tests_properties(history/falsify PROPERTIES LABELS history TIMEOUT 600)

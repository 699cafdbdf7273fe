poolfs_add_script_test(DefectPatches.Apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --check)

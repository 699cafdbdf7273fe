poolfs_add_script_test(Install.PrefixAndPackageRunTheMainJob
                       COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/from_build.sh ${PROJECT_BINARY_DIR})
poolfs_add_script_test(Install.MountsWithoutRoot
                       COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/without_root.sh $<TARGET_FILE:poolfs_cli>)

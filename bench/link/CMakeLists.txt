add_executable(poolfs_delay_link delay_link.cc)
set_target_properties(poolfs_delay_link PROPERTIES OUTPUT_NAME poolfs-delay-link
                                                   RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

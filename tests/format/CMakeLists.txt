poolfs_add_test(format_test
                SOURCES entry_limit_test.cc fixture_test.cc manifest.cc striped_conversion_test.cc
                        upgrade_command_test.cc upgrade_crash_test.cc upgrade_fixture.cc upgrade_test.cc
                        version2_test.cc
                LIBRARIES poolfs_sample_pool)
add_dependencies(format_test poolfs_cli)

# `cmake --build --preset release --target format_fixture` rewrites the fixture of the current format
# version. Never do that for a version that has been released.
add_executable(write_format_fixture write_fixture.cc manifest.cc)
target_link_libraries(write_format_fixture PRIVATE poolfs_sample_pool)
add_custom_target(format_fixture COMMAND write_format_fixture)

file(GLOB support_sources CONFIGURE_DEPENDS *.cc)
add_library(poolfs_test_support STATIC ${support_sources})
target_include_directories(poolfs_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(poolfs_test_support
  PRIVATE POOLFS_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}"
          POOLFS_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_link_libraries(poolfs_test_support PUBLIC poolfs_services GTest::gmock)
# No test refers to this constructor.
target_link_options(poolfs_test_support INTERFACE LINKER:--undefined=poolfs_register_fork_handlers)

poolfs_add_script_test(support/check-isolation COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-isolation)

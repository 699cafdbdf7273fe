# A sanitizer's runtime would disable serving.
file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cc)
add_executable(preload_scenario ${scenario_sources})
target_include_directories(preload_scenario PRIVATE ${PROJECT_SOURCE_DIR}/tests)
add_library(preload_plugin MODULE plugin/plugin.cc)
target_compile_definitions(preload_scenario PRIVATE PLUGIN_LIBRARY="$<TARGET_FILE:preload_plugin>")
add_dependencies(preload_scenario preload_plugin)
foreach(target preload_scenario preload_plugin)
  target_compile_options(${target} PRIVATE -fno-sanitize=all)
  target_link_options(${target} PRIVATE -fno-sanitize=all)
endforeach()

poolfs_add_test(preload_test)
target_compile_definitions(preload_test PRIVATE SCENARIO_PROGRAM="$<TARGET_FILE:preload_scenario>")
add_dependencies(preload_test poolfs_cli preload_scenario)

poolfs_add_script_test(PreloadExportsEveryDescriptorFunction
                       COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-functions
                               $<TARGET_FILE:poolfs_preload>)

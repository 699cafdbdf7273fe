find_package(GTest REQUIRED)
include(GoogleTest)

# Adds `parent` if it has a CMakeLists.txt, and each of its subdirectories that has one.
function(poolfs_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/CMakeLists.txt ${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

set(run_isolated ${PROJECT_SOURCE_DIR}/tests/support/run-isolated)
# CTest starts the tests with the highest COST first. Without one, it uses the last durations. A
# serial test that does not start first must wait until all others have ended.
set(serial_test_cost 10000)

# poolfs_add_script_test(NAME [TIMEOUT seconds] COMMAND word... [PROPERTIES name value...])
#
# Declares a test that runs through run-isolated, is labelled with the directory's name, and is
# skipped if it exits with 77.
function(poolfs_add_script_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" TIMEOUT "COMMAND;PROPERTIES")
  if(NOT test_TIMEOUT)
    set(test_TIMEOUT 600)
  endif()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME label)
  add_test(NAME ${name}
           COMMAND ${run_isolated} --name ${name} --timeout ${test_TIMEOUT} ${test_COMMAND})
  # run-isolated needs time to keep the logs after its own timeout.
  math(EXPR ctest_timeout "${test_TIMEOUT} + 10")
  set_tests_properties(${name} PROPERTIES LABELS ${label} TIMEOUT ${ctest_timeout}
                                          SKIP_RETURN_CODE 77 ${test_PROPERTIES})
endfunction()

# poolfs_add_test(NAME [SOURCES file...] [LIBRARIES target...] [TIMEOUT seconds] [PROCESSORS count])
#
# Declares a GoogleTest binary. SOURCES defaults to *.cc and */*_test.cc. Each test case
# is a CTest test that runs through run-isolated, labelled with the directory's name. TIMEOUT applies
# to each case, and PROCESSORS is the number of cores that CTest reserves for it. No other test runs
# beside a case that matches the GoogleTest filter SERIAL_FILTER.
function(poolfs_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "TIMEOUT;PROCESSORS;SERIAL_FILTER" "SOURCES;LIBRARIES")
  if(NOT test_SOURCES)
    file(GLOB test_SOURCES CONFIGURE_DEPENDS *.cc */*_test.cc)
  endif()
  if(NOT test_TIMEOUT)
    set(test_TIMEOUT 600)
  endif()
  if(NOT test_PROCESSORS)
    set(test_PROCESSORS 1)
  endif()
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME label)
  add_executable(${name} ${test_SOURCES})
  target_link_libraries(${name} PRIVATE poolfs_test_support GTest::gmock_main ${test_LIBRARIES})
  # gtest_discover_tests() puts this property before each command.
  set_property(TARGET ${name} PROPERTY CROSSCOMPILING_EMULATOR
                                       ${run_isolated} --timeout ${test_TIMEOUT})
  math(EXPR ctest_timeout "${test_TIMEOUT} + 10")
  set(options DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
              PROPERTIES LABELS ${label} TIMEOUT ${ctest_timeout} PROCESSORS ${test_PROCESSORS})
  if(test_SERIAL_FILTER)
    gtest_discover_tests(${name} TEST_FILTER -${test_SERIAL_FILTER} ${options})
    gtest_discover_tests(${name} TEST_FILTER ${test_SERIAL_FILTER} ${options} RUN_SERIAL ON
                         COST ${serial_test_cost})
  else()
    gtest_discover_tests(${name} ${options})
  endif()
endfunction()

cmake_minimum_required(VERSION 3.25)
project(poolfs VERSION 1.3.0 LANGUAGES CXX
        DESCRIPTION "File system that many hosts mount from one shared memory pool")

option(BUILD_TESTING "Build the tests and benchmarks" ON)

include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
add_subdirectory(src)
include(cmake/install.cmake)

if(BUILD_TESTING)
  enable_testing()
  include(cmake/testing.cmake)
  poolfs_add_subdirectories(tests)
  poolfs_add_subdirectories(bench)
endif()

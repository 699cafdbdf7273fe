# What a busy program under `poolfs run` loads, to serve calls from its own mapping of the pool.
# A program cannot load a sanitizer's runtime that late, and then uses only the daemon.
if("${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_DEBUG}" MATCHES "-fsanitize")
  return()
endif()

add_library(poolfs_direct MODULE bundled_libraries.cc ../client/connection.cc ../executor.cc
                                 ../guest_engine.cc ../path_walk.cc ../../fuse/reply_encoding.cc)
target_link_libraries(poolfs_direct PRIVATE poolfs)
target_compile_options(poolfs_direct PRIVATE -ffunction-sections -fno-semantic-interposition)
target_link_options(poolfs_direct PRIVATE -static-libstdc++ -static-libgcc
  LINKER:--as-needed,--no-undefined,--gc-sections
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(poolfs_direct PROPERTIES OUTPUT_NAME poolfs-direct
                                               LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

include(GNUInstallDirs)
install(TARGETS poolfs_direct DESTINATION ${CMAKE_INSTALL_LIBDIR}/poolfs)
add_dependencies(poolfs_cli poolfs_direct)

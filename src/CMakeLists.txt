# The library: the layers from common to admin.
set(library_layers common pool format session txn alloc host image overlay fs admin)
list(TRANSFORM library_layers APPEND "/*.cc" OUTPUT_VARIABLE library_patterns)
file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS ${library_patterns})
# The library does not use HTTP, and depends on neither Boost nor OpenSSL.
list(FILTER library_sources EXCLUDE REGEX "/common/net/http_[a-z_]+\\.cc$")
add_library(poolfs STATIC ${library_sources})
target_compile_features(poolfs PUBLIC cxx_std_20)
target_include_directories(poolfs PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                         $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}>)
target_link_libraries(poolfs PUBLIC fmt::fmt spdlog::spdlog tl::expected Threads::Threads
                                    PkgConfig::lz4 PkgConfig::sodium PkgConfig::xxhash)

file(GLOB_RECURSE command_sources CONFIGURE_DEPENDS cli/*.cc)

# Every other directory: the mount, the server and the logic of the commands.
file(GLOB_RECURSE service_sources CONFIGURE_DEPENDS */*.cc)
file(GLOB_RECURSE preload_sources CONFIGURE_DEPENDS frontend/run/preload/*.cc)
file(GLOB grpc_module_sources CONFIGURE_DEPENDS frontend/grpc/transport/module/*.cc)
list(REMOVE_ITEM service_sources ${library_sources} ${command_sources} ${preload_sources}
                                 ${grpc_module_sources})
add_library(poolfs_services STATIC ${service_sources})
target_link_libraries(poolfs_services PUBLIC poolfs nlohmann_json::nlohmann_json PkgConfig::uring
                                             PkgConfig::prometheus
                                             OpenSSL::SSL blake3)
target_include_directories(poolfs_services SYSTEM PUBLIC ${PROTOZERO_INCLUDE_DIRECTORY})
target_link_libraries(poolfs_services PRIVATE Boost::headers PkgConfig::archive PkgConfig::zlib PkgConfig::zstd)

add_executable(poolfs_cli ${command_sources})
set_source_files_properties(daemon/gateway_daemon.cc daemon/mount_daemon.cc metrics/metrics_endpoint.cc
  PROPERTIES COMPILE_DEFINITIONS POOLFS_VERSION="${PROJECT_VERSION}")
target_compile_definitions(poolfs_cli PRIVATE POOLFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(poolfs_cli PRIVATE poolfs_services CLI11::CLI11)
# `./dev bundle` copies the shared libraries into lib/. Unlike RUNPATH, RPATH also applies to the
# dependencies of those libraries.
target_link_options(poolfs_cli PRIVATE LINKER:--disable-new-dtags)
set_target_properties(poolfs_cli PROPERTIES OUTPUT_NAME poolfs BUILD_RPATH "$ORIGIN/lib"
                                            RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_subdirectory(frontend/run/preload)
add_subdirectory(frontend/grpc/transport/module)

# The only code that links the gRPC library, which would double the startup time of every command.
# The library lacks AddressSanitizer's instrumentation, so its inline functions here must lack it too.
# ThreadSanitizer's gives most stacks a frame of the module, which its suppressions match.
add_library(poolfs_grpc MODULE ${grpc_module_sources})
target_include_directories(poolfs_grpc PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(poolfs_grpc PRIVATE -fno-sanitize=address,undefined -fvisibility=hidden)
target_compile_definitions(poolfs_grpc PRIVATE NDEBUG)
target_link_libraries(poolfs_grpc PRIVATE PkgConfig::grpc)
target_link_options(poolfs_grpc PRIVATE -fno-sanitize=address,undefined
                                        LINKER:--as-needed,--no-undefined)
set_target_properties(poolfs_grpc PROPERTIES OUTPUT_NAME poolfs-grpc
                                             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
install(TARGETS poolfs_grpc DESTINATION ${CMAKE_INSTALL_LIBDIR}/poolfs)
add_dependencies(poolfs_cli poolfs_grpc)

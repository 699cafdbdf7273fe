find_package(Protobuf REQUIRED)
protobuf_generate_cpp(message_sources message_headers remote_cache.proto)

poolfs_add_test(grpc_test LIBRARIES protobuf::libprotobuf PkgConfig::zstd)
target_sources(grpc_test PRIVATE ${message_sources} ../http/http_client.cc
                                 ../remote/fault_proxy.cc ../remote/raw_socket.cc)
target_include_directories(grpc_test SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
add_dependencies(grpc_test poolfs_cli)
# A program looks for the gRPC module beside itself.
file(CREATE_LINK ${PROJECT_BINARY_DIR}/lib ${CMAKE_CURRENT_BINARY_DIR}/lib SYMBOLIC)

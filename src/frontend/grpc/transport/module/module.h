#pragma once

#include <grpcpp/support/byte_buffer.h>

#include "frontend/grpc/transport/transport.h"

namespace poolfs::rpc {

std::unique_ptr<ServerTransport> start_server(TransportOptions options);
std::unique_ptr<Channel> open_channel(const ChannelOptions& options);

// Takes the bytes without a copy.
grpc::ByteBuffer make_buffer(std::string message);
void copy_buffer(const grpc::ByteBuffer& buffer, std::string& message);
// Gives each later connection of this process, and each of its streams, kReceiveWindowSize.
void set_fixed_receive_window();

}  // namespace poolfs::rpc

#include "frontend/grpc/transport/module/module.h"

#include <grpc/grpc.h>

namespace poolfs::rpc {

grpc::ByteBuffer make_buffer(std::string message) {
  auto* owner = new std::string(std::move(message));
  const grpc::Slice slice(
      owner->data(), owner->size(), [](void* text) { delete static_cast<std::string*>(text); },
      owner);
  return {&slice, 1};
}

void copy_buffer(const grpc::ByteBuffer& buffer, std::string& message) {
  std::vector<grpc::Slice> slices;
  std::ignore = buffer.Dump(&slices);
  message.clear();
  message.reserve(buffer.Length());
  for (const grpc::Slice& slice : slices)
    message.append(reinterpret_cast<const char*>(slice.begin()), slice.size());
}

// The library is never shut down, since that waits up to 10 s for one of its polling threads.
extern "C" [[gnu::visibility("default")]] const TransportModule poolfs_grpc_module = {
    [](TransportOptions options) {
      grpc_init();
      return start_server(std::move(options));
    },
    [](const ChannelOptions& options) {
      grpc_init();
      return open_channel(options);
    }};

}  // namespace poolfs::rpc

#include "frontend/grpc/transport/module/module.h"

#include <absl/synchronization/mutex.h>
#include <grpc/grpc.h>

namespace poolfs::rpc {
namespace {

void initialize_library() {
  // Debian's Abseil has its debug checks, which take a global lock to record each order of locks.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  // It is never shut down, since that waits up to 10 s for one of its polling threads.
  grpc_init();
}

}  // namespace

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

extern "C" [[gnu::visibility("default")]] const TransportModule kPoolfsGrpcModule = {
    [](TransportOptions options) {
      initialize_library();
      return start_server(std::move(options));
    },
    [](const ChannelOptions& options) {
      initialize_library();
      return open_channel(options);
    }};

}  // namespace poolfs::rpc

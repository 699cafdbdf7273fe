#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <span>
#include <stop_token>
#include <string_view>

#include "common/thread/abortable_wait.h"
#include "frontend/fuse/protocol/protocol.h"

namespace poolfs {
struct MountIdMap;
}  // namespace poolfs

namespace poolfs::fuse {

// The number of bytes written to Request::reply_buffer, or the errno for the kernel.
using Reply = Result<size_t>;

// Called before a wait for another request. Returns the token that ends the wait.
using PrepareWait = std::function<std::stop_token()>;

// Like lock_unless_aborted(), and calls `prepare_wait` unless `mutex` is free.
inline Result<std::unique_lock<std::timed_mutex>> lock_mutex(std::timed_mutex& mutex,
                                                             const PrepareWait& prepare_wait) {
  if (std::unique_lock lock(mutex, std::try_to_lock); lock) return lock;
  prepare_wait();
  return lock_unless_aborted(mutex);
}

// Answers a deferred request, from any thread. The reply has no data.
using SendReply = std::function<void(const Reply&)>;

// One request, independent of its transport. The take_ functions consume it in wire order.
struct Request {
  fuse_in_header header{};
  // Set if the transport delivers the fixed-size arguments apart from `payload`.
  const std::byte* separate_arguments = nullptr;
  std::span<const std::byte> payload{};
  // Holds kMaxPayloadSize bytes. It overlaps `payload`: writing a reply invalidates names and data.
  std::span<std::byte> reply_buffer{};
  std::stop_token stop_token{};
  // For a wait that no interrupt may end. It stops with the session, after which no request is
  // read.
  const std::stop_source* session_stop_source = nullptr;
  // Makes the transport keep another thread available, also if can_block() denied the need.
  PrepareWait prepare_wait{};
  // The handler of a request that can block sets this in order to wait without a thread. Its own
  // reply is then dropped, and the transport calls this once. The tokens stay in effect until the
  // reply.
  std::function<void(SendReply)> start_deferred_wait{};
  std::stop_token abort_token{};  // Of a deferred request, for an AbortScope on another thread.
  // Null if the IDs of the calling thread are those of the pool, which `header` has.
  const MountIdMap* id_map = nullptr;

  template <typename T>
  T take_arguments() {
    if (separate_arguments == nullptr) return take_value<T>();
    T arguments;
    std::memcpy(&arguments, separate_arguments, sizeof(T));
    return arguments;
  }

  // Fields past the end of `payload`, which an older kernel does not send, are zero.
  template <typename T>
  T take_value() {
    T value{};
    const size_t size = std::min(sizeof(T), payload.size());
    std::memcpy(&value, payload.data(), size);
    payload = payload.subspan(size);
    return value;
  }

  std::string_view take_name() {
    const auto* characters = reinterpret_cast<const char*>(payload.data());
    const std::string_view name(characters, strnlen(characters, payload.size()));
    payload = payload.subspan(std::min(name.size() + 1, payload.size()));
    return name;
  }

  template <typename... Parts>
  size_t write_reply(const Parts&... parts) {
    size_t size = 0;
    ((std::memcpy(&reply_buffer[size], &parts, sizeof(Parts)), size += sizeof(Parts)), ...);
    return size;
  }
};

inline PrepareWait make_uninterruptible_wait(const Request& request) {
  return [&request] {
    request.prepare_wait();
    return request.session_stop_source->get_token();
  };
}

inline fuse_out_header make_reply_header(uint64_t unique, const Reply& reply) {
  return {.len = static_cast<uint32_t>(sizeof(fuse_out_header) + reply.value_or(0)),
          .error = reply ? 0 : -reply.error().code,
          .unique = unique};
}

// A file system, as the transports see it. Thread-safe.
class RequestHandler {
 public:
  virtual ~RequestHandler() = default;

  // Receives every opcode except INIT, INTERRUPT and NOTIFY_REPLY. The result of a FORGET is
  // dropped.
  virtual Reply handle_request(Request& request) = 0;
  // True if a request with `opcode` can wait for the network or for another process. The transport
  // then keeps another thread available while it runs.
  virtual bool can_block(uint32_t opcode) const = 0;
};

}  // namespace poolfs::fuse

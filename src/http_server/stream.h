#pragma once

#include <span>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs::http {

// The bytes of a non-blocking socket. A transfer returns 0 if it would block, and an edge-triggered
// event then follows. Used by one thread at a time.
class Stream {
 public:
  explicit Stream(FileDescriptor socket) : socket_(std::move(socket)) {}

  int get_socket() const { return socket_.get(); }
  // `events` are those of epoll.
  void record_events(uint32_t events);
  // Fails with ECONNRESET at the end of the input.
  Result<size_t> receive_bytes(std::span<char> buffer);
  // After a result of 0, the next call must have the same bytes.
  Result<size_t> send_bytes(std::span<const char> first, std::span<const char> second = {});
  void end_output();

 private:
  FileDescriptor socket_;
  // A short read has emptied the socket, which saves the call that would give EAGAIN.
  bool may_have_input_ = true;
  // The end of the input has no event of its own if it arrives together with data.
  bool has_hangup_ = false;
};

}  // namespace poolfs::http

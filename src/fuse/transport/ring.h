#pragma once

#include <liburing.h>

#include <memory>
#include <optional>

#include "fuse/transport/buffer_budget.h"
#include "fuse/transport/payload_buffer.h"
#include "fuse/transport/request.h"

namespace poolfs::fuse {

// An io_uring instance with one entry in a FUSE queue: the buffers in which the kernel delivers a
// request and collects its reply. Any thread may create it, and the thread that registers it is
// its only user. The kernel touches the buffers only during that thread's calls.
class Ring {
 public:
  static Result<std::unique_ptr<Ring>> create(int device, uint16_t queue_index);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { close(ring_.ring_fd); }

  Result<void> register_entry(BufferBudget& budget);
  // Sends the queued reply, and returns the next request, or nothing after a signal.
  // Fails with ENOTCONN or ECONNABORTED when the connection ends.
  Result<std::optional<Request>> wait_for_request();
  void queue_reply(const Request& request, const Reply& reply);

 private:
  Ring(const io_uring& ring, int device, uint16_t queue_index, PayloadBuffer queue_memory,
       PayloadBuffer payload)
      : ring_(ring),
        queue_memory_(std::move(queue_memory)),
        device_(device),
        queue_index_(queue_index),
        payload_(std::move(payload)) {}

  void queue_command(RingOperation operation);
  void release_excess_pages();

  io_uring ring_;
  PayloadBuffer queue_memory_;
  const int device_;
  const uint16_t queue_index_;
  RingHeaders headers_{};
  PayloadBuffer payload_;
  std::array<iovec, 2> buffers_{
      {{&headers_, sizeof(headers_)}, {payload_.get_bytes().data(), kMaxPayloadSize}}};
  BufferUsage* usage_ = nullptr;  // Set by register_entry().
};

}  // namespace poolfs::fuse

#pragma once

#include <sys/uio.h>

#include "frontend/fuse/protocol/payload_buffer.h"
#include "frontend/fuse/protocol/request.h"
#include "frontend/fuse/uring/buffer_budget.h"

namespace poolfs::fuse {

// The buffers in which the kernel delivers one request of a FUSE queue, and collects its reply.
//
// The kernel never gives an entry up: the command that commits a reply also fetches the next
// request, into the Ring that submitted it. The entry that was submitted last is filled first.
class RingEntry {
 public:
  RingEntry(uint16_t queue_index, PayloadBuffer payload, BufferBudget& budget)
      : queue_index_(queue_index), payload_(std::move(payload)), usage_(budget.add_buffer()) {}
  RingEntry(const RingEntry&) = delete;
  RingEntry& operator=(const RingEntry&) = delete;

  uint16_t get_queue_index() const { return queue_index_; }
  // Registration until the entry has had a reply.
  RingOperation get_operation() const { return operation_; }
  RingCommand get_command() const {
    return {.commit_id = headers_.commit_id, .queue_index = queue_index_};
  }
  std::span<const iovec> get_buffers() const { return buffers_; }
  BufferUsage& get_usage() const { return usage_; }

  Request get_request() const;
  void set_reply(const fuse_in_header& request_header, const Reply& reply);
  // For the thread that has submitted the entry, while the entry holds no request or reply.
  void release_excess_pages();

  uint64_t relayed_request_count = 0;  // Since its latest deferred request.

 private:
  const uint16_t queue_index_;
  RingOperation operation_ = RingOperation::kRegister;
  RingHeaders headers_{};
  PayloadBuffer payload_;
  std::array<iovec, 2> buffers_{
      {{&headers_, sizeof(headers_)}, {payload_.get_bytes().data(), kMaxPayloadSize}}};
  BufferUsage& usage_;
};

}  // namespace poolfs::fuse

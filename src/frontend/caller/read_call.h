// The read(), readv() or their positional form that a requesting thread is in. A READ has neither
// the address of its buffer, nor the call that it belongs to. These functions need an Inspection.
#pragma once

#include <sys/types.h>

#include "common/result.h"
#include "frontend/caller/thread_status.h"

namespace poolfs {

struct ReadCall {
  SystemCall system_call;
  uint64_t sequence_number = 0;  // Differs between the repetitions of a call.
  uint64_t file_offset = 0;

  bool operator==(const ReadCall&) const = default;
};

// The sender of a READ, and the st_dev and st_ino of its file.
struct ReadOrigin {
  uint32_t thread_id = 0;
  dev_t device_number = 0;
  uint32_t stat_inode_number = 0;
};

// While the thread runs, these two wait until it sleeps or has provably left the kernel. They fail
// with EAGAIN if it uses kAddressSpaceTimeout of CPU time without either.
//
// Returns the call on that file in which the thread sleeps. `should_retry` can end the wait.
Result<std::optional<ReadCall>> find_read_call(const ReadOrigin& origin,
                                               const std::function<bool()>& should_retry);
// True if the thread has been in `call` since it was found, and still waits for a reply.
Result<bool> is_call_in_progress(uint32_t thread_id, const ReadCall& call);

// The bytes of the file from `file_offset` up to `end_offset` go to `address`.
struct BufferPart {
  uint64_t address = 0;
  uint64_t file_offset = 0;
  uint64_t end_offset = 0;
};

// Returns the buffers of `call`, in the order of their offsets.
std::vector<BufferPart> read_buffer_parts(uint32_t thread_id, const ReadCall& call);

// Includes read-only mappings, which mprotect() can make writable without a request.
std::vector<ProcessMapping> read_shared_mappings(uint32_t thread_id, dev_t device_number);
bool is_mapping_unchanged(uint32_t thread_id, const ProcessMapping& mapping);

}  // namespace poolfs

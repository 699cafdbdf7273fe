#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>

#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// Completes a read() whose buffer is a shared mapping of a file on this mount. Thread-safe.
//
// The kernel pins the buffer's pages before it sends the READ, and copies the reply into them. But
// any mmap() or resize of the mapped file removes them from the page cache, pinned or not. So
// before the reply, the data is also stored at the buffer's address, which leads to the current
// pages. Only /proc shows that address, and only for a thread that waits in its system call.
//
// The READ of an asynchronous read that the thread has submitted earlier looks like that of the
// call. These invariants hold for either:
// 1. Only the first READ that covers a byte of a call stores it, and none does after a short or
//    failed READ, which may have ended the call. So the call still needs a reply during each store.
// 2. The thread's READs within the call's range wait for that store, so the call cannot return.
// 3. All READs within the call's first MiB get their data from one *snapshot*. That is taken during
//    the call, and so after the thread's submissions and before any of these replies.
// 4. Any other READ of stored bytes fails if its data differs, unless the call has returned.
class MappedReads {
 public:
  struct Read {
    uint32_t thread_id = 0;
    uint32_t serial_number = 0;  // Of the file that is read.
    uint64_t offset = 0;
    uint64_t requested_size = 0;
  };
  using FileReader = std::function<Result<size_t>(uint64_t offset, std::span<std::byte> buffer)>;

  // `on_store` runs after each store into a buffer, before the reply.
  MappedReads(dev_t device_number, std::function<void()> on_store)
      : device_number_(device_number), on_store_(std::move(on_store)) {}

  // Must precede the reply to every direct READ. `size` is its result, with the data in the reply
  // buffer of `request`. May replace both by those of the snapshot, which `read_file` reads.
  // `fault_count` must change with every READ into a page that can take stores.
  Reply complete_read(const Read& read, Reply size, const FileReader& read_file,
                      uint64_t fault_count, const Request& request);
  // Forgets the threads, whose IDs can be reused.
  void advance_tick();

 private:
  class ThreadState;

  const dev_t device_number_;
  const std::function<void()> on_store_;
  std::mutex mutex_;
  std::unordered_map<uint32_t, std::shared_ptr<ThreadState>> threads_;
};

}  // namespace poolfs::fuse

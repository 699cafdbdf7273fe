#pragma once

#include <mutex>
#include <unordered_map>
#include <vector>

#include "fuse/transport/isolated_thread.h"
#include "fuse/transport/request.h"
#include "fuse/writable_mapping.h"

namespace poolfs::fuse {

// Completes a read() whose buffer is a shared mapping of a file on this mount. Thread-safe.
//
// The kernel pins the buffer's pages before it sends the READ, and copies the reply into them. But
// any mmap() or resize of the mapped file removes them from the page cache, pinned or not. So
// before the reply, the data is also stored at the buffer's address, which leads to the current
// pages.
//
// Only /proc shows that address, and only for a thread that waits in its system call.
class MappedReads {
 public:
  struct Read {
    uint32_t thread_id = 0;
    uint32_t serial_number = 0;  // Of the file that is read.
    uint64_t offset = 0;
  };

  explicit MappedReads(dev_t device_number) : device_number_(device_number) {}

  // `fault_count` must change with every READ into a page that can take stores.
  Result<void> store_data(const Read& read, std::span<const std::byte> data, uint64_t fault_count,
                          const Request& request);
  // Forgets the threads, whose IDs can be reused.
  void advance_tick();

 private:
  struct ThreadMappings {
    uint64_t fault_count = 0;
    std::vector<ByteRange> address_ranges;
    bool has_asynchronous_reads = false;
  };

  ThreadMappings find_mappings(uint32_t thread_id, uint64_t fault_count,
                               const PrepareWait& prepare_wait);

  const dev_t device_number_;
  std::mutex mutex_;
  std::unordered_map<uint32_t, ThreadMappings> threads_;
  IsolatedThread thread_{"fuse-buffers", -1};  // Its stores cause READs.
};

}  // namespace poolfs::fuse

#pragma once

#include "frontend/fuse/loopback/node_threads.h"

namespace poolfs::fuse {

// What the kernel caches of a node. Each change of the owner also changes `change_time`.
struct CachedStatus {
  uint64_t size = 0;
  uint32_t mode = 0;
  timespec change_time{};
};

// A thread that has the hidden directory open, so that its lookups need no lock of a directory.
class NodeDirectory {
 public:
  // Needs the lock of the root directory, unless the kernel has an entry for the hidden directory.
  static Result<std::unique_ptr<NodeDirectory>> open(NodeThreadPool& threads, DeadlockTimer& timer);

  uint32_t get_thread_id() const { return thread_.get_thread_id(); }
  // Has the kernel look up the node, and returns what the kernel then caches. The call keeps
  // `token` until it has ended, which can follow a failure of the wait.
  Result<CachedStatus> look_up_node(uint64_t node_id, DeadlockTimer& timer,
                                    const std::shared_ptr<void>& token = nullptr);
  // These wait neither for the lock of the file nor for a page that is being read. The first
  // opens the file that the others use.
  Result<void> open_file(uint64_t node_id, DeadlockTimer& timer);
  Result<void> start_write_back(DeadlockTimer& timer);
  // Causes a READ of each absent page between each pair of offsets, up to the size that the
  // kernel caches. Returns that size.
  Result<uint64_t> start_readahead(const std::vector<std::pair<uint64_t, uint64_t>>& ranges,
                                   DeadlockTimer& timer);
  Result<void> evict_unused_pages(DeadlockTimer& timer);

 private:
  explicit NodeDirectory(NodeThread& thread) : thread_(thread) {}

  NodeThreadLease thread_;
};

// Waits for no WRITE.
Result<void> start_file_write_back(int file);

}  // namespace poolfs::fuse

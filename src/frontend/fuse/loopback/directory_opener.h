#pragma once

#include "frontend/fuse/loopback/node_threads.h"

namespace poolfs::fuse {

// Opens a given node of a directory on the daemon's own mount, for flock(). A directory that the
// kernel could not move has several nodes, each with its own flock state.
//
// The descriptors are in the table of the main thread. Neither flock() nor close() of a directory
// waits for a reply, except that a close() can be the last use of an unmounted superblock.
class DirectoryOpener {
 public:
  struct Target {
    uint64_t node_id = 0;
    uint32_t serial_number = 0;
    bool is_pinned = false;
    uint32_t opener_thread_id = 0;  // Of a program that has opened the directory.
  };

  // True if the daemon can open each node that the kernel has, as long as it answers requests.
  // That needs root, for a mount without a path, and CAP_DAC_READ_SEARCH, for a file handle.
  static bool can_open_any_node();

  DirectoryOpener(dev_t device_number, NodeThreadPool& threads)
      : device_number_(device_number), threads_(threads) {}

  // Uses a file handle if the daemon may, and otherwise `path`. After a failure, it tries the ends
  // of `path` from the directories of the opener's thread. Fails with ESTALE if `path` leads to
  // another directory, and with EPERM if it leads to another node of the target. Thread-safe.
  Result<FileDescriptor> open_directory(const Target& target, const DirectoryPath& path,
                                        DeadlockTimer& timer);
  // Looks up the node's own name in its former parent, which moves the kernel's entry to that name.
  // A second LOOKUP of that name must fail, so that the kernel drops the entry. Thread-safe.
  Result<FileDescriptor> open_removed_directory(uint64_t node_id, const DirectoryPath& parent_path,
                                                DeadlockTimer& timer);

 private:
  const dev_t device_number_;
  NodeThreadPool& threads_;
};

}  // namespace poolfs::fuse

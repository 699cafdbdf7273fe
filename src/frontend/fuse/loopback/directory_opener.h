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
    uint32_t opener_thread_id = 0;  // Of a program that has opened the directory.
  };

  // True if the daemon can open each node that the kernel has, at any time and without the pool.
  // That needs root, for a mount without a path, and CAP_DAC_READ_SEARCH, for a file handle.
  static bool can_open_any_node();

  DirectoryOpener(const LoopbackMount& mount, NodeThreadPool& threads);

  // Uses a file handle if the daemon may, and otherwise `path`. After a failure, it tries the ends
  // of `path` from the directories of the opener's thread. Fails with ESTALE if `path` leads to
  // another directory, and with EPERM if it leads to another node of the target. Thread-safe.
  Result<FileDescriptor> open_directory(const Target& target, const DirectoryPath& path,
                                        DeadlockTimer& timer);

  // The handler must answer the GETATTR and OPENDIR of this thread without the pool.
  bool is_outage_thread(uint32_t thread_id) const {
    return outage_thread_ && thread_id == outage_thread_->get_thread_id();
  }
  // Needs can_open_any_node(). The calls share one private mount until end_outage_opens(). One
  // thread calls these two.
  Result<FileDescriptor> open_without_pool(uint64_t node_id, const std::stop_token& stop_token);
  void end_outage_opens();

 private:
  const dev_t device_number_;
  NodeThreadPool& threads_;
  // In an outage, each thread of the pool may be waiting for a memory server.
  const std::unique_ptr<NodeThread> outage_thread_;
};

}  // namespace poolfs::fuse

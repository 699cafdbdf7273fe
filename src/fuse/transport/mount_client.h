#pragma once

#include <atomic>
#include <map>
#include <string>
#include <vector>

#include "fuse/transport/isolated_thread.h"
#include "fuse/transport/kernel_mount.h"

namespace poolfs::fuse {

// The names from the root of the mount to a directory.
using DirectoryPath = std::vector<std::string>;

// Makes system calls on the daemon's own mount, for the kernel state that no notification can
// change. A call fails if the mount point no longer leads to the mount. It also fails after 2 s,
// since the request that waits for it may hold a kernel lock that it needs. Thread-safe.
class MountClient {
 public:
  explicit MountClient(const KernelMount& mount);

  // Its requests have this ID in their header.
  uint32_t get_thread_id() const { return thread_.get_thread_id(); }

  // Has the kernel look up the node, and returns the size that the kernel then caches.
  Result<uint64_t> refresh_size(uint64_t node_id, const std::stop_token& stop_token);
  // Returns the node that a name from refresh_size() stands for, or 0.
  static uint64_t parse_node_name(std::string_view name);

  // Has the kernel look up each name, which moves its directory entries to where they are now.
  Result<void> resolve_path(const DirectoryPath& path, const std::stop_token& stop_token);

  // These keep one descriptor for each `key`. `operation` is that of flock(2), and never waits.
  Result<void> open_directory(uint64_t key, const DirectoryPath& path,
                              const std::stop_token& stop_token);
  Result<void> lock_directory(uint64_t key, int operation, const std::stop_token& stop_token);
  Result<void> close_directory(uint64_t key, const std::stop_token& stop_token);

 private:
  // Only tasks use it. The descriptors are in their thread's table, and end with that thread.
  struct State {
    Result<FileDescriptor> open_path(const DirectoryPath& path) const;

    const std::filesystem::path mount_point;
    const dev_t device_number;
    std::map<uint64_t, int> directories{};
  };

  Result<void> run_task(const std::stop_token& stop_token,
                        std::function<Result<void>(State&)> task);

  const std::shared_ptr<State> state_;
  IsolatedThread thread_{"fuse-client", -1};
};

}  // namespace poolfs::fuse

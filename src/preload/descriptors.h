// A *direct descriptor* is a file that the library has opened without the kernel. The kernel has a
// *placeholder* under its number: the start directory of its path, open with O_PATH. That holds the
// close-on-exec flag, keeps the mount busy, and gives EBADF to any transfer.
//
// *Materializing* replaces the placeholder by the same inode, opened on the mount with the same
// flags and offset. It precedes every call that the library does not serve, and everything that
// would share the open file description. So a direct descriptor never has a second reference.
#pragma once

#include <pthread.h>

#include "preload/call.h"
#include "preload/mount_table.h"

namespace poolfs::preload {

struct DirectFile {
  direct::Client& get_client() const { return *mount->client; }

  const Mount* mount = nullptr;  // Null after materializing has failed with `error`.
  int error = 0;
  int flags = 0;  // As from F_GETFL.
  off_t offset = 0;
  direct::Handle handle{};
  std::array<char, 384> path{};  // Relative to the placeholder.
};

// Needs no scope.
bool is_direct_descriptor(int fd);
bool has_direct_descriptors();

// Excludes other threads from descriptor `fd`, which is below kFirstPrivateFd.
class DescriptorLock {
 public:
  DescriptorLock(const Scope& scope, int fd);
  DescriptorLock(const DescriptorLock&) = delete;
  DescriptorLock& operator=(const DescriptorLock&) = delete;
  ~DescriptorLock();

  // Returns null unless the descriptor is direct.
  DirectFile* get_file() const;
  void set_file(const DirectFile& file) const;
  // Leaves the placeholder open.
  void close_file() const;
  void materialize_file() const;

 private:
  int fd_;
};

void materialize_descriptors(const Scope& scope);
// For the child of a fork().
void reset_descriptor_locks();

}  // namespace poolfs::preload

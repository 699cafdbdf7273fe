#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "poolfs/file_system.h"

namespace poolfs::fuse {

// The ranges that this host's programs know to be locked, so that a request which fails after it
// has set its lock can release exactly the rest. Thread-safe.
class ConfirmedLocks {
 public:
  // For an unlock, or a lock whose request succeeds. Returns true if it ends or replaces a lock.
  bool record_request(InodeNumber inode, uint64_t handle_id, const FileLock& request);
  // Returns true if the handle had a lock.
  bool remove_handle(InodeNumber inode, uint64_t handle_id);
  // Returns an unlock for each part of `request` on which its owner has no confirmed lock.
  std::vector<FileLock> make_rollback(InodeNumber inode, FileLock request);
  // Calls `visit` for each handle through which `owner` holds an fcntl lock. remove_handle() waits
  // for these calls.
  void visit_owner_handles(InodeNumber inode, uint64_t owner,
                           const std::function<void(uint64_t handle_id)>& visit);

 private:
  std::mutex mutex_;
  std::map<InodeNumber, std::map<uint64_t, std::vector<FileLock>>> locks_;  // Then by handle ID.
};

}  // namespace poolfs::fuse

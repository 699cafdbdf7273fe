#pragma once

#include <set>
#include <thread>

#include "frontend/caller/submounts.h"
#include "frontend/fuse/dentry_cache/dentry_mirror.h"
#include "frontend/fuse/protocol/request.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// Invariant: a directory with a mount at or below it keeps its name.
//
// When a LOOKUP of its old name fails, the kernel detaches every mount below a renamed directory.
// That LOOKUP cannot be told from one that must fail, so the rename is refused: on this host by
// check_rename(), and on other hosts by the mount marks that a thread of this class keeps current.
// Thread-safe.
class SubmountMonitor {
 public:
  SubmountMonitor(FileSystem& file_system, DentryMirror& directories, dev_t device_number);

  // True if a mount is at or below the directory that the kernel has under `key`.
  Result<bool> has_mount_in_tree(const BindingKey& key, const PrepareWait& prepare_wait);
  // Likewise for a sealed directory, which the DentryMirror lacks. `is_in_tree` takes a node ID.
  Result<bool> has_mount_in_sealed_tree(const BindingKey& key,
                                        const std::function<bool(uint64_t)>& is_in_tree);
  // True if a mount is below `directory`. Unless `name` is empty, only one on that child counts.
  Result<bool> has_mount_below(InodeNumber directory, std::string_view name);
  // Fails with EBUSY if this host's RENAME would break the invariant.
  Result<void> check_rename(const BindingKey& source, const BindingKey& target, RenameMode mode,
                            const PrepareWait& prepare_wait);

 private:
  // A mount point and its ancestors, from the bottom up. The mount point itself is missing if it is
  // a file or sealed.
  using MountPath = std::vector<DentryMirror::Link>;

  // Returns the last node on the path of `submount` that the DentryMirror has, and the next name.
  BindingKey resolve_known_names(const Submount& submount);
  // Reads the mount tables. Returns no empty path.
  Result<std::vector<MountPath>> list_mount_paths();
  void run_updates(const std::stop_token& stop_token);
  Result<std::set<InodeNumber>> find_directories_to_mark();

  FileSystem& file_system_;
  DentryMirror& directories_;
  SubmountScanner scanner_;
  std::jthread thread_{std::bind_front(&SubmountMonitor::run_updates, this)};
};

}  // namespace poolfs::fuse

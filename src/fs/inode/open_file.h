#pragma once

#include <fcntl.h>

#include "fs/inode/inode.h"

namespace poolfs {

// The content versions of a file before and after one transaction.
struct VersionChange {
  uint64_t from = 0;
  uint64_t to = 0;
};

// The state behind a File. Destruction releases its locks, its spare blocks and its hazard slot.
struct OpenFile {
  OpenFile(Volume& owner, int open_flags) : volume(owner), flags(open_flags) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  InodeNumber get_inode_number() const { return attributes.inode; }
  bool is_readable() const;
  bool is_writable() const;

  // R9: keeps `inode` allocated if the attempt succeeds.
  Result<void> protect_inode(Context& context, const Inode& inode);
  // For a committed change. See MountSupport::track_content_version().
  void advance_version(VersionChange change) const {
    for (std::atomic<uint64_t>* version : tracked_versions) {
      uint64_t expected = change.from;
      version->compare_exchange_strong(expected, change.to);
    }
  }

  Volume& volume;
  const int flags;
  Attributes attributes;
  bool was_created = false;
  bool is_release_deferred = false;
  std::vector<std::atomic<uint64_t>*> tracked_versions;
  std::atomic<bool> has_no_access_time = (flags & O_NOATIME) != 0;
  std::atomic<bool> has_reserved_blocks = false;
  HazardSlot* hazard_slot = nullptr;           // Null for a sealed inode, which is never freed.
  std::atomic<uint32_t> handle_number = 0;     // Assigned with the first lock.
  std::atomic<uint64_t> lock_incarnation = 0;  // The incarnation of the latest grant attempt.
  PendingAccess first_use;                     // Zeroed unless the open has counted as use.
  std::mutex lock_incarnation_mutex;           // Orders the stores to `lock_incarnation`.
  std::once_flag read_ahead_creation;
  std::unique_ptr<ReadAhead> read_ahead;  // For an immutable file on a remote host.
};

// Checks the permissions, applies O_TRUNC, and makes `file` refer to `inode`.
Result<void> open_existing(Context& context, OpenFile& file, Inode inode);
// Like read_data(), and counts as an access unless `file` has O_NOATIME.
Result<size_t> read_open_file(Context& context, const OpenFile& file, const Inode& inode,
                              uint64_t offset, std::span<std::byte> buffer);

}  // namespace poolfs

#pragma once

#include "poolfs/file_system.h"

namespace poolfs {

struct LinkedInode {
  InodeNumber inode{};
  uint32_t name_count = 0;  // The link count, or 1 for a directory.
  bool is_immutable = false;
  uint64_t content_version = 0;
};

struct NamedInode {
  Attributes attributes;
  // Changes whenever the name is removed or bound anew, and never returns to an earlier value.
  uint64_t name_version = 0;
};

// The operations of FileSystem and File that only export, import and fs/images need.
class TransferSupport {
 public:
  static Volume& get_volume(FileSystem& file_system) { return *file_system.volume_; }
  // Fails with ECANCELED unless `name` refers to `inode`, which may be in use. With
  // `requires_base_state`, is_unchanged_base_file() must hold too.
  static Result<void> unlink_inode(FileSystem& file_system, const Caller& caller,
                                   InodeNumber parent, std::string_view name, InodeNumber inode,
                                   bool requires_base_state = false);
  // See fs/inode/base_file.h.
  static Result<bool> is_unchanged_base_file(FileSystem& file_system, const Caller& caller,
                                             InodeNumber file);
  // For a directory whose listing fails because of a damaged name. Returns each intact entry that
  // exists throughout the call, and is no snapshot. Only for the superuser.
  static Result<std::vector<DirectoryEntry>> list_intact_entries(FileSystem& file_system,
                                                                 const Caller& caller,
                                                                 InodeNumber directory);
  // Returns every unsealed inode that has a name throughout the call, wherever it moves, and some
  // that have one only for a part of it. Reads the whole table. Only for the superuser.
  static Result<std::vector<LinkedInode>> list_inodes(FileSystem& file_system,
                                                      const Caller& caller);
  // Like FileSystem::lookup(), but returns complete attributes. `entry_name` is not "." or "..".
  static Result<NamedInode> look_up_name_version(FileSystem& file_system, const Caller& caller,
                                                 InodeNumber parent, std::string_view entry_name);
  // Reads the start of a regular file and all its attributes at one instant. It is no use of the
  // file. `buffer` has at most kMaxAtomicWriteSize bytes. `extended_attributes` receives those, as
  // the pool encodes them. Only for the superuser.
  static Result<FileContent> read_file_version(FileSystem& file_system, const Caller& caller,
                                               InodeNumber file, std::span<std::byte> buffer,
                                               std::string* extended_attributes = nullptr);
  // Returns the inode that `name` in `directory` had when mkfs wrote the base image, or 0. Only for
  // the superuser.
  static Result<InodeNumber> find_base_entry(FileSystem& file_system, const Caller& caller,
                                             InodeNumber directory, std::string_view name);
  // In a partitioned pool, distributes `directory` and each directory above it, except those with
  // more than a few entries. No caller can observe a change.
  static Result<void> distribute_path(FileSystem& file_system, const Caller& caller,
                                      InodeNumber directory);
  // True if `directory` cannot be renamed or removed, since a sealed link resolves through it.
  static Result<bool> is_traversed(FileSystem& file_system, const Caller& caller,
                                   InodeNumber directory);

  // Changes whenever a whole block of data below the size is overwritten or removed, and sometimes
  // without that. Unlike the content version, it need not change for a link, an append or a write
  // into a hole.
  static Result<uint64_t> get_overwrite_version(File& file, const Caller& caller);
};

}  // namespace poolfs

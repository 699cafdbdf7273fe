#pragma once

#include "frontend/mount_api/ioctl.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// The answer to get_entry_state().
inline Result<EntryState> load_entry_state(FileSystem& file_system, const Caller& caller,
                                           InodeNumber directory, std::string_view name) {
  const InodeNumber inode = TRY(file_system.lookup(caller, directory, name)).inode;
  const Attributes attributes = TRY(file_system.get_attributes(caller, inode));
  return EntryState{.inode = inode,
                    .access_time = attributes.access_time,
                    .modify_time = attributes.modify_time,
                    .change_time = attributes.change_time,
                    .last_use_time = attributes.last_use_time,
                    .pool_time = file_system.get_time(),
                    .block_count = static_cast<uint32_t>(attributes.block_count),
                    .mode = attributes.mode,
                    .link_count = attributes.link_count,
                    .uid = attributes.uid,
                    .cache_tree = attributes.cache_tree,
                    .is_independent = attributes.is_independent,
                    .is_published = attributes.publish_directory == directory,
                    .gid = attributes.gid,
                    .origin = attributes.origin};
}

}  // namespace poolfs::fuse

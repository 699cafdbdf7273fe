#pragma once

#include "fs/directory/names.h"

namespace poolfs {

// Prefetches the pool memory that creating `entry_name` in `parent` will access.
void prefetch_creation(Context& context, InodeNumber parent, std::string_view entry_name);
// Checks the permission to create in `directory`, and returns the new inode, not yet stored. It is
// in the partition of `entry_name`, or if that is empty, in that of `directory`.
Result<Inode> make_child_inode(Context& context, const Inode& directory,
                               std::string_view entry_name, uint32_t mode);
// Applies the umask and the directory's set-group-ID bit.
std::pair<uint32_t, uint32_t> compute_child_mode_and_group(const Caller& caller,
                                                           const Inode& directory, uint32_t mode);
// Stores a new `inode` under `name`, and returns its attributes.
Result<Attributes> insert_child(Context& context, Inode& directory, Name& name, Inode& inode,
                                bool should_distribute = false);

}  // namespace poolfs

#pragma once

#include "fs/directory/path_guards.h"

namespace poolfs {

// `entry_name` may be "." or "..". For a distributed directory, the result may be any copy.
Result<Inode> look_up_inode(Context& context, InodeNumber parent, std::string_view entry_name);
Result<Inode> look_up_inode(Context& context, const Inode& parent, std::string_view entry_name);
// Returns the directory of the last name of `path`, and that name. It is empty for `start` itself.
// Appends each directory of the path, from `start` on, to `directories`.
Result<std::pair<Inode, std::string_view>> find_parent(Context& context, std::string_view path,
                                                       InodeNumber start = kRootInode,
                                                       PathDirectories* directories = nullptr);
// Returns the attributes in the record of `inode`. Only a sealed inode also gets its times, which
// then need no pool access.
Result<Attributes> get_lookup_attributes(Context& context, const Inode& inode);
// Loads the times of `inode` without adding them to the read set. Otherwise each touch of a popular
// file would make concurrent lookups retry.
Result<std::span<const Word>> sample_times(Context& context, const Inode& inode,
                                           bool accepts_later_times = false);
// `times` are from sample_times(), and the transaction has been validated since.
Result<Attributes> make_lookup_attributes(Context& context, const Inode& inode,
                                          std::span<const Word> times);

}  // namespace poolfs

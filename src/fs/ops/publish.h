// The steps of a publication, which the Restorer and the CacheStore share.
#pragma once

#include "fs/directory/names.h"
#include "fs/directory/unnamed_file.h"

namespace poolfs {

// The name that a publication binds, and the file that it replaces.
struct Target {
  Name name;
  std::optional<Inode> replaced{};
};

Result<Target> find_target(Context& context, const Inode& directory, std::string_view entry_name,
                           PublishCondition condition);
// Stores `inode` under the name of `target`, and drops the link of the file that it replaces.
Result<InodeNumber> bind_target(Context& context, Inode& directory, Target& target, Inode& inode);
// Like FileSystem::create_unnamed_file(). The file is in the partition of `future_name`, or if that
// is empty, in any partition of `directory`.
Result<std::unique_ptr<OpenFile>> create_unnamed_file(Volume& volume, const Caller& caller,
                                                      InodeNumber directory,
                                                      std::string_view future_name, uint32_t mode);
// Like File::publish_entry(), for a `file` that other uploads may append to or publish. If it has
// the name `path` already, only its times change. Returns false, and changes nothing, unless it has
// `size` bytes and the result is that of publishing a new file.
Result<bool> publish_shared_file(OpenFile& file, const Caller& caller, std::string_view path,
                                 uint64_t size, PublishCondition condition);

}  // namespace poolfs

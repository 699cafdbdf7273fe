// The steps of a publication, which the Restorer shares.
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
}  // namespace poolfs

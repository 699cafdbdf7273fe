// Lets an unconditional publication that has lost a race for its name succeed without a commit.
//
// Suppose that two validated attempts of call A find the files X and then Y under the name, and the
// same bucket version. An insertion, an exchange, and a conditional publication or rename all
// change that version. So in between, some call B has replaced X unconditionally, and its result
// does not depend on what it replaced. A is linearized immediately before B: its file existed for
// no time, so no reader could have seen it.
#pragma once

#include "fs/directory/names.h"
#include "fs/directory/path_guards.h"

namespace poolfs {

class OverwriteDetector {
 public:
  // For each attempt in which `name` exists and may be replaced.
  Result<bool> is_overwritten(Context& context, const PathDirectories& path, const Inode& directory,
                              const Name& name) {
    // Two cases break the argument. In a base directory, a removal leaves a whiteout, which a
    // create replaces without changing the bucket version. In a sticky directory, B's permission
    // depends on the owner of the replaced file.
    if (is_base_inode(name.directory) || (directory.record.mode & S_ISVTX) != 0) return false;
    const Observation current{TRY(load_guard(context.txn, name.entry)), path, name.inode};
    TRY(context.txn.validate());
    const Observation previous = std::exchange(observation_, current);
    return previous.path == current.path && previous.guard == current.guard &&
           previous.file != current.file;
  }

 private:
  struct Observation {
    Word guard;
    PathDirectories path;  // A rename or chmod of a directory changes its content version.
    InodeNumber file = kNoInode;
  };

  Observation observation_;
};

}  // namespace poolfs

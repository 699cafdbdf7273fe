// Lets an unconditional publication that has lost a race for its name end without a commit.
//
// Two validated loads of one call may find different files under the name, and the same home guard.
// Then another call has replaced the first file in between, without regard to what it replaced:
// an insertion, an exchange and a conditional publication all change the guard. The publication is
// ordered immediately before that call, so nobody could have seen its file.
#pragma once

#include "fs/names.h"

namespace poolfs {

class OverwriteDetector {
 public:
  // For each attempt in which `name` exists and may be replaced.
  Result<bool> is_overwritten(Context& context, const Inode& directory, const Name& name) {
    // Replacing a whiteout is no insertion, and in a sticky directory the replaced owner matters.
    if (is_base_inode(name.directory) || (directory.record.mode & S_ISVTX) != 0) return false;
    const Observation current{TRY(load_guard(context.txn, name.entry)), name.directory,
                              directory.content_version, name.inode};
    TRY(context.txn.validate());
    const Observation previous = std::exchange(observation_, current);
    return previous.directory == current.directory && previous.guard == current.guard &&
           previous.directory_version == current.directory_version && previous.file != current.file;
  }

 private:
  struct Observation {
    Word guard;
    InodeNumber directory = kNoInode;
    uint64_t directory_version = 0;  // Covers its permissions.
    InodeNumber file = kNoInode;
  };

  Observation observation_;
};

}  // namespace poolfs

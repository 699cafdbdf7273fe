#include "fs/ops/admission_check.h"

#include "fs/directory/shards.h"
#include "fs/mount_support.h"

namespace poolfs {

Result<void> MountSupport::repeat_admission_checks(FileSystem& file_system, const Caller& caller) {
  Volume& volume = *file_system.volume_;
  TRY(volume.run(caller, Access::kWrite, [](Context& context) -> Result<void> {
    Inode root = TRY(load_directory(context, kRootInode));
    root.record.set_flag(kInvalidating);
    return store_inode(context, root);
  }));
  return complete_invalidation(volume, kRootInode);
}

}  // namespace poolfs

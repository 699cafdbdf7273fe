// Distributes directories that exist already.
#include "fs/ops/distribute.h"

#include "fs/cache_tree/cache_trees.h"
#include "fs/directory/ancestors.h"
#include "fs/directory/distribution.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/listing/directory_lister.h"
#include "fs/mount_support.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

// Distribution only spreads load, so a directory that is gone or lacks space is skipped.
Result<void> ignore_obstacle(const Result<void>& result) {
  const int code = result ? 0 : result.error().code;
  return code == ESTALE || code == ENOENT || code == ENOSPC ? Result<void>() : result;
}

Result<void> distribute_named_directory(Volume& volume, const Caller& caller, InodeNumber number,
                                        std::string_view name, bool is_required) {
  const auto distribute = [&](Context& context) -> Result<void> {
    Inode directory = TRY(load_directory(context, number));
    if (!can_distribute(directory)) return {};
    const Inode parent = TRY(load_parent(context, directory.record.parent, name));
    // A rename writes the directory's table slot, so the name still holds at the commit (R2).
    if (TRY(find_name(context, parent, name)).inode != number) return {};
    if (!is_required && !TRY(should_distribute_child(context, parent, name, /*exists=*/true)))
      return {};
    return distribute_directory(context, directory, name);
  };
  return ignore_obstacle(volume.run({.stop_token = caller.stop_token}, Access::kWrite, distribute));
}

}  // namespace

Result<void> distribute_hot_directory(Volume& volume, const Caller& caller, InodeNumber directory,
                                      std::string_view name) {
  if (!volume.get_layout().is_partitioned()) return {};
  return distribute_named_directory(volume, caller, directory, name, /*is_required=*/false);
}

Result<void> TransferSupport::distribute_path(FileSystem& file_system, const Caller& caller,
                                              InodeNumber directory) {
  Volume& volume = *file_system.volume_;
  if (!volume.get_layout().is_partitioned()) return {};
  std::vector<InodeRecord> local_directories;
  const auto find_local_directories = [&](Context& context) -> Result<void> {
    local_directories.clear();
    for (const InodeNumber number :
         TRY(load_ancestors(context, TRY(load_directory(context, directory))))) {
      const Inode ancestor = TRY(load_inode(context, number));
      if (can_distribute(ancestor)) local_directories.push_back(ancestor.record);
    }
    return {};
  };
  const auto distribute_all = [&]() -> Result<void> {
    TRY(volume.run(caller, Access::kRead, find_local_directories));
    for (; !local_directories.empty(); local_directories.pop_back()) {
      const InodeRecord& record = local_directories.back();
      const std::string name = TRY(find_directory_name(volume, caller.stop_token, record));
      if (name.empty()) continue;
      TRY(distribute_named_directory(volume, caller, record.number, name, /*is_required=*/true));
    }
    return {};
  };
  return ignore_obstacle(distribute_all());
}

Result<bool> MountSupport::needs_fixed_partition(FileSystem& file_system, const Caller& caller,
                                                 InodeNumber directory) {
  return file_system.volume_->run(caller, Access::kRead, [&](Context& context) {
    return poolfs::needs_fixed_partition(context.txn, directory);
  });
}

}  // namespace poolfs

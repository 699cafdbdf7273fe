#include "fs/directory/path_guards.h"

#include "fs/inode/directory_copies.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

PoolOffset get_path_guard(const Layout& layout, const KeyHash& directory_hash, uint32_t index) {
  return layout.get_bucket(directory_hash.get_neighbor(layout, index % kPathGuardCount));
}

PoolOffset get_guard_of_copy(const Context& context, InodeNumber directory,
                             PartitionIndex partition) {
  const EntryKey key{RecordKind::kInode, directory, {}, partition};
  return get_path_guard(context.layout, KeyHash::compute(context.layout, key),
                        static_cast<uint32_t>(context.txn.get_worker().value_or(kNoWorker)));
}

PoolOffset get_own_path_guard(const Context& context, InodeNumber directory,
                              PartitionIndex partition) {
  return get_guard_of_copy(context, directory, choose_copy(context, directory, partition));
}

}  // namespace

void refresh_path_guards(Context& context, const PathDirectories& directories,
                         PartitionIndex partition) {
  for (const PathDirectory& directory : directories) {
    context.txn.refresh(get_own_path_guard(context, directory.number, partition));
  }
}

void refresh_all_path_guards(Context& context, const Inode& directory) {
  for (uint32_t index = 0; index < kPathGuardCount; ++index) {
    context.txn.refresh(get_path_guard(context.layout, directory.entry.hash, index));
  }
}

Result<void> require_unchanged_path(Context& context, const PathDirectories& directories,
                                    PartitionIndex partition) {
  for (const PathDirectory& directory : directories) {
    TRY(context.txn.add_to_write_set(get_own_path_guard(context, directory.number, partition)));
  }
  return {};
}

bool can_assume_unchanged_path(const Context& context, const PathDirectories& directories,
                               PartitionIndex partition) {
  return context.txn.can_assume() &&
         std::ranges::all_of(directories, [&](const PathDirectory& directory) {
           return directory.partition == choose_copy(context, directory.number, partition);
         });
}

Result<void> assume_unchanged_path(Context& context, const PathDirectories& directories) {
  for (const PathDirectory& directory : directories) {
    // Only the operations of one partition have an order. With the guard of another copy, the
    // directory could be compared before its rename, and the guard be retagged afterwards.
    const PoolOffset guard = get_guard_of_copy(context, directory.number, directory.partition);
    if (!context.txn.is_in_read_set(guard)) {
      const auto hint = find_recent_word(context.worker.connection, guard);
      context.txn.assume_value(guard, hint ? hint->value : 0);
      context.txn.refresh(guard);
    }
    TRY(context.txn.add_to_write_set(guard));
  }
  return {};
}

Result<void> invalidate_path_guards(Context& context, const Inode& directory) {
  refresh_all_path_guards(context, directory);
  for (uint32_t index = 0; index < kPathGuardCount; ++index) {
    TRY(context.txn.add_to_write_set(get_path_guard(context.layout, directory.entry.hash, index)));
  }
  return {};
}

}  // namespace poolfs

#include "fs/directory/path_guards.h"

#include "fs/inode/directory_copies.h"

namespace poolfs {
namespace {

PoolOffset get_path_guard(const Layout& layout, const KeyHash& directory_hash, uint32_t index) {
  return layout.get_bucket(directory_hash.get_neighbor(layout, index % kPathGuardCount));
}

PoolOffset get_own_path_guard(const Context& context, InodeNumber directory,
                              PartitionIndex partition) {
  const EntryKey key{RecordKind::kInode, directory, {}, choose_copy(context, directory, partition)};
  return get_path_guard(context.layout, KeyHash::compute(context.layout, key),
                        static_cast<uint32_t>(context.txn.get_worker().value_or(kNoWorker)));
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

Result<void> invalidate_path_guards(Context& context, const Inode& directory) {
  refresh_all_path_guards(context, directory);
  for (uint32_t index = 0; index < kPathGuardCount; ++index) {
    TRY(context.txn.add_to_write_set(get_path_guard(context.layout, directory.entry.hash, index)));
  }
  return {};
}

}  // namespace poolfs

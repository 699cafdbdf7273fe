#include "fs/directory/path_guards.h"

namespace poolfs {
namespace {

// A prime, so that the first workers of different hosts get different guards. All hosts of a pool
// must agree on it.
constexpr uint32_t kPathGuardCount = 61;

PoolOffset get_path_guard(const Layout& layout, InodeNumber directory, uint32_t index) {
  const auto hash = KeyHash::compute(layout, {RecordKind::kInode, directory});
  return layout.get_bucket(hash.get_neighbor(layout, index % kPathGuardCount));
}

PoolOffset get_own_path_guard(const Context& context, InodeNumber directory) {
  return get_path_guard(context.layout, directory,
                        static_cast<uint32_t>(context.txn.get_worker().value_or(kNoWorker)));
}

}  // namespace

void refresh_path_guards(Context& context, const PathDirectories& directories) {
  for (const PathDirectory& directory : directories) {
    context.txn.refresh(get_own_path_guard(context, directory.number));
  }
}

Result<void> require_unchanged_path(Context& context, const PathDirectories& directories) {
  for (const PathDirectory& directory : directories) {
    TRY(context.txn.add_to_write_set(get_own_path_guard(context, directory.number)));
  }
  return {};
}

Result<void> invalidate_path_guards(Context& context, InodeNumber directory) {
  for (uint32_t index = 0; index < kPathGuardCount; ++index) {
    context.txn.refresh(get_path_guard(context.layout, directory, index));
  }
  for (uint32_t index = 0; index < kPathGuardCount; ++index) {
    TRY(context.txn.add_to_write_set(get_path_guard(context.layout, directory, index)));
  }
  return {};
}

}  // namespace poolfs

#include "fs/lifecycle/directory_overflow.h"

#include "fs/directory/distribution.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/listing/directory_lister.h"
#include "host/pool_level.h"

namespace poolfs {
namespace {

constexpr uint32_t kOverflowLevel = 1;

}  // namespace

Result<void> overflow_directory(Volume& volume, const std::stop_token& stop_token,
                                InodeNumber directory) {
  const Caller superuser{.stop_token = stop_token};
  const auto find_candidate = [&](Context& context) -> Result<std::optional<InodeRecord>> {
    const Inode inode = TRY(load_directory(context, directory));
    if (!can_distribute(inode) ||
        TRY(load_active_level(context.worker.connection)) < kOverflowLevel ||
        !TRY(can_overflow(context, inode))) {
      return std::nullopt;
    }
    return inode.record;
  };
  const auto record = TRY(volume.run(superuser, Access::kCoordinate, find_candidate));
  if (!record) return {};
  const std::string name = TRY(find_directory_name(volume, stop_token, *record));
  return volume.run(superuser, Access::kCoordinate, [&](Context& context) -> Result<void> {
    Inode inode = TRY(load_directory(context, directory));
    if (!TRY(can_overflow(context, inode))) return {};
    // A rename writes the directory's table slot, so the name still holds at the commit (R2).
    const Inode parent = TRY(load_parent(context, inode.record.parent, name));
    if (TRY(find_name(context, parent, name)).inode != directory) return {};
    return distribute_new_names(context, inode, name);
  });
}

}  // namespace poolfs

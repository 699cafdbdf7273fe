#include "fs/ancestors.h"
#include "fs/name_leases.h"
#include "fs/permissions.h"

namespace poolfs {

// Pins one directory per transaction, top down, so that a pinned directory's ancestors are pinned
// at every instant.
Result<void> FileSystem::pin_directory(const Caller& caller, InodeNumber directory) {
  const auto pin_topmost = [&](Context& context) -> Result<bool> {
    std::optional<Inode> topmost;
    for (const InodeNumber number :
         TRY(load_ancestors(context, TRY(load_directory(context, directory))))) {
      const Inode ancestor = TRY(load_inode(context, number));
      if (ancestor.record.has_flag(kPinned)) break;
      if (!is_owner_or_superuser(caller, ancestor)) return make_error(EPERM);
      topmost = ancestor;
    }
    if (!topmost) return false;
    TRY(context.txn.list(context.layout.get_directory_move_word()));
    TRY(context.txn.list(context.layout.get_lease_word()));
    topmost->record.set_flag(kPinned);
    TRY(store_inode(context, *topmost));
    return true;
  };
  while (TRY(volume_->run(caller, Access::kWrite, pin_topmost))) {
  }
  return {};
}

// Unpins bottom up. Pinning lists the lease word, so its stamp shows whether a child was
// pinned after the listing that found none.
Result<void> FileSystem::unpin_directory(const Caller& caller, InodeNumber directory) {
  const PoolOffset lease_word = volume_->get_layout().get_lease_word();
  // Returns the lease word's stamp while the directory stays pinned.
  const auto unpin = [&](Context& context,
                         std::optional<Stamp> listed_stamp) -> Result<std::optional<Stamp>> {
    Inode inode = TRY(load_directory(context, directory));
    if (inode.is_sealed || inode.is_pinned_by_image) return make_error(EBUSY);
    if (!inode.record.has_flag(kPinned)) return std::nullopt;
    if (!is_owner_or_superuser(caller, inode)) return make_error(EPERM);
    const Stamp stamp = get_stamp(TRY(context.txn.load_original(lease_word)));
    if (stamp != listed_stamp) return stamp;
    TRY(replace_pin_by_leases(context, inode));
    TRY(store_inode(context, inode));
    return std::nullopt;
  };
  for (std::optional<Stamp> stamp;;) {
    stamp = TRY(volume_->run(caller, Access::kWrite,
                             [&](Context& context) { return unpin(context, stamp); }));
    if (!stamp) return {};
    if (TRY(get_attributes(caller, directory)).link_count == 2) continue;
    const Listing listing = TRY(list_directory(caller, directory));
    for (const DirectoryEntry& entry : listing.entries) {
      if (!S_ISDIR(entry.type)) continue;
      Result<void> result = unpin_directory(caller, entry.inode);
      if (!result && result.error().code != ESTALE) return result;
    }
  }
}

}  // namespace poolfs

#include "fs/directory/ancestors.h"
#include "fs/inode/permissions.h"
#include "poolfs/admin.h"

namespace poolfs {
namespace {

Result<void> require_no_other_host(Context& context) {
  const std::vector<HostWords> hosts = TRY(load_host_table(context.worker.connection));
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostState state = hosts[index].get_record().state;
    if (state != HostState::kFree && state != HostState::kDead &&
        HostIndex{index} != context.host.get_index()) {
      return make_error(EUSERS, "host {} is {}, and may have cached the directory's name", index,
                        get_host_state_name(state));
    }
  }
  return {};
}

}  // namespace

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
    TRY(context.txn.add_to_write_set(context.layout.get_directory_move_word()));
    TRY(context.txn.add_to_write_set(context.layout.get_pin_word()));
    topmost->record.set_flag(kPinned);
    TRY(store_inode(context, *topmost));
    return true;
  };
  while (TRY(volume_->run(caller, Access::kWrite, pin_topmost))) {
  }
  return {};
}

// Unpins the subdirectories first, so that a pinned directory's ancestors stay pinned. A child
// could be pinned again after the listing. But every pin writes the pin word, so `directory` is
// unpinned only if that word's transaction ID is the same as before the listing.
Result<void> FileSystem::unpin_directory(const Caller& caller, InodeNumber directory,
                                         const std::function<Result<void>()>& drop_cached_names) {
  const PoolOffset pin_word = volume_->get_layout().get_pin_word();
  bool was_pinned = false;
  // Unpins `directory` if the pin word still has `listed_transaction_id`. Otherwise returns the
  // word's transaction ID for the next pass. Returns nothing once the directory is not pinned.
  const auto unpin = [&](Context& context, std::optional<TransactionId> listed_transaction_id)
      -> Result<std::optional<TransactionId>> {
    Inode inode = TRY(load_directory(context, directory));
    if (inode.is_sealed || inode.is_pinned_by_image) return make_error(EBUSY);
    was_pinned = inode.record.has_flag(kPinned);
    if (!was_pinned) return std::nullopt;
    if (!is_owner_or_superuser(caller, inode)) return make_error(EPERM);
    const Word word = TRY(context.txn.load_original(pin_word));
    TRY(require_no_other_host(context));
    if (get_transaction_id(word) != listed_transaction_id) return get_transaction_id(word);
    TRY(context.txn.store(pin_word, word.value + 1));
    inode.record.set_flag(kPinned, false);
    TRY(store_inode(context, inode));
    return std::nullopt;
  };
  for (std::optional<TransactionId> transaction_id;;) {
    transaction_id = TRY(volume_->run(
        caller, Access::kWrite, [&](Context& context) { return unpin(context, transaction_id); }));
    if (!transaction_id) {
      if (was_pinned) volume_->get_unpin_counter().count_own_unpin();
      return {};
    }
    if (drop_cached_names) TRY(drop_cached_names());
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

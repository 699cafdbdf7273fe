#include <algorithm>

#include "fs/cache_tree/cache_trees.h"
#include "fs/data/extent_tree.h"
#include "fs/directory/ancestors.h"
#include "fs/directory/move_word.h"
#include "fs/directory/names.h"
#include "fs/directory/path_guards.h"
#include "fs/directory/placement.h"
#include "fs/inode/file_usage.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/lock/mount_marks.h"
#include "fs/mount_support.h"

namespace poolfs {
namespace {

// The source or the target of a rename.
struct RenameOperand {
  Inode& directory;
  Name name;
  std::optional<Inode> inode{};
  bool freezes_new_inode = false;  // The inode that gets this name becomes immutable.

  bool is_directory() const { return inode && inode->is_directory(); }
};

// True if the inode of `side` is the directory of `other`, or one of its ancestors.
Result<bool> is_ancestor(Context& context, const RenameOperand& operand,
                         const RenameOperand& other) {
  if (!operand.is_directory() || operand.name.directory == other.name.directory) return false;
  const auto ancestors = TRY(load_ancestors(context, other.directory));
  return std::ranges::find(ancestors, operand.name.inode) != ancestors.end();
}

Result<void> check_may_move(Context& context, const RenameOperand& operand,
                            const RenameOperand& other) {
  if (!operand.inode) return {};
  if (operand.inode->record.has_flag(kPinned)) return make_error(EBUSY);
  TRY(check_no_mount_mark(context, *operand.inode));
  if (!operand.is_directory() || operand.name.directory == other.name.directory) return {};
  // Moving a directory to another parent changes its "..", which needs write permission.
  TRY(check_permission(context.caller, *operand.inode, W_OK));
  return check_cache_tree_boundary(*operand.inode, operand.directory, other.directory);
}

Result<void> check_rename(Context& context, const RenameOperand& source, const Inode& source_inode,
                          const RenameOperand& target, RenameMode mode) {
  const Caller& caller = context.caller;
  TRY(check_may_remove(caller, source.directory, source_inode));
  TRY(target.inode ? check_may_remove(caller, target.directory, *target.inode)
                   : check_may_create(caller, target.directory));
  const bool replaces = target.inode && mode != RenameMode::kExchange;
  if (replaces && source.is_directory() != target.is_directory()) {
    return make_error(source.is_directory() ? ENOTDIR : EISDIR);
  }
  TRY(check_may_move(context, source, target));
  if (!replaces) return check_may_move(context, target, source);
  if (target.is_directory()) TRY(require_removable_directory(context, *target.inode));
  return check_no_mount_mark(context, *target.inode);
}

// Fails if the source is a directory, and the target is another one that it cannot replace.
Result<void> check_replaced_directory(Context& context, const RenameOperand& source,
                                      const RenameOperand& target) {
  if (!source.name.exists() || !target.name.exists() || source.name.inode == target.name.inode ||
      !TRY(load_named_inode(context, source.name)).is_directory()) {
    return {};
  }
  const Inode replaced = TRY(load_named_inode(context, target.name));
  return replaced.is_directory() ? require_removable_directory(context, replaced) : Result<void>();
}

// Returns true if the record of `inode`, which is no directory, has changed.
Result<bool> update_moved_file(Context& context, Inode& inode, const RenameOperand& origin,
                               const RenameOperand& destination) {
  InodeRecord& record = inode.record;
  const auto old_fields = std::tuple(record.cache_tree, record.flags, record.device);
  if (origin.name.cache_tree != destination.name.cache_tree || record.link_count == 1) {
    count_removed_name(context, inode, origin.name.cache_tree, record.link_count - 1);
    TRY(count_added_name(context, inode, destination.name.cache_tree, record.link_count - 1));
  }
  if (destination.freezes_new_inode) record.set_flag(kImmutable);
  return std::tuple(record.cache_tree, record.flags, record.device) != old_fields;
}

// Updates `inode` for its new name, that of `destination`.
Result<void> move_inode(Context& context, Inode& inode, const RenameOperand& origin,
                        const RenameOperand& destination) {
  const Inode& parent = destination.directory;
  if (inode.is_directory()) {
    // R2: every move of a directory writes the move word. Otherwise "a into b" and "b into a" could
    // both pass is_ancestor() and commit, which would form a cycle.
    TRY(count_directory_move(context.txn));
    // The record is stored even if it is unchanged. A concurrent pin writes the same table slot, so
    // a pinned directory is never renamed.
    inode.record.parent = parent.record.number;
    set_directory_name(inode, destination.name.entry_name);
    TRY(store_inode(context, inode));
  } else if (TRY(update_moved_file(context, inode, origin, destination))) {
    TRY(store_inode(context, inode));
  } else if (inode.is_in_overlay() && inode.get_partition() != destination.name.partition) {
    // A lookup needs no validation of the name if both slots have one transaction ID.
    TRY(add_entry_to_write_set(context.txn, inode.entry));
  }
  TRY(update_change_time(context, inode));
  return store_last_use(context, inode);
}

Result<void> rename_entry(Context& context, RenameOperand& source, RenameOperand& target,
                          RenameMode mode) {
  TRY(prefetch_name_change(context, source.name));
  TRY(prefetch_name_change(context, target.name));
  Inode& source_inode = source.inode.emplace(TRY(load_named_inode(context, source.name)));
  if (target.name.exists() && mode == RenameMode::kNoReplace) return make_error(EEXIST);
  if (target.name.exists() || mode == RenameMode::kExchange) {
    target.inode = TRY(load_named_inode(context, target.name));
  }
  if (TRY(is_ancestor(context, source, target))) return make_error(EINVAL);
  if (TRY(is_ancestor(context, target, source))) {
    return make_error(mode == RenameMode::kExchange ? EINVAL : ENOTEMPTY);
  }
  if (source.name.inode == target.name.inode) return {};
  prefetch_times(context, source_inode);
  prefetch_mount_marks(context, source_inode);
  if (target.inode) prefetch_link_drop(context, target.name, *target.inode);
  TRY(check_rename(context, source, source_inode, target, mode));
  target.freezes_new_inode =
      TRY(should_freeze_file(context, source_inode, target.directory, target.name.entry_name));
  source.freezes_new_inode =
      target.inode && mode == RenameMode::kExchange &&
      TRY(should_freeze_file(context, *target.inode, source.directory, source.name.entry_name));
  context.effects.cache_event = {
      .tree = target.name.cache_tree,
      .kind = target.freezes_new_inode ? CacheEvent::kStore : CacheEvent::kNone,
      .cancels_miss = !target.inode && context.caller.looks_up_new_names,
      .size = source_inode.record.size};

  const DirectoryShard source_shard =
      TRY(enter_shard(context, source.directory, source.name.partition));
  const DirectoryShard target_shard =
      source.name.directory == target.name.directory &&
              source.name.partition == target.name.partition
          ? source_shard
          : TRY(enter_shard(context, target.directory, target.name.partition));
  TRY(move_inode(context, source_inode, source, target));
  if (target.inode && mode == RenameMode::kExchange) {
    // An exchange keeps the replaced file visible, so it changes both bucket versions.
    // OverwriteDetector then orders no publication before it.
    for (const RenameOperand* operand : {&source, &target})
      TRY(invalidate_guard(context.txn, operand->name.entry));
    TRY(move_inode(context, *target.inode, target, source));
    TRY(bind_name(context, target_shard, target.name, source_inode));
    return bind_name(context, source_shard, source.name, *target.inode);
  }
  if (target.inode) {
    TRY(release_cache_tree(context, *target.inode, target.directory));
    TRY(drop_link(context, target.name, *target.inode));
  }
  return move_name(context, source_shard, source.name, target_shard, target.name, source_inode);
}

// Fails the commits that depend on the old path of the directory `side.inode`. A slow host keeps
// losing the path guards to them. It then sets kInvalidating (R6), so that whoever next uses the
// directory or its old parent writes the guards, and adds both to `marked_inodes`. A distributed
// directory always takes that way.
Result<void> invalidate_old_path(Context& context, RenameOperand& operand,
                                 std::vector<InodeNumber>& marked_inodes) {
  constexpr uint32_t kMaxConflictCount = 2;
  if (context.txn.get_conflict_count() <= kMaxConflictCount && !operand.inode->is_distributed()) {
    return invalidate_path_guards(context, *operand.inode);
  }
  for (Inode* directory : {&*operand.inode, &operand.directory}) {
    directory->record.set_flag(kInvalidating);
    TRY(store_inode(context, *directory));
    marked_inodes.push_back(directory->record.number);
  }
  return {};
}

}  // namespace

Result<uint64_t> MountSupport::get_directory_rename_version(FileSystem& file_system,
                                                            const Caller& caller) {
  return file_system.volume_->run_with_connection(
      caller.stop_token, [](ReconnectingConnection& connection) -> Result<uint64_t> {
        const Layout& layout = connection.get_layout();
        const PartitionIndex partition =
            layout.get_home_partition(connection.get_pool_context().host.value_or(HostIndex{}));
        return get_rename_version(layout,
                                  TRY(load_word(connection, get_move_word(layout, partition))));
      });
}

Result<void> MountSupport::probe_partitions(FileSystem& file_system, const Caller& caller) {
  return file_system.volume_->run_with_connection(
      caller.stop_token, [](ReconnectingConnection& connection) {
        const Layout& layout = connection.get_layout();
        std::vector<Word> words(layout.get_partition_count());
        std::vector<PoolOperation> loads;
        for (const PartitionIndex partition : layout.get_partitions()) {
          loads.push_back(PoolOperation::make_load(get_move_word(layout, partition),
                                                   {&words[loads.size()], 1}));
        }
        return connection.execute_reads(loads);
      });
}

Result<void> FileSystem::rename(const Caller& caller, InodeNumber source_parent,
                                std::string_view source_name, InodeNumber target_parent,
                                std::string_view target_name, RenameMode mode,
                                const RenameCondition& condition) {
  if (is_dot_or_dot_dot(source_name) || is_dot_or_dot_dot(target_name)) return make_error(EBUSY);
  std::vector<InodeNumber> marked_inodes;
  TRY(volume_->run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
    marked_inodes.clear();
    prefetch_entry(context.txn, {RecordKind::kName, target_parent, target_name});
    Inode source_directory = TRY(load_parent(context, source_parent, source_name));
    std::optional<Inode> other_directory;
    if (target_parent != source_parent || source_directory.is_distributed())
      other_directory = TRY(load_parent(context, target_parent, target_name));
    Inode& target_directory = other_directory ? *other_directory : source_directory;
    RenameOperand source{source_directory, TRY(find_name(context, source_directory, source_name))};
    RenameOperand target{target_directory, TRY(find_name(context, target_directory, target_name,
                                                         DependentReadScope::kInsertion))};
    if (condition && !condition(source.name.inode, target.name.inode)) {
      if (mode == RenameMode::kReplace) TRY(check_replaced_directory(context, source, target));
      return make_error(ESTALE);
    }
    // The outcome depends on the replaced file, so OverwriteDetector must order no publication
    // before it.
    if (condition && target.name.exists()) TRY(invalidate_guard(context.txn, target.name.entry));
    const bool is_same_inode = source.name.inode == target.name.inode;
    TRY(rename_entry(context, source, target, mode));
    if (is_same_inode) return {};
    if (source.is_directory()) TRY(invalidate_old_path(context, source, marked_inodes));
    if (mode != RenameMode::kExchange || !target.is_directory()) return {};
    TRY(invalidate_old_path(context, target, marked_inodes));
    return {};
  }));
  for (const InodeNumber number : marked_inodes) TRY(complete_invalidation(*volume_, number));
  return {};
}

}  // namespace poolfs

// unlink and rmdir.
#include "fs/cache_tree/cache_trees.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/eviction/eviction_mark.h"
#include "fs/inode/base_file.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/lock/mount_marks.h"
#include "fs/ops/admission_check.h"
#include "fs/ops/lookup.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

struct Child {
  Name name;
  Inode inode;
};

Result<Child> find_removable_child(Context& context, const Inode& directory,
                                   std::string_view entry_name) {
  context.priority = Priority::kEmergency;
  const Name name = TRY(find_name(context, directory, entry_name));
  TRY(prefetch_name_change(context, name));
  const Inode inode = TRY(load_named_inode(context, name));
  TRY(check_may_remove(context.caller, directory, inode));
  prefetch_link_drop(context, name, inode);
  prefetch_mount_marks(context, inode);
  return Child{name, inode};
}

Result<void> unbind_child(Context& context, Inode& directory, Child& child,
                          const PathDirectories& path) {
  const DirectoryShard shard = TRY(enter_shard(context, directory, child.name.partition));
  TRY(release_cache_tree(context, child.inode, directory));
  TRY(drop_link(context, child.name, child.inode));
  TRY(remove_name(context, shard, child.name));
  return require_unchanged_path(context, path, child.name.partition);
}

// `check_inode` decides whether this kind of removal applies. If it returns false, the attempt
// commits without the removal, and another follows. With a `scope`, only a cache entry is removed.
template <typename Check>
Result<void> remove_child(Volume& volume, const Caller& caller, InodeNumber parent,
                          std::string_view entry_name, const EntryScope* scope,
                          const Check& check_inode) {
  const auto try_remove = [&](Context& context) -> Result<bool> {
    prefetch_entry(context.txn, {RecordKind::kName, parent, entry_name});
    Inode directory = TRY(load_parent(context, parent, entry_name));
    Child child = TRY(find_removable_child(context, directory, entry_name));
    PathDirectories path;
    if (scope != nullptr &&
        !TRY(is_entry_in_scope(context, child.inode, directory, entry_name, *scope, path))) {
      return make_error(ErrorKind::kPreconditionFailed);
    }
    refresh_path_guards(context, path, child.name.partition);
    if (!TRY(check_inode(context, child.inode))) return false;
    TRY(unbind_child(context, directory, child, path));
    return true;
  };
  while (!TRY(volume.run(caller, Access::kWrite, try_remove))) {
  }
  return {};
}

Result<void> require_condition(Context& context, const Inode& inode,
                               const UnlinkCondition& condition) {
  refresh_times(context, inode);
  const InodeTimes expected_times = {condition.access_time, condition.modify_time,
                                     condition.change_time};
  Attributes attributes;
  TRY(load_use_attributes(context, inode, attributes));
  if (inode.record.number != condition.inode || TRY(load_times(context, inode)) != expected_times ||
      attributes.last_use_time > condition.max_last_use_time) {
    return make_error(ErrorKind::kPreconditionFailed);
  }
  // Refuse a file that is open on any host: its last-use time may still be pending there. A host
  // stores that time before it clears the hazard slot.
  if (std::ranges::binary_search(
          TRY(load_protected_inodes(context.worker.connection, context.volume.get_hazards(),
                                    PartitionSet::make(inode.get_partition()))),
          inode.record.number)) {
    return make_error(EBUSY);
  }
  // R2: every change of a time writes the change time word, so a use after the comparison above
  // conflicts. A base inode has no such word, but both transactions would copy it up, and conflict
  // there.
  if (!inode.is_in_overlay()) return {};
  return context.txn.add_to_write_set(get_inode_word(context.layout, inode, kChangeTimeWord));
}

// Returns false if it has only marked `inode`. A mark that the attempt has loaded precedes its scan
// of the hazard slots.
Result<bool> prepare_conditional_unlink(Context& context, Inode& inode,
                                        const UnlinkCondition& condition) {
  if (inode.is_directory()) return make_error(EISDIR);
  TRY(require_condition(context, inode, condition));
  if (!inode.record.can_be_evicted() || inode.record.get_eviction_mark() != 0) return true;
  TRY(mark_for_eviction(context, inode));
  return false;
}

Result<bool> check_same_inode(const Inode& inode, InodeNumber expected_number) {
  if (inode.is_directory()) return make_error(EISDIR);
  if (inode.record.number != expected_number) return make_error(ErrorKind::kPreconditionFailed);
  return true;
}

}  // namespace

Result<void> FileSystem::unlink(const Caller& caller, InodeNumber parent, std::string_view name,
                                const std::optional<UnlinkCondition>& condition) {
  if (is_dot_or_dot_dot(name)) return make_error(EISDIR);
  return remove_child(*volume_, caller, parent, name, /*scope=*/nullptr,
                      [&](Context& context, Inode& inode) -> Result<bool> {
                        if (condition)
                          return prepare_conditional_unlink(context, inode, *condition);
                        if (inode.is_directory()) return make_error(EISDIR);
                        return true;
                      });
}

Result<void> TransferSupport::unlink_inode(FileSystem& file_system, const Caller& caller,
                                           InodeNumber parent, std::string_view name,
                                           InodeNumber inode, bool requires_base_state) {
  return remove_child(
      *file_system.volume_, caller, parent, name, /*scope=*/nullptr,
      [&](Context& context, const Inode& found) -> Result<bool> {
        if (requires_base_state && !TRY(poolfs::is_unchanged_base_file(context, found)))
          return make_error(ErrorKind::kPreconditionFailed);
        return check_same_inode(found, inode);
      });
}

Result<bool> TransferSupport::is_unchanged_base_file(FileSystem& file_system, const Caller& caller,
                                                     InodeNumber file) {
  return file_system.volume_->run(caller, Access::kRead, [&](Context& context) -> Result<bool> {
    return poolfs::is_unchanged_base_file(context, TRY(load_inode(context, file)));
  });
}

Result<void> FileSystem::unlink_entry(const Caller& caller, InodeNumber start,
                                      std::string_view path) {
  AdmissionCheck admission(caller);
  const auto run_attempt = [&](Context& context) -> Result<void> {
    PathDirectories directories;
    auto [directory, name] = TRY(find_parent(context, path, start, &directories));
    if (directory.record.cache_tree == 0) return make_error(EXDEV);
    if (name.empty() || is_dot_or_dot_dot(name)) return make_error(EISDIR);
    refresh_path_guards(context, directories, get_name_partition(context.layout, directory, name));
    Child child = TRY(find_removable_child(context, directory, name));
    if (!S_ISREG(child.inode.record.mode))
      return make_error(child.inode.is_directory() ? EISDIR : ENXIO);
    TRY(unbind_child(context, directory, child, directories));
    return admission.check_attempt(directories);
  };
  return admission.repeat_operation(
      [&] { return volume_->run(caller, Access::kWrite, run_attempt); });
}

Result<void> FileSystem::unlink_cache_entry(const Caller& caller, InodeNumber parent,
                                            std::string_view name, const UnlinkCondition& condition,
                                            const EntryScope& scope, bool ignores_use) {
  return remove_child(*volume_, caller, parent, name, &scope,
                      [&](Context& context, Inode& inode) -> Result<bool> {
                        if (inode.is_directory()) {
                          if (!ignores_use || inode.record.number != condition.inode)
                            return make_error(ErrorKind::kPreconditionFailed);
                          TRY(require_removable_directory(context, inode));
                          TRY(check_no_mount_mark(context, inode, MarkOwner::kAnyHost));
                          return true;
                        }
                        return ignores_use ? check_same_inode(inode, condition.inode)
                                           : prepare_conditional_unlink(context, inode, condition);
                      });
}

Result<void> FileSystem::remove_directory(const Caller& caller, InodeNumber parent,
                                          std::string_view name,
                                          std::optional<InodeNumber> expected_inode) {
  if (name == "..") return make_error(ENOTEMPTY);
  return remove_child(*volume_, caller, parent, name, /*scope=*/nullptr,
                      [&](Context& context, const Inode& inode) -> Result<bool> {
                        if (!inode.is_directory()) return make_error(ENOTDIR);
                        TRY(require_removable_directory(context, inode));
                        if (expected_inode && inode.record.number != *expected_inode)
                          return make_error(ESTALE);
                        TRY(check_no_mount_mark(context, inode));
                        return true;
                      });
}

}  // namespace poolfs

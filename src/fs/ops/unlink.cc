// unlink and rmdir.
#include "fs/cache_tree/cache_trees.h"
#include "fs/directory/names.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"

namespace poolfs {
namespace {

// `check_inode` decides whether this kind of removal applies.
template <typename Check>
Result<void> remove_child(Volume& volume, const Caller& caller, InodeNumber parent,
                          std::string_view entry_name, const Check& check_inode) {
  return volume.run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
    context.priority = Priority::kEmergency;
    prefetch_entry(context.txn, {RecordKind::kName, parent, entry_name});
    Inode directory = TRY(load_directory(context, parent));
    Name name = TRY(find_name(context, directory, entry_name));
    TRY(prefetch_name_change(context, name));
    Inode inode = TRY(load_named_inode(context, name));
    TRY(check_may_remove(caller, directory, inode));
    prefetch_link_drop(context, name, inode);
    TRY(check_inode(context, inode));
    const DirectoryShard shard = TRY(enter_shard(context, directory));
    TRY(release_cache_tree(context, inode, directory));
    TRY(drop_link(context, inode));
    return remove_name(context, shard, name);
  });
}

Result<void> require_condition(Context& context, const Inode& inode,
                               const UnlinkCondition& condition) {
  refresh_times(context, inode);
  const InodeTimes expected_times = {condition.access_time, condition.modify_time,
                                     condition.change_time};
  const bool is_same_file = condition.inode != kNoInode
                                ? inode.record.number == condition.inode
                                : inode.record.get_serial_number() == condition.serial_number;
  Attributes attributes;
  TRY(load_use_attributes(context, inode, attributes));
  if (!is_same_file || TRY(load_times(context, inode)) != expected_times ||
      attributes.last_use_time > condition.max_last_use_time) {
    return make_error(ECANCELED);
  }
  // Refuse a file that is open on any host: its last-use time may still be pending there. A host
  // stores that time before it clears the hazard slot.
  if (std::ranges::binary_search(
          TRY(load_protected_inodes(context.worker.connection, context.volume.get_hazards())),
          inode.record.number)) {
    return make_error(EBUSY);
  }
  // R2: every change of a time writes the change time word, so a use after the comparison above
  // conflicts. A base inode has no such word, but both transactions would copy it up, and conflict
  // there.
  if (!inode.is_in_overlay()) return {};
  return context.txn.add_to_write_set(get_inode_word(context.layout, inode, kChangeTimeWord));
}

}  // namespace

Result<void> FileSystem::unlink(const Caller& caller, InodeNumber parent, std::string_view name,
                                const std::optional<UnlinkCondition>& condition) {
  if (is_dot_or_dot_dot(name)) return make_error(EISDIR);
  return remove_child(
      *volume_, caller, parent, name, [&](Context& context, const Inode& inode) -> Result<void> {
        if (inode.is_directory()) return make_error(EISDIR);
        return condition ? require_condition(context, inode, *condition) : Result<void>();
      });
}

Result<void> FileSystem::unlink_inode(const Caller& caller, InodeNumber parent,
                                      std::string_view name, InodeNumber inode) {
  return remove_child(
      *volume_, caller, parent, name, [inode](Context&, const Inode& found) -> Result<void> {
        if (found.is_directory()) return make_error(EISDIR);
        return found.record.number == inode ? Result<void>() : make_error(ECANCELED);
      });
}

Result<void> FileSystem::remove_directory(const Caller& caller, InodeNumber parent,
                                          std::string_view name) {
  if (name == "..") return make_error(ENOTEMPTY);
  return remove_child(*volume_, caller, parent, name,
                      [](Context& context, const Inode& inode) -> Result<void> {
                        if (!inode.is_directory()) return make_error(ENOTDIR);
                        return require_removable_directory(context, inode);
                      });
}

}  // namespace poolfs

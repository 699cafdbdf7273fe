// mkdir, mknod, symlink and link.
#include "fs/ops/create.h"

#include "fs/cache_tree/cache_trees.h"
#include "fs/data/file_data.h"
#include "fs/directory/creation_claim.h"
#include "fs/directory/distribution.h"
#include "fs/directory/placement.h"
#include "fs/inode/file_usage.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"

namespace poolfs {
namespace {

Result<Name> find_absent_name(Context& context, const Inode& directory,
                              std::string_view entry_name) {
  if (is_dot_or_dot_dot(entry_name)) return make_error(EEXIST);
  auto name = find_name(context, directory, entry_name);
  if (name && name->exists()) return make_error(EEXIST);
  return name;
}

// A directory of a cache tree that a group shares acts as if it had a default ACL for that group,
// so that one user's umask cannot deny the others access to a new subdirectory.
uint32_t get_effective_umask(const Caller& caller, const Inode& directory) {
  constexpr uint32_t kSharedBits = S_ISGID | S_IRWXG;
  const bool is_shared = directory.record.cache_tree != 0 &&
                         (directory.record.mode & (kSharedBits | S_ISVTX)) == kSharedBits;
  return caller.umask & (is_shared ? S_IRWXU | S_IRWXO : ACCESSPERMS);
}

Result<bool> should_distribute_new_directory(Context& context, const Inode& parent,
                                             const Name& name, CreationClaim& claim) {
  const auto acquire_claim = [&] { return claim.acquire_name(context, name); };
  if (!context.layout.places_inodes_at_random())
    return should_distribute_child(context, parent, name.entry_name, /*exists=*/false,
                                   acquire_claim);
  if (context.worker.connection.generate_random() % 2 != 0) return false;
  return acquire_claim().map([] { return true; });
}

// `initialize` completes the new inode.
template <typename Initializer>
Result<Attributes> create_child(Volume& volume, const Caller& caller, InodeNumber parent,
                                std::string_view entry_name, uint32_t mode,
                                const Initializer& initialize) {
  // The decision loads a word of every partition, so the attempts after refills reuse it.
  std::optional<bool> should_distribute;
  CreationClaim claim;
  auto result = volume.run(caller, Access::kWrite, [&](Context& context) -> Result<Attributes> {
    prefetch_creation(context, parent, entry_name);
    Inode directory = TRY(load_parent(context, parent, entry_name));
    Name name = TRY(find_absent_name(context, directory, entry_name));
    Inode inode = TRY(make_child_inode(context, directory, entry_name, mode));
    TRY(initialize(context, inode));
    if (!should_distribute.has_value())
      should_distribute =
          S_ISDIR(mode) && TRY(should_distribute_new_directory(context, directory, name, claim));
    return insert_child(context, directory, name, inode, *should_distribute);
  });
  claim.release_name(volume, caller.stop_token);
  return result;
}

}  // namespace

void prefetch_creation(Context& context, InodeNumber parent, std::string_view entry_name) {
  prefetch_entry(context.txn, {RecordKind::kName, parent, entry_name});
  // A write to the new file probably follows, so prefetch the block that it will allocate.
  if (!context.txn.get_worker() || context.layout.is_partitioned()) return;
  if (const auto block = context.get_allocator(PartitionIndex{0}).get_next_unit(Heap::kData))
    context.txn.prefetch_memory({context.layout.get_unit(Heap::kData, *block), kBlockSize});
}

std::pair<uint32_t, uint32_t> compute_child_mode_and_group(const Caller& caller,
                                                           const Inode& directory, uint32_t mode) {
  const bool inherits_group = (directory.record.mode & S_ISGID) != 0;
  const uint32_t gid = inherits_group ? directory.record.gid : caller.gid;
  if (S_ISDIR(mode)) {
    mode = (mode & ~(S_ISUID | S_ISGID)) | (inherits_group ? S_ISGID : 0);
  } else if ((mode & S_ISGID) != 0 && (mode & S_IXGRP) != 0 &&
             !is_in_group_or_capable(caller, directory, gid)) {
    mode &= ~S_ISGID;
  }
  if (!S_ISLNK(mode)) mode &= ~get_effective_umask(caller, directory);
  return {mode, gid};
}

Result<Inode> make_child_inode(Context& context, const Inode& directory,
                               std::string_view entry_name, uint32_t mode) {
  TRY(check_may_create(context.caller, directory));
  const auto [child_mode, gid] = compute_child_mode_and_group(context.caller, directory, mode);
  PartitionIndex partition = directory.get_partition();
  if (directory.is_distributed()) {
    if (!entry_name.empty()) partition = get_name_partition(context.layout, directory, entry_name);
  } else if (S_ISDIR(mode)) {
    partition = TRY(choose_subdirectory_partition(context, directory, entry_name));
  }
  Inode inode = TRY(create_inode(context, partition, child_mode, gid));
  inode.record.cache_tree = directory.record.cache_tree;
  context.space_consumer = {directory.record.cache_tree};
  if (inode.is_directory()) {
    inode.record.parent = directory.record.number;
    inode.record.set_label({.is_independent = directory.record.get_label().is_independent});
  }
  return inode;
}

Result<Attributes> insert_child(Context& context, Inode& directory, Name& name, Inode& inode,
                                bool should_distribute) {
  TRY(store_inode(context, inode));
  if (should_distribute) TRY(distribute_directory(context, inode, name.entry_name));
  TRY(bind_name(context, TRY(enter_shard(context, directory, name.partition)), name, inode));
  context.effects.cache_event = {name.cache_tree, CacheEvent::kNone,
                                 context.caller.looks_up_new_names};
  prefetch_next_inode(context, inode.get_partition());
  Attributes attributes = get_partial_attributes(inode);
  attributes.access_time = attributes.modify_time = attributes.change_time =
      inode.initial_times[kChangeTimeWord];
  if (!inode.is_directory()) attributes.last_use_time = attributes.change_time;
  return attributes;
}

Result<Attributes> FileSystem::make_directory(const Caller& caller, InodeNumber parent,
                                              std::string_view name, uint32_t mode) {
  return create_child(*volume_, caller, parent, name, S_IFDIR | (mode & ALLPERMS),
                      [name](Context&, Inode& inode) {
                        set_directory_name(inode, name);
                        return Result<void>();
                      });
}

Result<Attributes> FileSystem::make_node(const Caller& caller, InodeNumber parent,
                                         std::string_view name, uint32_t mode, uint64_t device) {
  mode = (mode & (S_IFMT | ALLPERMS)) | ((mode & S_IFMT) == 0 ? S_IFREG : 0);
  const bool is_device = S_ISCHR(mode) || S_ISBLK(mode);
  if (S_ISDIR(mode)) return make_error(EPERM);
  if (!is_device && !S_ISREG(mode) && !S_ISFIFO(mode) && !S_ISSOCK(mode)) return make_error(EINVAL);
  return create_child(*volume_, caller, parent, name, mode,
                      [&](Context&, Inode& inode) -> Result<void> {
                        if (is_device && !is_superuser(caller)) return make_error(EPERM);
                        inode.record.device = is_device ? device : 0;
                        return {};
                      });
}

Result<Attributes> FileSystem::make_symlink(const Caller& caller, InodeNumber parent,
                                            std::string_view name, std::string_view target) {
  if (target.empty()) return make_error(ENOENT);
  if (target.size() > kMaxSymlinkLength) return make_error(ENAMETOOLONG);
  if (target.find('\0') != std::string_view::npos) return make_error(EINVAL);
  return create_child(*volume_, caller, parent, name, S_IFLNK | ACCESSPERMS,
                      [&](Context& context, Inode& inode) {
                        return write_data(context, inode, 0, std::as_bytes(std::span(target)));
                      });
}

Result<Attributes> FileSystem::link(const Caller& caller, InodeNumber inode_number,
                                    InodeNumber parent, std::string_view entry_name) {
  return volume_->run(caller, Access::kWrite, [&](Context& context) -> Result<Attributes> {
    Inode inode = TRY(load_inode(context, inode_number));
    Inode directory = TRY(load_parent(context, parent, entry_name));
    Name name = TRY(find_absent_name(context, directory, entry_name));
    if (!inode.is_sealed) TRY(check_may_link(caller, inode));
    TRY(check_may_create(caller, directory));
    if (inode.is_directory()) return make_error(EPERM);
    // EXDEV makes tools fall back to a copy, as they do for any other read-only file system.
    if (inode.is_sealed) return make_error(EXDEV);
    if (inode.record.is_orphan() && !inode.record.is_unnamed()) return make_error(ENOENT);
    if (inode.record.link_count >= kMaxLinkCount) return make_error(EMLINK);
    refresh_times(context, inode);
    if (inode.record.is_unnamed()) {
      inode.record.set_flag(kUnnamed, false);
      TRY(store_last_use(context, inode));
    }
    ++inode.record.link_count;
    TRY(count_added_name(context, inode, name.cache_tree, inode.record.link_count - 1));
    TRY(store_inode(context, inode));
    TRY(update_change_time(context, inode));
    TRY(bind_name(context, TRY(enter_shard(context, directory, name.partition)), name, inode));
    context.effects.cache_event = {name.cache_tree, CacheEvent::kNone,
                                   context.caller.looks_up_new_names};
    return load_attributes(context, inode);
  });
}

}  // namespace poolfs

#include "poolfs/restorer.h"

#include "fs/cache_tree/cache_trees.h"
#include "fs/data/extent_tree.h"
#include "fs/data/file_data.h"
#include "fs/directory/placement.h"
#include "fs/eviction/budget.h"
#include "fs/eviction/evictor.h"
#include "fs/eviction/tree_usage.h"
#include "fs/inode/attribute_record.h"
#include "fs/inode/file_usage.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/lifecycle/joined_volume.h"
#include "fs/ops/create.h"
#include "fs/ops/publish.h"
#include "fs/usage/tree_records.h"

namespace poolfs {
namespace {

void restore_record(InodeRecord& record, const Attributes& attributes) {
  record.mode = (record.mode & S_IFMT) | (attributes.mode & ALLPERMS);
  record.uid = attributes.uid;
  record.gid = attributes.gid;
  record.origin = attributes.origin;
}

Result<void> restore_times(Context& context, Inode& inode, const Attributes& attributes) {
  TRY(store_time(context, inode, kAccessTimeWord, attributes.access_time));
  TRY(store_time(context, inode, kModifyTimeWord, attributes.modify_time));
  return store_time(context, inode, kLastUseWord, attributes.last_use_time);
}

// A file can be older than its tree's budget, and so exceed the limit for one file. Once it is
// counted, store_inode() sees no growth.
Result<void> ignore_size_limit(const Result<void>& count_result) {
  return !count_result && count_result.error().code == EFBIG ? Result<void>() : count_result;
}

Result<InodeNumber> bind_restored_file(Context& context, Inode& directory, std::string_view name,
                                       Inode& inode, const Attributes& attributes) {
  Target target = TRY(find_target(context, directory, name, {}));
  restore_record(inode.record, attributes);
  inode.record.parent = attributes.publish_directory;
  assign_cache_tree(inode, directory, attributes.is_immutable);
  TRY(ignore_size_limit(count_usage_change(context, inode)));
  TRY(bind_target(context, directory, target, inode));
  TRY(restore_times(context, inode, attributes));
  return inode.record.number;
}

// Returns the index of a new tree whose root is `root`, or 0 if the next index is in use.
Result<uint16_t> try_create_tree(Context& context, InodeNumber root) {
  const PoolOffset cursor = context.layout.get_cache_tree_word();
  const uint64_t tried_count = TRY(context.txn.load(cursor));
  const auto tree = static_cast<uint16_t>(tried_count % kMaxCacheTreeCount + 1);
  TRY(context.txn.store(cursor, tried_count + 1));
  if (TRY(load_tree_record(context.txn, tree))) return 0;
  CacheTree new_tree{{.index = tree, .has_verified_files = 1, .root = root}, {}};
  postpone_recount(new_tree.state);
  TRY(store_tree_record(context, new_tree.record));
  TRY(store_tree_state(context, new_tree));
  return tree;
}

// Updates the record of `directory`, whose parent is in `parent_tree`. Returns false if the attempt
// must commit and be repeated, with the next tree index.
Result<bool> try_assign_tree(Context& context, Inode& directory, uint16_t parent_tree,
                             bool is_tree_root, bool is_independent) {
  InodeRecord& record = directory.record;
  if (record.cache_tree == 0) {
    record.cache_tree = is_tree_root ? TRY(try_create_tree(context, record.number)) : parent_tree;
    if (is_tree_root && record.cache_tree == 0) return false;
  } else if (is_tree_root && record.cache_tree == parent_tree) {
    return make_error(ENOTSUP,
                      "it is the root of a cache tree in the stream, but part of an enclosing tree "
                      "in this pool");
  }
  DirectoryLabel label = record.get_label();
  if (is_independent && record.cache_tree != 0) label.is_independent = 1;
  record.set_label(label);
  return true;
}

// Returns kNoInode if try_assign_tree() returns false.
Result<InodeNumber> try_restore_directory(Context& context, InodeNumber parent_number,
                                          std::string_view entry_name, bool is_tree_root,
                                          bool is_independent) {
  Inode parent = TRY(load_directory(context, parent_number));
  std::optional<Name> name;
  if (parent_number != kRootInode || entry_name != ".")
    name = TRY(find_name(context, parent, entry_name));
  const bool is_new = name && !name->exists();
  Inode directory = parent;
  if (is_new) {
    directory = TRY(make_child_inode(context, parent, entry_name, S_IFDIR | S_IRWXU));
    directory.record.cache_tree = 0;
    directory.record.set_label({});
  } else if (name) {
    directory = TRY(load_named_inode(context, *name));
    if (!directory.is_directory()) return make_error(ENOTDIR);
  }
  InodeRecord& record = directory.record;
  if (directory.is_sealed) return record.number;
  const auto old_state = std::pair(record.cache_tree, record.is_independent());
  const uint16_t parent_tree = name ? parent.record.cache_tree : 0;
  if (!TRY(try_assign_tree(context, directory, parent_tree, is_tree_root, is_independent)))
    return kNoInode;
  if (name) set_directory_name(directory, entry_name);
  if (is_new) {
    const bool is_hot = TRY(should_distribute_child(context, parent, entry_name, /*exists=*/false));
    return TRY(insert_child(context, parent, *name, directory, is_hot)).inode;
  }
  if (std::pair(record.cache_tree, record.is_independent()) != old_state) {
    record.set_flag(kInvalidating);
    TRY(store_inode(context, directory));
  }
  return record.number;
}

}  // namespace

Result<std::unique_ptr<Restorer>> Restorer::join(std::shared_ptr<Pool> pool) {
  auto pool_context = TRY(attach_pool(std::move(pool), get_system_environment()));
  auto joined = TRY(JoinedVolume::join(std::move(pool_context), {}));
  return std::unique_ptr<Restorer>(new Restorer(std::move(joined)));
}

Restorer::Restorer(std::unique_ptr<JoinedVolume> joined) : joined_(std::move(joined)) {}
Restorer::~Restorer() = default;

Result<InodeNumber> Restorer::create_file(InodeNumber parent, std::string_view name,
                                          const Attributes& attributes,
                                          std::span<const std::byte> content) {
  if (content.size() > kMaxWholeFileSize) return make_error(EFBIG);
  joined_->volume.get_evictor().wait_while_throttled({});
  return joined_->volume.run({}, Access::kWrite, [&](Context& context) -> Result<InodeNumber> {
    prefetch_creation(context, parent, name);
    Inode directory = TRY(load_parent(context, parent, name));
    Inode inode = TRY(make_child_inode(context, directory, name, S_IFREG));
    inode.record.cache_tree = 0;  // See remove_size_limit().
    if (!content.empty()) TRY(write_data(context, inode, 0, content, DataLifetime::kOperation));
    prefetch_new_inode(context, inode);
    return bind_restored_file(context, directory, name, inode, attributes);
  });
}

Result<InodeNumber> Restorer::publish_file(InodeNumber file, InodeNumber parent,
                                           std::string_view name, const Attributes& attributes) {
  return joined_->volume.run({}, Access::kWrite, [&](Context& context) -> Result<InodeNumber> {
    Inode directory = TRY(load_parent(context, parent, name));
    Inode inode = TRY(load_inode(context, file));
    // An unnamed file is an orphan. If the host that had `file` open has expired, a reclaimer has
    // ignored its hazard slot and may have begun to free the file (R9).
    if (inode.record.has_flag(kDeleting) || inode.record.has_flag(kDeleted)) {
      return make_error(ESTALE);
    }
    TRY(add_first_link(context, inode));
    return bind_restored_file(context, directory, name, inode, attributes);
  });
}

Result<void> Restorer::remove_size_limit(InodeNumber file) {
  return joined_->volume.run({}, Access::kWrite, [&](Context& context) -> Result<void> {
    Inode inode = TRY(load_inode(context, file));
    if (!inode.record.is_unnamed()) return make_error(EINVAL, "the file has had a name");
    inode.record.cache_tree = 0;  // publish_file() assigns it again.
    return store_inode(context, inode);
  });
}

Result<InodeNumber> Restorer::create_node(InodeNumber parent, std::string_view name,
                                          const Attributes& attributes,
                                          std::string_view symlink_target,
                                          const ExtendedAttributes& extended_attributes) {
  const uint32_t type = attributes.mode & S_IFMT;
  const bool is_device = S_ISCHR(type) || S_ISBLK(type);
  if ((!is_device && !S_ISLNK(type) && !S_ISFIFO(type)) ||
      S_ISLNK(type) == symlink_target.empty() || symlink_target.size() > kMaxSymlinkLength ||
      symlink_target.find('\0') != std::string_view::npos) {
    return make_error(EINVAL, "cannot create a node of type {:o} with a target of {} bytes", type,
                      symlink_target.size());
  }
  for (const auto& [key, value] : extended_attributes) {
    if (key.size() > kMaxNameLength || value.size() > kMaxExtendedAttributesSize ||
        get_attribute_namespace(key) == AttributeNamespace::kUnsupported) {
      return make_error(EINVAL, "the extended attribute {:?} is invalid", key);
    }
  }
  return joined_->volume.run({}, Access::kWrite, [&](Context& context) -> Result<InodeNumber> {
    prefetch_creation(context, parent, name);
    Inode directory = TRY(load_parent(context, parent, name));
    Inode inode = TRY(make_child_inode(context, directory, name, type));
    if (is_device) inode.record.device = attributes.device;
    if (S_ISLNK(type)) TRY(write_data(context, inode, 0, std::as_bytes(std::span(symlink_target))));
    if (!extended_attributes.empty())
      TRY(store_extended_attributes(context, inode, extended_attributes));
    Attributes node_attributes = attributes;
    node_attributes.is_immutable = false;
    node_attributes.publish_directory = kNoInode;
    return bind_restored_file(context, directory, name, inode, node_attributes);
  });
}

Result<void> Restorer::link_file(InodeNumber file, InodeNumber parent, std::string_view name) {
  return joined_->volume.run({}, Access::kWrite, [&](Context& context) -> Result<void> {
    Inode inode = TRY(load_inode(context, file));
    Inode directory = TRY(load_parent(context, parent, name));
    if (TRY(find_name(context, directory, name)).inode == file) return {};
    if (inode.is_directory()) return make_error(EPERM);
    if (inode.is_sealed) return make_error(EXDEV);
    if (inode.record.is_orphan()) return make_error(ESTALE);
    if (inode.record.link_count >= kMaxLinkCount) return make_error(EMLINK);
    Target target = TRY(find_target(context, directory, name, {}));
    ++inode.record.link_count;
    TRY(ignore_size_limit(
        count_added_name(context, inode, target.name.cache_tree, inode.record.link_count - 1)));
    TRY(ignore_size_limit(count_usage_change(context, inode)));
    TRY(store_inode(context, inode));
    TRY(update_change_time(context, inode));
    const DirectoryShard shard = TRY(enter_shard(context, directory, target.name.partition));
    if (target.replaced) TRY(drop_link(context, target.name, *target.replaced));
    return bind_name(context, shard, target.name, inode);
  });
}

Result<bool> Restorer::is_cache_entry(InodeNumber parent, std::string_view name,
                                      const Attributes& attributes) {
  return joined_->volume.run({}, Access::kRead, [&](Context& context) -> Result<bool> {
    const Inode directory = TRY(load_parent(context, parent, name));
    Inode file;
    file.record.mode = static_cast<uint16_t>(attributes.mode);
    file.record.parent = attributes.publish_directory;
    return directory.record.cache_tree != 0 &&
           TRY(load_cache_entry_kind(context, file, directory, name)) != CacheEntryKind::kNone;
  });
}

Result<InodeNumber> Restorer::restore_directory(InodeNumber parent, std::string_view name,
                                                bool is_tree_root, bool is_independent) {
  for (uint32_t count = 0; count < kMaxCacheTreeCount; ++count) {
    const InodeNumber directory =
        TRY(joined_->volume.run({}, Access::kWrite, [&](Context& context) {
          return try_restore_directory(context, parent, name, is_tree_root, is_independent);
        }));
    if (directory != kNoInode) return directory;
  }
  return make_error(ENOSPC, "the pool already has {} cache trees", kMaxCacheTreeCount);
}

Result<void> Restorer::set_tree_options(InodeNumber directory, const CacheTreeOptions& options) {
  if (options.max_size.value_or(0) != 0) TRY(check_budget(*options.max_size));
  return update_tree_records(joined_->volume, {}, directory, options);
}

Result<bool> Restorer::evict_entries(InodeNumber directory) {
  constexpr size_t kEntriesPerStep = 32;
  Volume& volume = joined_->volume;
  const uint16_t tree =
      TRY(volume.run({}, Access::kRead, [&](Context& context) -> Result<uint16_t> {
        return TRY(load_directory(context, directory)).record.cache_tree;
      }));
  return volume.run_with_worker(WorkerKind::kWriter, {}, [&](const WorkerLease& writer) {
    return volume.get_evictor().evict_for_operation(
        {}, writer, {tree}, EvictionScope::kOwnTree,
        {.lacks_blocks = true, .partitions = volume.get_layout().get_partitions()},
        kEntriesPerStep);
  });
}

Result<void> Restorer::set_node_attributes(InodeNumber node, const Attributes& attributes) {
  return joined_->volume.run({}, Access::kWrite, [&](Context& context) -> Result<void> {
    Inode inode = TRY(load_inode(context, node));
    if (inode.is_directory()) return make_error(EISDIR);
    TRY(check_not_sealed(inode));
    restore_record(inode.record, attributes);
    TRY(store_inode(context, inode));
    TRY(update_change_time(context, inode));
    return restore_times(context, inode, attributes);
  });
}

}  // namespace poolfs

#include "poolfs/restorer.h"

#include "fs/cache_tree/cache_trees.h"
#include "fs/data/file_data.h"
#include "fs/eviction/evictor.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/ops/create.h"
#include "fs/ops/publish.h"
#include "fs/runtime/joined_volume.h"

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

Result<InodeNumber> bind_restored_file(Context& context, Inode& directory, std::string_view name,
                                       Inode& inode, const Attributes& attributes) {
  Target target = TRY(find_target(context, directory, name, {}));
  restore_record(inode.record, attributes);
  inode.record.parent = attributes.publish_directory;
  assign_cache_tree(inode, directory, attributes.is_immutable);
  TRY(bind_target(context, directory, target, inode));
  TRY(restore_times(context, inode, attributes));
  return inode.record.number;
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
    Inode directory = TRY(load_directory(context, parent));
    Inode inode = TRY(make_child_inode(context, directory, S_IFREG));
    if (!content.empty()) TRY(write_data(context, inode, 0, content, DataLifetime::kOperation));
    prefetch_new_inode(context, inode);
    return bind_restored_file(context, directory, name, inode, attributes);
  });
}

Result<InodeNumber> Restorer::publish_file(InodeNumber file, InodeNumber parent,
                                           std::string_view name, const Attributes& attributes) {
  return joined_->volume.run({}, Access::kWrite, [&](Context& context) -> Result<InodeNumber> {
    Inode directory = TRY(load_directory(context, parent));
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

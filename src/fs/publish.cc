// Files that get their name only once they are complete.
#include <fcntl.h>

#include "fs/cache_trees.h"
#include "fs/create.h"
#include "fs/file_data.h"
#include "fs/last_use.h"
#include "fs/permissions.h"

namespace poolfs {
namespace {

// Does what a rename does to its target. `store_file` receives the directory, and returns the
// stored inode that gets the name.
template <typename StoreFile>
Result<InodeNumber> publish_inode(Volume& volume, const Caller& caller, InodeNumber parent,
                                  std::string_view text, PublishCondition condition,
                                  const StoreFile& store_file) {
  if (is_dot_or_dot_dot(text)) return make_error(EISDIR);
  return volume.run(caller, Access::kWrite, [&](Context& context) -> Result<InodeNumber> {
    prefetch_creation(context, parent, text);
    Inode directory = TRY(load_directory(context, parent));
    Name name = TRY(find_name(context, directory, text));
    TRY(check_may_create(caller, directory));
    std::optional<Inode> replaced;
    if (name.exists()) {
      TRY(prefetch_name_change(context, name));
      replaced = TRY(load_named_inode(context, name));
      TRY(check_may_remove(caller, directory, *replaced));
      if (replaced->is_directory()) return make_error(EISDIR);
      prefetch_link_drop(context, name, *replaced);
    }
    if (!(name.exists() ? condition.allows_existing : condition.allows_missing)) {
      return make_error(ECANCELED);
    }
    const Inode inode = TRY(store_file(context, directory));
    const Lane lane = TRY(enter_lane(context, directory));
    if (replaced) TRY(drop_link(context, *replaced));
    TRY(bind_name(context, lane, name, inode));
    prefetch_next_inode(context);
    return inode.record.number;
  });
}

}  // namespace

Result<InodeNumber> FileSystem::publish_file(const Caller& caller, InodeNumber parent,
                                             std::string_view name, uint32_t mode,
                                             std::span<const std::byte> content,
                                             PublishCondition condition) {
  if (content.size() > kMaxAtomicWriteSize) return make_error(EFBIG);
  const auto store_file = [&](Context& context, const Inode& directory) -> Result<Inode> {
    Inode inode = TRY(make_child_inode(context, directory, S_IFREG | (mode & ALLPERMS)));
    if (!content.empty()) TRY(write_data(context, inode, 0, content));
    mark_published_file(inode, directory);
    TRY(store_inode(context, inode));
    return inode;
  };
  return publish_inode(*volume_, caller, parent, name, condition, store_file);
}

// R9: the hazard slot is set before the commit, so a reclaimer that finds the orphan finds the
// slot.
Result<File> FileSystem::create_unnamed_file(const Caller& caller, InodeNumber directory,
                                             uint32_t mode) {
  auto file = std::make_unique<OpenFile>(*volume_, O_RDWR);
  file->was_created = true;
  TRY(volume_->run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
    Inode inode = TRY(make_child_inode(context, TRY(load_directory(context, directory)),
                                       S_IFREG | (mode & ALLPERMS)));
    inode.record.link_count = 0;
    inode.record.set_flag(kUnnamed);
    TRY(store_inode(context, inode));
    prefetch_next_inode(context);
    file->attributes = TRY(load_attributes(context, inode));
    return file->protect_inode(context, inode);
  }));
  return File(std::move(file));
}

// Storing the record lists the orphan's slot, which fails a reclaimer that has loaded it.
Result<InodeNumber> File::publish(const Caller& caller, InodeNumber parent, std::string_view name,
                                  PublishCondition condition) {
  const auto store_file = [&](Context& context, const Inode& directory) -> Result<Inode> {
    Inode inode = TRY(load_open_file(context, *state_));
    if (!inode.record.is_unnamed()) return make_error(EINVAL, "the file has had a name");
    prefetch_times(context, inode);
    inode.record.link_count = 1;
    inode.record.set_flag(kUnnamed, false);
    mark_published_file(inode, directory);
    TRY(store_inode(context, inode));
    TRY(update_change_time(context, inode));
    TRY(store_last_use(context, inode));
    return inode;
  };
  return publish_inode(state_->volume, caller, parent, name, condition, store_file);
}

}  // namespace poolfs

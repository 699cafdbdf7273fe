// Files that get their name only once they are complete.
#include "fs/ops/publish.h"

#include <fcntl.h>

#include "fs/cache_tree/cache_trees.h"
#include "fs/data/file_data.h"
#include "fs/directory/placement.h"
#include "fs/eviction/evictor.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/lock/load_open_file.h"
#include "fs/ops/admission_check.h"
#include "fs/ops/create.h"
#include "fs/ops/lookup.h"
#include "fs/ops/overwrite_detector.h"
#include "host/worker/removal_log.h"

namespace poolfs {

Result<Target> find_target(Context& context, const Inode& directory, std::string_view entry_name,
                           PublishCondition condition) {
  if (is_dot_or_dot_dot(entry_name)) return make_error(EISDIR);
  TRY(prefetch_removal_log(context.txn, directory.get_partition()));
  // Assuming that the name is new saves a round trip if it is, and costs one otherwise.
  bool& has_found_target = get_worker_state(context.worker).has_found_target;
  Target target{
      TRY(find_name(context, directory, entry_name,
                    condition.allows_missing && !has_found_target ? DependentReadScope::kInsertion
                                                                  : DependentReadScope::kRemoval))};
  has_found_target = target.name.exists();
  TRY(check_may_create(context.caller, directory));
  if (target.name.exists()) {
    target.replaced = TRY(load_named_inode(context, target.name));
    TRY(check_may_remove(context.caller, directory, *target.replaced));
    if (target.replaced->is_directory()) return make_error(EISDIR);
    // This replacement depends on the name's existence, so it changes the bucket version.
    // OverwriteDetector then orders no other publication before it.
    if (!condition.allows_missing) TRY(invalidate_guard(context.txn, target.name.entry));
  }
  if (!(target.replaced ? condition.allows_existing : condition.allows_missing)) {
    return make_error(ErrorKind::kPreconditionFailed);
  }
  return target;
}

Result<InodeNumber> bind_target(Context& context, Inode& directory, Target& target, Inode& inode) {
  TRY(store_inode(context, inode));
  const DirectoryShard shard = TRY(enter_shard(context, directory, target.name.partition));
  if (target.replaced) TRY(drop_link(context, target.name, *target.replaced));
  TRY(bind_name(context, shard, target.name, inode));
  context.effects.cache_event = CacheEvent::make(CacheEvent::kStore, inode.record);
  prefetch_next_inode(context, inode.get_partition());
  return inode.record.number;
}

// The file is an orphan from its creation. Its hazard slot is set before the commit, so any
// reclaimer that can see the orphan also sees that it is open (R9).
namespace {

// The content is staged first, so that a remote host sends it beside the lookup of the name.
Result<InodeNumber> publish_content(Context& context, Inode& directory, std::string_view entry_name,
                                    uint32_t mode, std::span<const std::byte> content,
                                    PublishCondition condition, const PathDirectories& path = {},
                                    OverwriteDetector* detector = nullptr) {
  Inode inode = TRY(make_child_inode(context, directory, entry_name, S_IFREG | (mode & ALLPERMS)));
  if (!content.empty()) TRY(write_data(context, inode, 0, content, DataLifetime::kOperation));
  prefetch_new_inode(context, inode);
  Target target = TRY(find_target(context, directory, entry_name, condition));
  if (detector != nullptr && target.replaced &&
      TRY(detector->is_overwritten(context, path, directory, target.name))) {
    return make_error(EALREADY);  // A success would commit the allocations.
  }
  mark_published_file(inode, directory);
  return bind_target(context, directory, target, inode);
}

// Returns the mode and the group of a file that publish_entry() stores in `directory`.
auto compute_entry_permissions(const Context& context, const Inode& directory) {
  return compute_child_mode_and_group(context.caller, directory,
                                      S_IFREG | (directory.record.mode & DEFFILEMODE));
}

Origin make_origin(Context& context) {
  return {context.get_time(), context.caller.get_creator_id(), context.host.get_id()};
}

// Storing the inode writes its table slot, so a reclaimer that has loaded it as an orphan
// conflicts.
Result<InodeNumber> publish_open_file(Context& context, OpenFile& file, Inode& directory,
                                      std::string_view name, PublishCondition condition,
                                      bool is_upload = false) {
  Target target = TRY(find_target(context, directory, name, condition));
  Inode inode = TRY(load_open_file(context, file));
  if (is_upload) {
    std::tie(inode.record.mode, inode.record.gid) = compute_entry_permissions(context, directory);
    // Another host may have created a shared file, for other content.
    inode.record.origin = make_origin(context);
  }
  TRY(add_first_link(context, inode));
  TRY(store_last_use(context, inode));
  mark_published_file(inode, directory);
  return bind_target(context, directory, target, inode);
}

// Returns kNoInode unless `name` refers to `inode`, and a new file would have the same attributes.
// Every change of the name or of those attributes writes the change time, and so conflicts.
Result<InodeNumber> renew_published_file(Context& context, Inode& inode, const Inode& directory,
                                         std::string_view name, PublishCondition condition) {
  const Target target = TRY(find_target(context, directory, name, condition));
  const InodeRecord& record = inode.record;
  const auto [mode, gid] = compute_entry_permissions(context, directory);
  if (target.name.inode != record.number || record.parent != directory.record.number ||
      record.link_count != 1 || record.has_flag(kHasExtendedAttributes) ||
      record.uid != context.caller.uid || record.gid != gid || record.mode != mode) {
    return kNoInode;
  }
  TRY(update_modify_time(context, inode));
  context.effects.cache_event = CacheEvent::make(CacheEvent::kStore, record);
  return record.number;
}

// Calls `publish` with the directories of `path`, the last of them and the last name, in one
// transaction that commits only while the path is unchanged.
template <typename Publish>
Result<InodeNumber> publish_at_path(Volume& volume, const Caller& caller, InodeNumber start,
                                    std::string_view path, const Publish& publish) {
  AdmissionCheck admission(caller);
  const auto run_attempt = [&](Context& context) -> Result<InodeNumber> {
    PathDirectories directories;
    auto [directory, name] = TRY(find_parent(context, path, start, &directories));
    if (name.empty() || path.ends_with('/')) return make_error(EISDIR);
    if (directory.record.cache_tree == 0) return make_error(EXDEV);
    const PartitionIndex partition = get_name_partition(context.layout, directory, name);
    const bool assumes_path = can_assume_unchanged_path(context, directories, partition);
    if (!assumes_path) refresh_path_guards(context, directories, partition);
    const InodeNumber number = TRY(publish(context, directories, directory, name));
    TRY(assumes_path ? assume_unchanged_path(context, directories)
                     : require_unchanged_path(context, directories, partition));
    TRY(admission.check_attempt(directories));
    return number;
  };
  return admission.repeat_operation(
      [&] { return volume.run(caller, Access::kWrite, run_attempt); });
}

}  // namespace

Result<InodeNumber> FileSystem::publish_file(const Caller& caller, InodeNumber parent,
                                             std::string_view name, uint32_t mode,
                                             std::span<const std::byte> content,
                                             PublishCondition condition) {
  if (content.size() > kMaxWholeFileSize) return make_error(EFBIG);
  volume_->get_evictor().wait_while_throttled(caller.stop_token);
  return volume_->run(caller, Access::kWrite, [&](Context& context) -> Result<InodeNumber> {
    prefetch_creation(context, parent, name);
    Inode directory = TRY(load_parent(context, parent, name));
    return publish_content(context, directory, name, mode, content, condition);
  });
}

Result<InodeNumber> FileSystem::publish_entry(const Caller& caller, InodeNumber start,
                                              std::string_view path,
                                              std::span<const std::byte> content,
                                              PublishCondition condition) {
  if (content.size() > kMaxWholeFileSize) return make_error(EFBIG);
  volume_->get_evictor().wait_while_throttled(caller.stop_token);
  OverwriteDetector detector;
  const bool may_skip_commit =
      condition.allows_missing && volume_->get_profile().skips_overwritten_publish;
  const auto publish = [&](Context& context, const PathDirectories& directories, Inode& directory,
                           std::string_view name) {
    prefetch_creation(context, directory.record.number, name);
    return publish_content(context, directory, name, directory.record.mode & DEFFILEMODE, content,
                           condition, directories, may_skip_commit ? &detector : nullptr);
  };
  auto result = publish_at_path(*volume_, caller, start, path, publish);
  return !result && result.error().code == EALREADY ? kNoInode : result;
}

Result<std::unique_ptr<OpenFile>> create_unnamed_file(Volume& volume, const Caller& caller,
                                                      InodeNumber directory,
                                                      std::string_view future_name, uint32_t mode) {
  auto file = std::make_unique<OpenFile>(volume, O_RDWR);
  file->was_created = true;
  TRY(volume.run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
    const Inode parent = TRY(load_path_start(context, directory, future_name));
    Inode inode = TRY(make_child_inode(context, parent, future_name, S_IFREG | (mode & ALLPERMS)));
    return store_unnamed_file(context, inode, *file);
  }));
  return file;
}

Result<File> FileSystem::create_unnamed_file(const Caller& caller, InodeNumber directory,
                                             uint32_t mode) {
  return File(TRY(poolfs::create_unnamed_file(*volume_, caller, directory, "", mode)));
}

Result<InodeNumber> File::publish(const Caller& caller, InodeNumber parent, std::string_view name,
                                  PublishCondition condition) {
  return state_->volume.run(caller, Access::kWrite, [&](Context& context) -> Result<InodeNumber> {
    Inode directory = TRY(load_parent(context, parent, name));
    return publish_open_file(context, *state_, directory, name, condition);
  });
}

Result<InodeNumber> File::publish_entry(const Caller& caller, InodeNumber start,
                                        std::string_view path, PublishCondition condition) {
  const auto publish = [&](Context& context, const PathDirectories&, Inode& directory,
                           std::string_view name) {
    return publish_open_file(context, *state_, directory, name, condition,
                             /*is_upload=*/true);
  };
  return publish_at_path(state_->volume, caller, start, path, publish);
}

Result<bool> publish_shared_file(OpenFile& file, const Caller& caller, std::string_view path,
                                 uint64_t size, PublishCondition condition) {
  const auto publish = [&](Context& context, const PathDirectories&, Inode& directory,
                           std::string_view name) -> Result<InodeNumber> {
    Inode inode = TRY(load_open_file(context, file));
    if (inode.record.size != size) return kNoInode;
    if (!inode.record.is_unnamed())
      return renew_published_file(context, inode, directory, name, condition);
    return publish_open_file(context, file, directory, name, condition,
                             /*is_upload=*/true);
  };
  return TRY(publish_at_path(file.volume, caller, kRootInode, path, publish)) != kNoInode;
}

}  // namespace poolfs

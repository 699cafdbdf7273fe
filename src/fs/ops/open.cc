#include <fcntl.h>

#include "fs/data/file_data.h"
#include "fs/directory/placement.h"
#include "fs/inode/last_use.h"
#include "fs/inode/open_file.h"
#include "fs/inode/permissions.h"
#include "fs/lock/locks.h"
#include "fs/ops/create.h"
#include "fs/ops/lookup.h"
#include "fs/ops/set_attributes.h"
#include "fs/runtime/lease.h"

namespace poolfs {
namespace {

// O_PATH ignores every other flag.
int normalize_flags(int flags) { return (flags & O_PATH) != 0 ? O_PATH : flags; }

Result<void> require_write_access(Context& context) {
  if (context.volume.is_read_only()) return make_error(EROFS);
  if (!context.txn.get_worker()) return context.request_retry_action(RetryAction::kBorrowWriter);
  return {};
}

Result<void> check_open(Context& context, const OpenFile& file, const Inode& inode) {
  const bool modifies = file.is_writable() || (file.flags & O_TRUNC) != 0;
  if (S_ISLNK(inode.record.mode)) return make_error(ELOOP);
  if (inode.is_directory() && (modifies || (file.flags & O_CREAT) != 0)) return make_error(EISDIR);
  if (!inode.is_directory() && (file.flags & O_DIRECTORY) != 0) return make_error(ENOTDIR);
  if (modifies && context.volume.is_read_only()) return make_error(EROFS);
  const bool is_execution = (file.flags & FileSystem::kOpenForExecution) != 0;
  if (is_execution && !S_ISREG(inode.record.mode)) return make_error(EACCES);
  const int read_mask = is_execution ? X_OK : R_OK;
  TRY(check_permission(context.caller, inode,
                       (file.is_readable() ? read_mask : 0) | (modifies ? W_OK : 0)));
  if (!modifies) return {};
  TRY(check_mutable(inode));
  if ((file.flags & FileSystem::kOpenForMapping) != 0) return {};
  return check_not_running(context, inode);
}

bool is_truncation(const OpenFile& file, const Inode& inode) {
  return (file.flags & O_TRUNC) != 0 && S_ISREG(inode.record.mode);
}

// Opens `inode`, an existing entry of `directory`. With O_TRUNC the commit must conflict with
// concurrent changes (R2). An unlink or a rename writes the inode's slot or change time, as the
// truncation does. A chmod of `directory` needs require_unchanged_permissions().
Result<void> open_child(Context& context, OpenFile& file, const Inode& directory,
                        const Inode& inode) {
  if ((file.flags & O_CREAT) != 0)
    TRY(check_may_open_with_create(context.caller, directory, inode));
  TRY(open_existing(context, file, inode));
  if (!is_truncation(file, inode) || is_superuser(context.caller)) return {};
  return require_unchanged_permissions(context, directory);
}

Access choose_access(const Volume& volume, int flags) {
  return (flags & (O_CREAT | O_TRUNC)) != 0 && !volume.is_read_only() ? Access::kWrite
                                                                      : Access::kRead;
}

}  // namespace

Result<void> open_existing(Context& context, OpenFile& file, Inode inode) {
  // R9: the hazard slot and the validation after it must be in one partition.
  if (inode.is_distributed()) inode = TRY(load_inode(context, inode.record.number));
  if (file.flags != O_PATH) TRY(check_open(context, file, inode));
  if (is_truncation(file, inode)) {
    TRY(require_write_access(context));
    TRY(apply_update(context, inode, {.size = 0}, true));
  }
  // A touch or a write often follows an open. So the batch that sets the hazard slot also fetches
  // the inode's times, and the overwrite guard if `file` is writable, into the metadata cache.
  if (context.volume.is_remote() && inode.is_in_overlay()) {
    refresh_times(context, inode);
    if (file.is_writable()) context.txn.prefetch(get_overwrite_guard(context.layout, inode));
  }
  if (S_ISREG(inode.record.mode) && file.is_readable() && !file.is_writable() &&
      !file.has_no_access_time) {
    context.effects.cache_event = CacheEvent::make(CacheEvent::kHit, inode.record);
  }
  file.was_created = false;
  file.attributes = TRY(get_lookup_attributes(context, inode));
  TRY(file.protect_inode(context, inode));
  prepare_close(context, file, inode);
  if (!inode.record.is_immutable() || !file.is_readable()) {
    record_open(context, file, inode);
    return {};
  }
  // Reads of an immutable file may be served from a cache without reaching this code, so its open
  // sets the access time.
  if (is_content_cacheable(context, inode)) TRY(read_cacheable_data(context, inode, {}));
  if (context.volume.is_remote()) TRY(context.txn.validate());
  if (!file.has_no_access_time) record_access(context, inode);
  return {};
}

Result<File> FileSystem::open(const Caller& caller, InodeNumber inode, int flags) {
  auto file = std::make_unique<OpenFile>(*volume_, normalize_flags(flags & ~O_CREAT));
  TRY(volume_->run(caller, choose_access(*volume_, file->flags),
                   [&](Context& context) -> Result<void> {
                     prefetch_lease(context);
                     return open_existing(context, *file, TRY(load_inode(context, inode)));
                   }));
  return File(std::move(file));
}

Result<File> FileSystem::open_at(const Caller& caller, InodeNumber parent,
                                 std::string_view entry_name, int flags, uint32_t mode) {
  flags = normalize_flags(flags);
  const bool may_create = (flags & O_CREAT) != 0;
  auto file = std::make_unique<OpenFile>(*volume_, flags);
  TRY(volume_->run(caller, choose_access(*volume_, flags), [&](Context& context) -> Result<void> {
    prefetch_lease(context);
    if (is_dot_or_dot_dot(entry_name)) {
      return open_existing(context, *file, TRY(look_up_inode(context, parent, entry_name)));
    }
    if (may_create) {
      prefetch_creation(context, parent, entry_name);
    } else {
      prefetch_entry(context.txn, {RecordKind::kName, parent, entry_name});
    }
    Inode directory = TRY(load_parent(context, parent, entry_name));
    const bool is_exclusive = may_create && (flags & O_EXCL) != 0;
    Name name = TRY(
        find_name(context, directory, entry_name,
                  is_exclusive ? DependentReadScope::kInsertion : DependentReadScope::kMetadata));
    if (name.exists() || !may_create) {
      if (is_exclusive) return make_error(EEXIST);
      return open_child(context, *file, directory, TRY(load_named_inode(context, name)));
    }
    TRY(require_write_access(context));
    Inode inode =
        TRY(make_child_inode(context, directory, entry_name, S_IFREG | (mode & ALLPERMS)));
    file->attributes = TRY(insert_child(context, directory, name, inode));
    file->was_created = true;
    return file->protect_inode(context, inode);
  }));
  return File(std::move(file));
}

}  // namespace poolfs

#include "fs/lock/mount_marks.h"

#include "fs/lock/lock_set.h"
#include "fs/mount_support.h"
#include "fs/runtime/lease.h"

namespace poolfs {
namespace {

// No incarnation has this value.
constexpr uint64_t kUnknownOutcome = 0;

// Set with a directory's first mark, and never cleared. Directories have no other use for the bit.
constexpr InodeFlag kHasHadMountMark = kImmutable;

// A base directory gets its marks without a copy-up, so it has no flag.
bool may_have_mount_mark(const Inode& inode) {
  return inode.is_directory() &&
         (inode.record.has_flag(kHasHadMountMark) || is_base_inode(inode.record.number));
}

bool is_own_mark(const Context& context, const LockEntry& lock) {
  return lock.kind == LockKind::kMount && lock.incarnation == get_incarnation(context);
}

// Returns the incarnation that has the mark.
Result<uint64_t> set_mark(Context& context, InodeNumber directory) {
  prefetch_lease(context);
  Inode inode = TRY(load_directory(context, directory));
  LockSet set = TRY(load_locks(context, directory));
  LockVector locks = TRY(select_unabandoned_locks(context, set));
  if (std::ranges::none_of(locks, std::bind_front(is_own_mark, std::cref(context)))) {
    locks.push_back({.incarnation = get_incarnation(context),
                     .host = context.host.get_index(),
                     .type = LockType::kShared,
                     .kind = LockKind::kMount});
    TRY(renew_expired_lease(context, context.layout.get_home_partition(set.inode)));
    if (may_have_mount_mark(inode)) {
      TRY(add_entry_to_write_set(context.txn, inode.entry));
    } else {
      inode.record.set_flag(kHasHadMountMark);
      TRY(store_inode(context, inode));
    }
    TRY(store_locks(context, set, locks));
  }
  return get_incarnation(context);
}

}  // namespace

void prefetch_mount_marks(Context& context, const Inode& inode) {
  if (may_have_mount_mark(inode)) prefetch_locks(context, inode.record.number);
}

Result<void> check_no_mount_mark(Context& context, const Inode& inode, MarkOwner owner) {
  if (!may_have_mount_mark(inode)) return {};
  const LockSet set = TRY(load_locks(context, inode.record.number));
  for (const LockEntry& lock : set.locks) {
    if (lock.kind != LockKind::kMount ||
        (owner == MarkOwner::kOtherHost && is_own_mark(context, lock))) {
      continue;
    }
    const HostState state = TRY(load_owner_state(context, set, lock));
    if (state == HostState::kLive) {
      return make_error(EBUSY, "host {} has a mount at or below the directory",
                        static_cast<uint32_t>(lock.host));
    }
    // R2: the commit must fail if that host has renewed its lease by then.
    if (state == HostState::kExpired)
      TRY(context.txn.add_to_write_set(get_owner_word(context.layout, set.inode, lock)));
  }
  return {};
}

Result<void> MountSupport::update_mount_marks(FileSystem& file_system, const Caller& caller,
                                              const std::set<InodeNumber>& directories,
                                              MountMarks& marks) {
  if (directories.empty() && marks.incarnations.empty()) return {};
  Volume& volume = *file_system.volume_;
  const uint64_t incarnation = TRY(get_incarnation(file_system, caller));
  Result<void> result;
  for (const InodeNumber directory : directories) {
    uint64_t& owner = marks.incarnations[directory];
    if (owner == incarnation) continue;
    const Result<uint64_t> new_owner =
        volume.run(caller, Access::kCoordinate,
                   [&](Context& context) { return set_mark(context, directory); });
    owner = new_owner.value_or(kUnknownOutcome);
    // A directory that is freed already needs no mark.
    if (new_owner || new_owner.error().code == ESTALE) continue;
    result = tl::make_unexpected(new_owner.error());
    if (result.error().is_outage) return result;
  }
  for (auto mark = marks.incarnations.begin(); mark != marks.incarnations.end();) {
    if (directories.contains(mark->first)) {
      ++mark;
      continue;
    }
    TRY(volume.run(caller, Access::kCoordinate, [&](Context& context) {
      return remove_first_locks(context, mark->first,
                                std::bind_front(is_own_mark, std::cref(context)));
    }));
    mark = marks.incarnations.erase(mark);
  }
  return result;
}

}  // namespace poolfs

// chmod, chown, truncate and utimens.
#include "fs/ops/set_attributes.h"

#include <linux/capability.h>

#include "fs/data/file_data.h"
#include "fs/directory/shards.h"
#include "fs/inode/last_use.h"
#include "fs/inode/modify_time_check.h"
#include "fs/inode/permissions.h"
#include "fs/lock/locks.h"
#include "fs/preallocation/reserved_blocks.h"

namespace poolfs {
namespace {

// A remote host uses its cached times in this many attempts. The first failed commit refreshes
// them, so the second attempt needs no separate load either.
constexpr uint32_t kHintedAttemptCount = 2;

bool sets_times_to_now(const AttributeUpdate& update) {
  return update.access_time == kTimeNow && update.modify_time == kTimeNow;
}

bool keeps_set_id_bits(const Caller& caller) {
  return is_superuser(caller) && !caller.should_clear_set_id_bits;
}

bool changes_record(const AttributeUpdate& update) {
  return update.mode || update.uid || update.gid || update.size;
}

Result<void> check_times_permission(const Caller& caller, const Inode& inode,
                                    const AttributeUpdate& update) {
  if ((!update.access_time && !update.modify_time) || is_owner_or_superuser(caller, inode))
    return {};
  if (update.size && !update.access_time && update.modify_time == kTimeNow) return {};
  Result<void> result = make_error(EPERM);
  if (sets_times_to_now(update)) result = check_permission(caller, inode, W_OK);
  if (!result && is_owner_or_capable(caller, inode)) return {};
  return result;
}

Result<void> change_owner(const Caller& caller, Inode& inode, const AttributeUpdate& update) {
  InodeRecord& record = inode.record;
  const bool needs_capability =
      caller.uid != record.uid || (update.uid && *update.uid != record.uid) ||
      (update.gid && *update.gid != record.gid && !is_in_group(caller, *update.gid));
  if (needs_capability && !has_capability(caller, inode, CAP_CHOWN)) return make_error(EPERM);
  const uint32_t old_mode = record.mode;
  if (!inode.is_directory()) clear_privilege_bits(caller, inode);
  if (record.mode != old_mode && !is_owner_or_capable(caller, inode)) return make_error(EPERM);
  record.uid = update.uid.value_or(record.uid);
  record.gid = update.gid.value_or(record.gid);
  return {};
}

void change_mode(const Caller& caller, Inode& inode, uint32_t mode) {
  if ((mode & S_ISGID) != 0 && !is_in_group_or_capable(caller, inode, inode.record.gid)) {
    mode &= ~S_ISGID;
  }
  inode.record.mode = (inode.record.mode & S_IFMT) | (mode & ALLPERMS);
}

Result<void> change_size(Context& context, Inode& inode, uint64_t size, bool is_open_for_writing) {
  if (inode.is_directory()) return make_error(EISDIR);
  if (!S_ISREG(inode.record.mode)) return make_error(EINVAL);
  if (!is_open_for_writing) TRY(check_permission(context.caller, inode, W_OK));
  TRY(check_mutable(inode));
  TRY(is_open_for_writing ? check_program_change(context, inode)
                          : check_not_running(context, inode));
  if (!keeps_set_id_bits(context.caller)) clear_privilege_bits(context.caller, inode);
  return resize_data(context, inode, size);
}

// Lets a touch that keeps losing to other touches succeed without a commit. If all three times have
// changed during this call to one value, no earlier than the call's start, another touch has
// committed. This touch is linearized immediately before that one, which overwrites all of its
// effects.
class TouchMerger {
 public:
  // Must be called in every attempt. Sets `first_times_` from the comparisons of a failed commit,
  // which unlike cached words were loaded during this call.
  void begin_attempt(Context& context, const Inode& inode) {
    if (start_time_ == 0) start_time_ = context.get_time();
    if (first_times_ || !inode.is_in_overlay()) return;
    InodeTimes times{};
    for (const InodeWord index : {kAccessTimeWord, kModifyTimeWord, kChangeTimeWord}) {
      const auto word =
          context.txn.find_compared_word(get_inode_word(context.layout, inode, index));
      if (!word || !is_clean(*word)) return;
      times[index] = static_cast<Timestamp>(word->value);
    }
    first_times_ = times;
  }

  Result<bool> is_superseded(Context& context, const Inode& inode) {
    const InodeTimes times = TRY(load_times(context, inode));
    if (!first_times_) first_times_ = times;
    for (size_t index = 0; index < times.size(); ++index) {
      if (times[index] == (*first_times_)[index] || times[index] != times.front()) return false;
    }
    return times.front() >= start_time_;
  }

 private:
  std::optional<InodeTimes> first_times_;
  Timestamp start_time_ = 0;
};

Result<Attributes> set_inode_attributes(Volume& volume, const Caller& caller, InodeNumber number,
                                        const AttributeUpdate& update, OpenFile* file) {
  const ModifyTimeCheck time_check(volume);
  TouchMerger merger;
  bool is_invalidating = false;
  uint64_t old_version = 0;
  bool should_trim_spare_blocks = false;
  Attributes attributes =
      TRY(volume.run(caller, Access::kWrite, [&](Context& context) -> Result<Attributes> {
        Inode inode = TRY(load_inode(context, number));
        old_version = inode.content_version;
        if (update.required_size.value_or(inode.record.size) != inode.record.size) {
          return make_error(ErrorKind::kPreconditionFailed);
        }
        should_trim_spare_blocks = update.size > 0 && update.size <= inode.record.size &&
                                   TRY(has_spare_blocks(context, inode));
        merger.begin_attempt(context, inode);
        // A remote host first tries its cached times, which saves a round trip. Later attempts load
        // them, because `merger` needs current values.
        const bool uses_hints =
            volume.is_remote() && context.txn.get_conflict_count() < kHintedAttemptCount;
        uses_hints ? prefetch_times(context, inode) : refresh_times(context, inode);
        if (file != nullptr && update.size) TRY(check_handle_locks(context, *file));
        if (!uses_hints && sets_times_to_now(update) && !changes_record(update) &&
            !inode.is_directory() && TRY(merger.is_superseded(context, inode))) {
          TRY(check_times_permission(caller, inode, update));
        } else {
          TRY(apply_update(context, inode, update, file != nullptr));
        }
        is_invalidating = inode.record.has_flag(kInvalidating);
        return load_attributes(context, inode);
      }));
  if (file != nullptr) file->advance_version({old_version, attributes.content_version});
  // An error is ignored: the file then keeps its spare blocks until it is freed.
  if (should_trim_spare_blocks) std::ignore = trim_spare_blocks(volume, number);
  if (is_invalidating) TRY(complete_invalidation(volume, number));
  if (!S_ISDIR(attributes.mode) && attributes.modify_time == attributes.change_time) {
    attributes.modify_time = attributes.change_time =
        time_check.renew_outdated_time(caller, number, attributes.modify_time);
  }
  return attributes;
}

}  // namespace

Result<void> apply_update(Context& context, Inode& inode, const AttributeUpdate& update,
                          bool is_open_for_writing) {
  const Caller& caller = context.caller;
  const InodeRecord old_record = inode.record;
  TRY(check_not_sealed(inode));
  TRY(check_times_permission(caller, inode, update));
  if (update.mode && !is_owner_or_capable(caller, inode)) return make_error(EPERM);
  if (update.size) TRY(change_size(context, inode, *update.size, is_open_for_writing));
  if (update.uid || update.gid) TRY(change_owner(caller, inode, update));
  if (update.mode) change_mode(caller, inode, *update.mode);
  if (caller.should_clear_set_id_bits && !changes_record(update) && !update.access_time &&
      !update.modify_time && !inode.is_directory() && is_owner_or_capable(caller, inode)) {
    clear_privilege_bits(caller, inode);
  }

  const bool changes_permissions = inode.record.mode != old_record.mode ||
                                   inode.record.uid != old_record.uid ||
                                   inode.record.gid != old_record.gid;
  if (changes_permissions && inode.record.has_flag(kPinned)) return make_error(EBUSY);
  const bool is_invalidating = inode.is_directory() && (changes_permissions || update.modify_time);
  if (is_invalidating) {
    inode.record.set_flag(kInvalidating);
    inode.record.set_flag(kClearsShardTimes, update.modify_time.has_value());
  }
  if (changes_permissions || is_invalidating || update.size) TRY(store_inode(context, inode));

  // As on tmpfs, truncate(2) to the same size keeps the modification time, and ftruncate(2) sets
  // it.
  const bool modifies_data =
      update.size && (is_open_for_writing || *update.size != old_record.size);
  const auto store_optional_time = [&](InodeWord word,
                                       std::optional<Timestamp> time) -> Result<void> {
    if (!time) return {};
    return store_time(context, inode, word,
                      *time == kTimeNow ? TRY(get_next_change_time(context, inode)) : *time);
  };
  TRY(store_optional_time(kAccessTimeWord, update.access_time));
  TRY(store_optional_time(kModifyTimeWord,
                          modifies_data && !update.modify_time ? kTimeNow : update.modify_time));
  // Every chmod and chown writes the change time word too. So if one commits after the permission
  // checks above, this transaction conflicts (R2).
  TRY(update_change_time(context, inode));
  const bool is_use = update.size || update.access_time || update.modify_time;
  return is_use ? store_last_use(context, inode) : Result<void>();
}

Result<void> store_modified_inode(Context& context, Inode& inode) {
  if (!keeps_set_id_bits(context.caller)) clear_privilege_bits(context.caller, inode);
  TRY(store_inode(context, inode));
  return update_modify_time(context, inode);
}

Result<Attributes> FileSystem::set_attributes(const Caller& caller, InodeNumber inode,
                                              const AttributeUpdate& update) {
  return set_inode_attributes(*volume_, caller, inode, update, nullptr);
}

Result<Attributes> File::set_attributes(const Caller& caller, const AttributeUpdate& update) {
  if (update.size && !state_->is_writable()) return make_error(EINVAL);
  return set_inode_attributes(state_->volume, caller, state_->get_inode_number(), update,
                              state_.get());
}

}  // namespace poolfs

#include "fs/inode/last_use.h"

#include <spdlog/spdlog.h>

#include "common/thread/parallel_tasks.h"
#include "common/timestamp.h"
#include "fs/mount_support.h"
#include "fs/state/partition_groups.h"
#include "poolfs/abort_scope.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

// A read does not store a time that is already within kUseResolution of now. So all readers of a
// popular file together commit about once per second.
constexpr Timestamp kUseResolution = kNanosecondsPerSecond;
constexpr Timestamp kMaxAccessTimeAge = 86'400 * kNanosecondsPerSecond;
// Saving an access gives up after this many conflicts: the conflicting changes store a last-use
// time themselves. The count is below that of a priority request, so a reader never delays a
// writer.
constexpr uint32_t kMaxConflictCount = 3;
constexpr size_t kAccessesPerCommit = 64;
constexpr uint32_t kMaxGroupConflictCount = 3;

bool has_last_use(const Inode& inode) { return inode.is_in_overlay() && !inode.is_directory(); }

// A time in the future is not recent: it is explicit, or from before the pool time stepped back.
bool is_recent(Timestamp time, Timestamp now) {
  return time > now - kUseResolution && time < now + kUseResolution;
}

// The rule of `relatime`, except that an access time within kUseResolution of `now` needs no update
// if it is not before `modify_time`, or is after `change_time`.
bool needs_access_time(const InodeTimes& times, Timestamp now) {
  const auto [access_time, modify_time, change_time] = times;
  if (is_recent(access_time, now) && (access_time >= modify_time || access_time > change_time)) {
    return false;
  }
  return access_time <= std::max({modify_time, change_time, now - kMaxAccessTimeAge});
}

// True if the last-use time in the inode's `line` is not close to `use_time`, or is unknown without
// a batch.
bool may_need_last_use(const ReconnectingConnection& connection, PoolOffset line,
                       Timestamp use_time) {
  const auto word = find_recent_word(connection, get_word_address(line, kLastUseWord));
  return !word || !is_recent(static_cast<Timestamp>(word->value), use_time);
}

bool may_need_commit(const ReconnectingConnection& connection, const PendingAccess& access) {
  const auto word = find_recent_word(connection, get_word_address(access.line, kAccessTimeWord));
  return (access.read_time != 0 && (!word || *word == access.access_word)) ||
         may_need_last_use(connection, access.line, access.use_time);
}

void set_use(PendingAccess& access, SlotIndex slot, PoolOffset line, Timestamp now) {
  if (access.creation_time == 0) access.creation_time = now;
  access.slot = slot;
  access.line = line;
  access.use_time = now;
}

void add_pending_access(Context& context, const Inode& inode, const auto& update) {
  const Timestamp now = context.get_time();
  context.volume.get_pending_accesses().update_entry(inode.record.number, [&](auto& access) {
    set_use(access, inode.entry.slot, get_inode_word(context.layout, inode, kAccessTimeWord), now);
    update(access);
  });
}

void record_last_use(Context& context, const Inode& inode) {
  if (needs_last_use(context, inode)) add_pending_access(context, inode, [](PendingAccess&) {});
}

// True if `access.read_time` is still the access time that `inode` should have: nobody has written
// the access time word since that read, this attempt included.
Result<bool> has_access_time(Context& context, const Inode& inode, const PendingAccess& access) {
  const PoolOffset address = get_inode_word(context.layout, inode, kAccessTimeWord);
  return access.read_time != 0 && !context.txn.is_in_write_set(address) &&
         TRY(context.txn.load_original(address)) == access.access_word;
}

// Returns false if there is none to store.
Result<bool> store_access_time(Context& context, const Inode& inode, const PendingAccess& access) {
  if (!TRY(has_access_time(context, inode, access))) return false;
  TRY(context.txn.store(get_inode_word(context.layout, inode, kAccessTimeWord), access.read_time));
  return true;
}

Result<void> store_use(Context& context, const Inode& inode, const PendingAccess& access) {
  if (!has_last_use(inode)) return {};
  prefetch_times(context, inode);
  const PoolOffset address = get_inode_word(context.layout, inode, kLastUseWord);
  const auto last_use_time = static_cast<Timestamp>(TRY(context.txn.load(address)));
  const bool is_current = last_use_time > access.use_time - kUseResolution &&
                          last_use_time < context.get_time() + kUseResolution;
  if (!TRY(store_access_time(context, inode, access)) && is_current) return {};
  TRY(context.txn.store(address,
                        is_current ? std::max(last_use_time, access.use_time) : access.use_time));
  // R2: a conditional unlink has the change time word in its write set, but not the last-use word.
  // Without this, it could compare the old last use, pause, and remove the file after this use.
  return context.txn.add_to_write_set(get_inode_word(context.layout, inode, kChangeTimeWord));
}

Result<void> store_access(Context& context, InodeNumber number, const PendingAccess& access) {
  if (context.txn.get_conflict_count() >= kMaxConflictCount) return {};
  return store_use(context, TRY(load_inode(context, number)), access);
}

using AccessGroup = std::vector<std::pair<InodeNumber, PendingAccess>>;

// Saves the accesses of `group` in one transaction. It first refreshes their words, and drops the
// files whose times another host has just stored. Those are the popular ones, whose words would
// make the whole group conflict.
Result<void> store_access_group(Context& context, AccessGroup group) {
  Transaction& txn = context.txn;
  if (txn.get_conflict_count() >= kMaxGroupConflictCount) return make_error(EAGAIN);
  for (const auto& [number, access] : group) {
    txn.refresh(context.layout.get_slot(access.slot));
    txn.refresh(access.line, kWordsPerLine);
  }
  TRY(txn.load_unvalidated(group.front().second.line));
  std::erase_if(group, [&](const auto& entry) {
    return !may_need_commit(context.worker.connection, entry.second);
  });
  std::vector<Transaction::GuardedRecord> records;
  for (const auto& [number, access] : group) {
    const PoolOffset slot = context.layout.get_slot(access.slot);
    if (const uint64_t value = TRY(txn.load(slot)))
      records.push_back({slot, RecordReference(value)});
  }
  TRY(txn.fetch_records(records));
  for (const auto& [number, access] : group) {
    const TableEntry entry = TRY(load_entry_at(txn, access.slot));
    if (!entry.is_present || TRY(decode_key(entry.record)) != EntryKey{RecordKind::kInode, number})
      continue;
    const Inode inode = TRY(decode_inode_entry(context.layout, entry));
    if (inode.record.has_flag(kDeleting) || inode.record.has_flag(kDeleted)) continue;
    TRY(store_use(context, inode, access));
  }
  return {};
}

// Saves the entries in one transaction, and keeps them after an error or repeated conflicts.
void save_access_group(Volume& volume, const std::stop_token& stop_token,
                       std::span<const InodeNumber> inodes) {
  AccessGroup accesses;
  for (const InodeNumber inode : inodes) {
    if (const auto access = volume.get_pending_accesses().find_entry(inode)) {
      accesses.emplace_back(inode, *access);
    }
  }
  if (accesses.empty()) return;
  const auto store_accesses = [&](Context& context) {
    return store_access_group(context, accesses);
  };
  if (!volume.run({.stop_token = stop_token}, Access::kCoordinate, store_accesses)) return;
  for (const auto& [inode, access] : accesses)
    volume.get_pending_accesses().remove_entry(inode, access);
}

std::vector<std::span<InodeNumber>> group_inodes(const Layout& layout,
                                                 std::span<InodeNumber> inodes, size_t max_size) {
  return group_by_partition(inodes, max_size,
                            [&](InodeNumber inode) { return layout.get_home_partition(inode); });
}

Result<void> store_current_uses(Context& context, std::span<const InodeNumber> inodes) {
  for (const InodeNumber number : inodes) {
    const Inode inode = TRY(load_inode(context, number));
    if (inode.record.is_orphan()) return make_error(ESTALE);
    TRY(store_use(context, inode, {.use_time = context.get_time()}));
  }
  return {};
}

}  // namespace

Result<void> store_last_use(Context& context, const Inode& inode) {
  if (!has_last_use(inode)) return {};
  if (const auto access = context.volume.get_pending_accesses().find_entry(inode.record.number)) {
    TRY(store_access_time(context, inode, *access));
  }
  return context.txn.store(get_inode_word(context.layout, inode, kLastUseWord), context.get_time());
}

void record_open(Context& context, const OpenFile& file, const Inode& inode) {
  if (has_last_use(inode) && file.is_readable() && !file.has_no_access_time) {
    record_last_use(context, inode);
  }
}

void prepare_close(Context& context, OpenFile& file, const Inode& inode) {
  file.first_use = {};
  if (!has_last_use(inode) || !file.is_readable() || file.has_no_access_time) return;
  file.first_use.slot = inode.entry.slot;
  file.first_use.line = get_inode_word(context.layout, inode, kAccessTimeWord);
  file.first_use.use_time = context.get_time();
}

void record_close(const OpenFile& file) {
  if (file.first_use.use_time == 0 || file.has_no_access_time) return;
  const Timestamp now = file.volume.get_clock().get_time();
  if (is_recent(file.first_use.use_time, now)) return;
  file.volume.get_pending_accesses().update_entry(file.get_inode_number(), [&](auto& access) {
    set_use(access, file.first_use.slot, file.first_use.line, now);
  });
}

void record_access(Context& context, const Inode& inode) {
  if (!has_last_use(inode)) return;
  if (!context.volume.updates_access_time()) return record_last_use(context, inode);
  ReconnectingConnection& connection = context.worker.connection;
  InodeTimes times{};
  Word access_word;
  for (const InodeWord index : {kAccessTimeWord, kModifyTimeWord, kChangeTimeWord}) {
    const PoolOffset address = get_inode_word(context.layout, inode, index);
    // The word is not cached, or a change of it is in flight. A read does not wait for that, and
    // records only the use.
    const auto word = find_recent_word(connection, address);
    if (!word) return record_last_use(context, inode);
    if (index == kAccessTimeWord) access_word = *word;
    times[index] = static_cast<Timestamp>(word->value);
  }
  context.observe_change_time(times[kChangeTimeWord]);
  const Timestamp now = context.get_time();
  if (!needs_access_time(times, now)) return record_last_use(context, inode);
  add_pending_access(context, inode, [&](PendingAccess& access) {
    if (access.read_time != 0 && access.access_word == access_word) {
      times[kAccessTimeWord] = access.read_time;
      if (!needs_access_time(times, now)) return;
    }
    access.read_time = now;
    access.access_word = access_word;
  });
}

bool needs_last_use(Context& context, const Inode& inode) {
  return has_last_use(inode) &&
         may_need_last_use(context.worker.connection,
                           get_inode_word(context.layout, inode, kAccessTimeWord),
                           context.get_time());
}

Result<void> save_uses(Volume& volume, const Caller& caller, std::vector<InodeNumber> inodes) {
  const auto groups = group_inodes(volume.get_layout(), inodes, inodes.size());
  const std::stop_token abort_token = AbortScope::get_current_token();
  return run_parallel_tasks(groups.size(), volume.get_parallel_commit_count(), [&](size_t index) {
    const AbortScope abort_scope(abort_token);
    return volume.run(caller, Access::kCoordinate,
                      [&](Context& context) { return store_current_uses(context, groups[index]); });
  });
}

Result<void> load_use_attributes(Context& context, const Inode& inode, Attributes& attributes) {
  if (!has_last_use(inode)) return {};
  attributes.last_use_time = static_cast<Timestamp>(
      TRY(context.txn.load(get_inode_word(context.layout, inode, kLastUseWord))));
  const auto access = context.volume.get_pending_accesses().find_entry(inode.record.number);
  if (access && TRY(has_access_time(context, inode, *access))) {
    attributes.access_time = access->read_time;
  }
  return {};
}

void save_pending_access(Volume& volume, const std::stop_token& stop_token, InodeNumber inode) {
  const auto access = volume.get_pending_accesses().find_entry(inode);
  if (!access) return;
  const auto result =
      volume.run({.stop_token = stop_token}, Access::kRead, [&](Context& context) -> Result<void> {
        if (context.txn.get_worker()) return store_access(context, inode, *access);
        if (!may_need_commit(context.worker.connection, *access)) return {};
        return context.request_retry_action(RetryAction::kBorrowWriter);
      });
  if (!result && is_temporary(result.error())) return;
  if (!result && result.error().code != ESTALE) {
    spdlog::warn("cannot store the last use of inode {}: {}", to_integer(inode),
                 describe_error(result.error()));
  }
  volume.get_pending_accesses().remove_entry(inode, *access);
}

void flush_overdue_access_times(Volume& volume, const std::stop_token& stop_token,
                                std::chrono::nanoseconds min_age) {
  const Timestamp now = volume.get_clock().get_time();
  const auto is_overdue = [&](const PendingAccess& access) {
    return std::abs(now - access.creation_time) >= min_age.count();
  };
  std::vector<InodeNumber> inodes = volume.get_pending_accesses().select_inodes(is_overdue);
  for (const auto group : group_inodes(volume.get_layout(), inodes, kAccessesPerCommit)) {
    if (group.size() > 1) save_access_group(volume, stop_token, group);
    for (const InodeNumber inode : group) save_pending_access(volume, stop_token, inode);
  }
}

void MountSupport::set_no_access_time(File& file, bool is_set) {
  file.state_->has_no_access_time.store(is_set, std::memory_order_relaxed);
}

void MountSupport::save_access_times(File& file, const Caller& caller) {
  save_pending_access(file.state_->volume, caller.stop_token, file.state_->get_inode_number());
}

}  // namespace poolfs

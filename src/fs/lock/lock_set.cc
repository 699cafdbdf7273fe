#include "fs/lock/lock_set.h"

#include <algorithm>

#include "fs/runtime/lease.h"
#include "host/host_table.h"

namespace poolfs {
namespace {

constexpr size_t kMaxLockRecords = 32;
// Host::claim() never generates it, so an entry with it is abandoned.
constexpr uint64_t kUnusedIncarnation = 1;

Result<TableEntry> find_lock_record(Context& context, InodeNumber inode, size_t index) {
  const auto name = static_cast<char>(index);
  return find_entry(context.txn, {RecordKind::kLocks, inode, {&name, 1}});
}

bool conflicts_with(const LockEntry& lock, const LockEntry& request) {
  return lock.state == LockState::kHeld && are_incompatible(lock, request) &&
         !is_held_by_requester(lock, request);
}

// True if the two ranges overlap or are adjacent.
bool are_mergeable(const LockEntry& left, const LockEntry& right) {
  return left.first_byte <= right.last_byte + 1 && right.first_byte <= left.last_byte + 1;
}

void extend_range(LockEntry& lock, const LockEntry& other) {
  lock.first_byte = std::min(lock.first_byte, other.first_byte);
  lock.last_byte = std::max(lock.last_byte, other.last_byte);
}

// Adds `lock`, merged with the neighbours that have its owner, type and handle.
void add_merged_lock(LockVector& locks, const LockEntry& lock) {
  LockEntry merged = lock;
  std::erase_if(locks, [&](const LockEntry& other) {
    const bool is_neighbour = is_held_by_requester(other, lock) && other.type == lock.type &&
                              other.handle == lock.handle && are_mergeable(other, lock);
    if (is_neighbour) extend_range(merged, other);
    return is_neighbour;
  });
  locks.push_back(merged);
}

// Replaces the owner's locks in the range of `request`. The owner's other handles keep their
// entries, which may then overlap, so that each fails if the lock is broken.
LockVector apply_request(const LockVector& locks, const LockEntry& request) {
  LockVector result(locks.get_allocator());
  std::vector<LockEntry> converted_locks;
  for (const LockEntry& lock : locks) {
    if (!is_held_by_requester(lock, request) || !are_overlapping(lock, request) ||
        lock.type == request.type) {
      result.push_back(lock);
      continue;
    }
    if (lock.first_byte < request.first_byte)
      result.emplace_back(lock).last_byte = request.first_byte - 1;
    if (lock.last_byte > request.last_byte)
      result.emplace_back(lock).first_byte = request.last_byte + 1;
    if (lock.handle == request.handle) continue;
    LockEntry& converted = converted_locks.emplace_back(lock);
    converted.type = request.type;
    converted.first_byte = std::max(lock.first_byte, request.first_byte);
    converted.last_byte = std::min(lock.last_byte, request.last_byte);
  }
  if (request.type == LockType::kUnlock) return result;
  for (const LockEntry& lock : converted_locks) add_merged_lock(result, lock);
  // Covering the owner's whole range merges this handle's entries in it. That is a last resort: the
  // owner of a closed open file description can be reused before its handle is released.
  const bool is_near_limit = result.size() >= (kMaxLockRecords - 1) * kLocksPerRecord;
  add_merged_lock(result, is_near_limit ? merge_owner_range(result, request) : request);
  return result;
}

PartitionAllocator& get_allocator(const Context& context, const LockSet& set) {
  return context.get_allocator(context.layout.get_home_partition(set.inode));
}

// A small lock record takes a block if no record is free, since a page fault and a directory's
// flock() cannot report ENOLCK. R8: one that replaces a block must not take an emergency record.
Result<Heap> choose_heap(Context& context, const LockSet& set, size_t lock_count,
                         bool is_record_replaced) {
  const Heap heap = Allocator::get_record_heap(sizeof(LockRecord) + lock_count * sizeof(LockEntry));
  if (heap != Heap::kRecord || is_record_replaced) return heap;
  return TRY(get_allocator(context, set).try_require(Heap::kRecord, 1)) ? heap : Heap::kData;
}

Result<bool> has_space_for(Context& context, const LockSet& set, size_t lock_count) {
  if (lock_count > kMaxLockRecords * kLocksPerRecord) return false;
  PerHeap<uint32_t> unit_counts;
  for (size_t start = 0; start < lock_count; start += kLocksPerRecord) {
    const size_t count = std::min(lock_count - start, kLocksPerRecord);
    ++unit_counts[TRY(choose_heap(context, set, count, false))];
  }
  for (const Heap heap : kHeaps) {
    if (unit_counts[heap] > 0 &&
        !TRY(get_allocator(context, set).try_require(heap, unit_counts[heap])))
      return false;
  }
  return true;
}

Result<void> remove_excess_queue_entries(Context& context, const LockSet& set, LockVector& locks) {
  if (locks.size() <= set.locks.size() || std::ranges::none_of(locks, &LockEntry::is_queued) ||
      TRY(has_space_for(context, set, locks.size()))) {
    return {};
  }
  for (auto entry = locks.end(); entry != locks.begin() && locks.size() > set.locks.size();) {
    if ((--entry)->is_queued()) entry = locks.erase(entry);
  }
  return {};
}

// Gives each entry of `locks` that is also in `set` its old index, so that few records change. New
// entries fill the gaps. A remaining gap keeps an abandoned entry, or gets one. `locks` must have
// no more entries than `set`.
Result<void> keep_entry_indices(Context& context, const LockSet& set, LockVector& locks) {
  LockVector result(set.locks, context.txn.get_arena());
  std::vector<LockEntry*> gaps;
  std::vector<LockEntry*> abandoned_entries;
  for (LockEntry& entry : result) {
    if (const auto match = std::ranges::find(locks, entry); match != locks.end()) {
      locks.erase(match);
    } else if (TRY(load_owner_state(context, set, entry)) == HostState::kDead) {
      abandoned_entries.push_back(&entry);
    } else {
      gaps.push_back(&entry);
      entry = {.incarnation = kUnusedIncarnation};
    }
  }
  std::ranges::copy(abandoned_entries, std::back_inserter(gaps));
  for (size_t index = 0; index < locks.size(); ++index) *gaps[index] = locks[index];
  locks = std::move(result);
  return {};
}

std::span<const LockEntry> select_record_entries(std::span<const LockEntry> locks, size_t index) {
  locks = locks.subspan(std::min(locks.size(), index * kLocksPerRecord));
  return locks.first(std::min(locks.size(), kLocksPerRecord));
}

}  // namespace

void prefetch_locks(Context& context, InodeNumber inode) {
  constexpr char kFirstName = 0;
  prefetch_unique_entry(context.txn, {RecordKind::kLocks, inode, {&kFirstName, 1}});
}

Result<LockSet> load_locks(Context& context, InodeNumber inode) {
  LockSet set{inode, std::pmr::vector<TableEntry>(context.txn.get_arena()),
              LockVector(context.txn.get_arena())};
  while (set.entries.emplace_back(TRY(find_lock_record(context, inode, set.entries.size())))
             .is_present) {
    if (set.entries.size() > kMaxLockRecords) {
      return make_corruption_error("inode {} has too many lock records", to_integer(inode));
    }
    std::ranges::copy(TRY(decode_locks(context.layout, set.entries.back().record)),
                      std::back_inserter(set.locks));
  }
  return set;
}

Result<void> store_locks(Context& context, LockSet& set, LockVector& locks) {
  TRY(remove_excess_queue_entries(context, set, locks));
  if (std::ranges::equal(locks, set.locks)) return {};
  // R8: closing a gap rewrites every later record, for which the emergency reserve is too small.
  if (locks.size() > kLocksPerRecord && locks.size() <= set.locks.size() &&
      !TRY(has_space_for(context, set, locks.size()))) {
    TRY(keep_entry_indices(context, set, locks));
  }
  const size_t record_count = divide_up(locks.size(), kLocksPerRecord);
  if (record_count > kMaxLockRecords) return make_error(ENOLCK);
  while (set.entries.size() < record_count) {
    set.entries.push_back(TRY(find_lock_record(context, set.inode, set.entries.size())));
  }
  Transaction& txn = context.txn;
  // R2: every change of the locks writes the slot of the first record.
  TRY(add_entry_to_write_set(txn, set.entries.front()));
  for (size_t index = 0; index < set.entries.size(); ++index) {
    const auto part = select_record_entries(locks, index);
    if (std::ranges::equal(part, select_record_entries(set.locks, index))) continue;
    TableEntry& entry = set.entries[index];
    const bool was_present = entry.is_present;
    if (was_present) TRY(context.get_allocator().free_record(entry.reference));
    if (index < record_count) {
      const LockRecord header{.inode = set.inode, .name = static_cast<char>(index)};
      const auto bytes = txn.build_table_record({get_bytes(header), std::as_bytes(part)});
      const Priority priority =
          locks.size() <= set.locks.size() ? Priority::kEmergency : Priority::kNormal;
      const bool is_record_replaced = priority == Priority::kEmergency && was_present &&
                                      entry.reference.get_heap() == Heap::kRecord;
      const Heap heap = TRY(choose_heap(context, set, part.size(), is_record_replaced));
      TRY(store_entry(txn, entry,
                      TRY(get_allocator(context, set).write_record(bytes, priority, heap)), bytes));
    } else if (was_present) {
      TRY(remove_entry(txn, entry));
    }
    // The first lock record has its reclaim bit set, so that sweeps find it and remove the locks of
    // dead hosts.
    if (index == 0 && was_present != entry.is_present)
      TRY(set_reclaim_bit(txn, entry.slot, entry.is_present));
  }
  return {};
}

Result<bool> remove_first_locks(Context& context, InodeNumber inode,
                                const std::function<bool(const LockEntry&)>& is_selected) {
  LockSet set = TRY(load_locks(context, inode));
  LockVector locks(context.txn.get_arena());
  std::optional<size_t> record_index;
  for (size_t index = 0; index < set.locks.size(); ++index) {
    const size_t current_index = index / kLocksPerRecord;
    if (record_index.value_or(current_index) == current_index && is_selected(set.locks[index])) {
      record_index = current_index;
    } else {
      locks.push_back(set.locks[index]);
    }
  }
  TRY(store_locks(context, set, locks));
  return record_index.has_value();
}

Result<HostState> load_owner_state(Context& context, const LockSet& set, const LockEntry& lock) {
  if (lock.incarnation == get_incarnation(context)) return HostState::kLive;
  const auto record =
      HostRecord::decode(TRY(context.txn.load(get_owner_word(context.layout, set.inode, lock))));
  // R10: a fenced host can commit until it is revoked, so its locks must be broken, not removed.
  if (record.state == HostState::kFenced && record.incarnation == lock.incarnation)
    return record.state;
  return record.is_joined_as(lock.incarnation) ? record.state : HostState::kDead;
}

Result<LockVector> select_unabandoned_locks(Context& context, const LockSet& set) {
  LockVector locks(context.txn.get_arena());
  for (const LockEntry& lock : set.locks) {
    if (TRY(load_owner_state(context, set, lock)) != HostState::kDead) locks.push_back(lock);
  }
  return locks;
}

LockEntry make_lock_entry(const Context& context, OpenFile& file, const FileLock& lock,
                          LockKind kind) {
  if (uint32_t no_number = 0; file.handle_number == no_number) {
    file.handle_number.compare_exchange_strong(no_number, file.volume.generate_handle_number());
  }
  return {.incarnation = get_incarnation(context),
          .owner = lock.owner,
          .first_byte = lock.is_flock ? FileLock().first_byte : lock.first_byte,
          .last_byte =
              lock.is_flock ? FileLock().last_byte : std::min(lock.last_byte, FileLock().last_byte),
          .handle = file.handle_number,
          .pid = lock.pid,
          .host = context.host.get_index(),
          .type = lock.type,
          .kind = kind};
}

LockingHandles list_locking_handles(const Context& context, InodeNumber inode,
                                    const LockVector& locks) {
  LockingHandles handles{inode, get_incarnation(context), {}};
  for (const LockEntry& lock : locks) {
    if (lock.incarnation == handles.incarnation) handles.handle_numbers.push_back(lock.handle);
  }
  return handles;
}

Result<void> check_not_broken(const Context& context, const OpenFile& file, const LockSet& set) {
  const bool is_fenced = has_lost_lock(file, get_incarnation(context));
  if (is_fenced || std::ranges::any_of(set.locks, [&](const LockEntry& lock) {
        return lock.state == LockState::kBroken && is_set_through(lock, file);
      })) {
    return make_error(EIO, "a lock on inode {} was broken while this host was expired",
                      to_integer(set.inode));
  }
  return {};
}

Result<std::optional<LockEntry>> find_live_conflict(Context& context, const LockSet& set,
                                                    const LockVector& locks,
                                                    const LockEntry& request) {
  std::optional<LockEntry> conflict;
  for (const LockEntry& lock : locks) {
    if (!conflicts_with(lock, request)) continue;
    if (TRY(load_owner_state(context, set, lock)) != HostState::kLive) continue;
    if (lock.close_sequence == 0) return lock;
    if (!conflict) conflict = lock;
  }
  return conflict;
}

LockEntry merge_owner_range(const LockVector& locks, LockEntry lock) {
  for (LockEntry previous; std::exchange(previous, lock) != lock;) {
    for (const LockEntry& other : locks) {
      if (is_held_by_requester(other, lock) && other.type == lock.type &&
          are_mergeable(other, lock))
        extend_range(lock, other);
    }
  }
  return lock;
}

Result<void> grant_request(Context& context, OpenFile& file, LockVector& locks,
                           const LockEntry& request) {
  if (request.type != LockType::kUnlock)
    TRY(renew_expired_lease(context, context.layout.get_home_partition(file.get_inode_number())));
  for (LockEntry& other : locks) {
    if (!conflicts_with(other, request)) continue;
    TRY(context.txn.add_to_write_set(
        get_owner_word(context.layout, file.get_inode_number(), other)));
    other.state = LockState::kBroken;
    // The holder of a mapping lock polls only the content version.
    if (other.kind == LockKind::kMapping)
      TRY(add_entry_to_write_set(context.txn,
                                 TRY(load_inode(context, file.get_inode_number())).entry));
  }
  // Set this before the commit. Otherwise a concurrent write through `file` could skip
  // check_handle_locks() although the lock exists.
  if (request.type != LockType::kUnlock) {
    // An attempt of a fenced incarnation must not replace the value of its successor.
    const std::scoped_lock lock(file.lock_incarnation_mutex);
    if (file.lock_incarnation == 0 || !context.host.get_pool_context().is_fenced)
      file.lock_incarnation = request.incarnation;
  }
  locks = apply_request(locks, request);
  return {};
}

}  // namespace poolfs

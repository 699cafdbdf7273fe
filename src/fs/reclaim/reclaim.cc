#include "fs/reclaim/reclaim.h"

#include <algorithm>

#include "fs/data/file_data.h"
#include "fs/listing/overflow_trees.h"
#include "fs/lock/locks.h"
#include "fs/reclaim/free_inode.h"
#include "fs/state/partition_groups.h"
#include "host/worker/removal_log.h"

namespace poolfs {
namespace {

// A transaction takes on no further inode once its frees may need this many reservation slots.
constexpr size_t kMaxFreedSlots = 128;
// It also stops once it frees 1 / kMaxFreedDivisor of the data heap. Freed blocks go to the
// worker's reservation, where other hosts cannot allocate them.
constexpr uint64_t kMaxFreedDivisor = 256;

// All hosts of a partitioned pool together scan hazard slots for their own orphans at most once in
// this time. With 1,000 hosts, each scan transfers up to 160 kB.
constexpr std::chrono::microseconds kPoolScanInterval{500};

enum class Outcome {
  kSkipped,  // The slot holds nothing to reclaim.
  kDeferred,
  kUnfinished,
  kFinished,
};

Result<std::vector<SlotWord>> load_slots(Volume& volume, const std::stop_token& stop_token,
                                         std::span<const SlotIndex> slots) {
  return volume.run_with_connection(stop_token, [&](ReconnectingConnection& connection) {
    return load_used_slots(connection, slots);
  });
}

// Returns the `candidates` whose slot is unchanged since the previous sweep step. Their own hosts
// have reclaimed nearly all others by now.
Result<std::vector<SlotWord>> select_unchanged_slots(Volume& volume,
                                                     const std::stop_token& stop_token,
                                                     const std::vector<SlotWord>& candidates) {
  std::vector<SlotIndex> slots(candidates.size());
  std::ranges::transform(candidates, slots.begin(), &SlotWord::slot);
  auto words = TRY(load_slots(volume, stop_token, slots));
  auto candidate = candidates.begin();
  std::erase_if(words, [&](const SlotWord& current) {
    candidate = std::ranges::find(candidate, candidates.end(), current.slot, &SlotWord::slot);
    return candidate->word != current.word;
  });
  return words;
}

Result<Outcome> reclaim_inode(Context& context, Inode& inode, const Word& scanned_word,
                              std::span<const InodeNumber> protected_inodes) {
  // The slot may have been reused since it was queued. A further copy of a removed directory has no
  // reclaim bit: only its home copy, in whose partition the hazard slots are, frees it.
  if (!inode.has_reclaim_bit) return Outcome::kSkipped;
  // R9: `protected_inodes` is valid only for `scanned_word`, which was loaded before the hazard
  // scan. If the slot has changed, a host may have opened the inode since. Two cases need no scan:
  // an inode with kDeleting cannot be opened, and blocks beyond the size (kHasExcessBlocks) cannot
  // be read.
  const bool is_scanned =
      TRY(context.txn.load_original(get_inode_slot(context.layout, inode))) == scanned_word;
  if (inode.record.has_flag(kDeleting) ||
      (is_scanned && inode.record.is_orphan() &&
       !std::ranges::binary_search(protected_inodes, inode.record.number))) {
    return TRY(free_orphan(context, inode)) ? Outcome::kFinished : Outcome::kUnfinished;
  }
  if (!inode.record.has_flag(kHasExcessBlocks)) return Outcome::kDeferred;
  TRY(trim_excess_blocks(context, inode));
  TRY(store_inode(context, inode));
  return inode.record.needs_reclamation() ? Outcome::kUnfinished : Outcome::kFinished;
}

Result<void> prefetch_group(Transaction& txn, std::span<const SlotWord> group) {
  for (const SlotWord& slot : group) {
    if (txn.get_connection().is_remote()) txn.refresh(txn.get_layout().get_slot(slot.slot));
    prefetch_reclaim_bit(txn, slot.slot);
    txn.prefetch_record(RecordReference(slot.word.value));
  }
  std::pmr::vector<Transaction::GuardedRecord> records(txn.get_arena());
  for (const SlotWord& slot : group) {
    const PoolOffset address = txn.get_layout().get_slot(slot.slot);
    if (const uint64_t value = TRY(txn.load(address)))
      records.push_back({address, RecordReference(value)});
  }
  return txn.fetch_records(records);
}

// Deals with a prefix of `group` in one transaction, and returns an outcome for each of its slots.
Result<std::vector<Outcome>> reclaim_group(Context& context, std::span<const SlotWord> group,
                                           std::span<const InodeNumber> protected_inodes) {
  Transaction& txn = context.txn;
  TRY(prefetch_group(txn, group));
  std::vector<Outcome> outcomes;
  std::pmr::vector<std::optional<Inode>> inodes(txn.get_arena());
  inodes.reserve(group.size());
  for (const SlotWord& slot : group) {
    const TableEntry entry = TRY(load_entry_at(txn, slot.slot));
    if (!entry.is_present) {
      inodes.emplace_back();
      continue;
    }
    const EntryKey key = TRY(decode_key(entry.record));
    std::optional<Inode> inode;
    if (key.kind == RecordKind::kInode) inode = TRY(decode_inode_entry(context.layout, entry));
    // Only files with few extents share a transaction. A directory, a larger file or a lock record
    // may need most of the write set.
    const bool is_alone = !inode || inode->is_directory() || inode->record.tree_height > 0;
    if (is_alone && !inodes.empty()) break;
    if (!inode) {
      if (key.kind == RecordKind::kLocks) TRY(remove_abandoned_locks(context, key.owner));
      return std::vector{Outcome::kSkipped};
    }
    txn.refresh(get_inode_word(context.layout, *inode, kAccessTimeWord), kWordsPerLine);
    inodes.push_back(inode);
    if (is_alone) break;
  }
  const Allocator& allocator = context.get_allocator();
  const uint64_t max_block_count =
      context.layout.get_partition_capacity(Heap::kData) / kMaxFreedDivisor;
  for (std::optional<Inode>& inode : inodes) {
    const Word& scanned_word = group[outcomes.size()].word;
    outcomes.push_back(inode ? TRY(reclaim_inode(context, *inode, scanned_word, protected_inodes))
                             : Outcome::kSkipped);
    if (allocator.get_freed_slot_count() >= kMaxFreedSlots ||
        allocator.count_freed_units(Heap::kData) > max_block_count) {
      break;
    }
  }
  return outcomes;
}

// reclaim_scanned_slots() for `slots` of one partition.
Result<void> reclaim_in_partition(Volume& volume, const std::stop_token& stop_token,
                                  std::span<const SlotWord> slots, ReclaimProgress& progress,
                                  const WorkerLease* writer) {
  const auto partitions = PartitionSet::make(volume.get_layout().get_partition(slots.front().slot));
  const auto protected_inodes =
      TRY(volume.run_with_connection(stop_token, [&](ReconnectingConnection& connection) {
        return load_protected_inodes(connection, volume.get_hazards(), partitions);
      }));
  const Caller caller{.stop_token = stop_token};
  size_t group_size = volume.get_profile().reclaim_group_size;
  while (!slots.empty()) {
    const auto group = slots.first(std::min(slots.size(), group_size));
    const auto reclaim_on_worker = [&](const WorkerLease& lease) -> Result<std::vector<Outcome>> {
      auto result = TRY(volume.run_reclamation(lease, caller, [&](Context& context) {
        // Halve the group after each conflict. A large group shares reclaim bitmap words with many
        // other transactions, and could conflict for ever.
        const size_t count = group.size() >> std::min(context.txn.get_conflict_count(), 8U);
        return reclaim_group(context, group.first(std::max<size_t>(count, 1)), protected_inodes);
      }));
      TRY(lease.worker.allocator->return_surplus());
      return result;
    };
    auto outcomes = writer ? reclaim_on_worker(*writer)
                           : volume.run_with_worker(WorkerKind::kBackgroundWriter, stop_token,
                                                    reclaim_on_worker);
    if (!outcomes &&
        (outcomes.error().code == EINTR || get_retry_reason(outcomes) == RetryReason::kFenced)) {
      return tl::make_unexpected(outcomes.error());
    }
    if (!outcomes && std::exchange(group_size, 1) > 1) continue;
    if (!outcomes) {
      if (outcomes.error().code != ENOSPC && !progress.first_error)
        progress.first_error = outcomes.error();
      outcomes = std::vector{Outcome::kSkipped};
    }
    for (const Outcome outcome : *outcomes) {
      if (outcome == Outcome::kDeferred) progress.deferred_slots.push_back(slots.front().slot);
      if (outcome == Outcome::kUnfinished) progress.unfinished_slots.push_back(slots.front().slot);
      if (outcome == Outcome::kFinished) ++progress.finished_count;
      slots = slots.subspan(1);
    }
  }
  return {};
}

// Scans the hazard slots, and then frees as much of each of `slots` as one transaction can. The
// words of `slots` must have been loaded before this call (R9). If `writer` is null, each
// transaction borrows a worker.
Result<void> reclaim_scanned_slots(Volume& volume, const std::stop_token& stop_token,
                                   std::vector<SlotWord> slots, ReclaimProgress& progress,
                                   const WorkerLease* writer = nullptr) {
  const auto get_partition = [&](const SlotWord& slot) {
    return volume.get_layout().get_partition(slot.slot);
  };
  for (const auto group : group_by_partition(std::span(slots), slots.size(), get_partition))
    TRY(reclaim_in_partition(volume, stop_token, group, progress, writer));
  return {};
}

Result<void> reclaim_slots(Volume& volume, const std::stop_token& stop_token,
                           std::vector<SlotIndex> slots, ReclaimProgress& progress) {
  const auto get_partition = [&](SlotIndex slot) {
    return volume.get_layout().get_partition(slot);
  };
  for (const auto part : group_by_partition(std::span(slots), kSlotsPerHazardScan, get_partition)) {
    std::vector<SlotIndex> pending(part.begin(), part.end());
    while (!pending.empty()) {
      TRY(reclaim_scanned_slots(volume, stop_token, TRY(load_slots(volume, stop_token, pending)),
                                progress));
      pending = std::exchange(progress.unfinished_slots, {});
    }
  }
  return {};
}

// Returns each of `slots` to the queue unless its partition is due for a scan of its hazard slots.
void postpone_recently_scanned(Volume& volume, std::chrono::nanoseconds now,
                               std::vector<SlotIndex>& slots) {
  const Layout& layout = volume.get_layout();
  const auto interval =
      kPoolScanInterval * volume.get_membership().get_host_count() * layout.get_partition_count();
  const auto get_partition = [&](SlotIndex slot) { return layout.get_partition(slot); };
  std::vector<SlotIndex> due_slots;
  std::vector<SlotIndex> later_slots;
  for (const auto group : group_by_partition(std::span(slots), slots.size(), get_partition)) {
    const bool is_due =
        volume.get_orphans().begin_visit(get_partition(group.front()), now, interval);
    std::ranges::copy(group, std::back_inserter(is_due ? due_slots : later_slots));
  }
  volume.get_orphans().return_due(std::move(later_slots));
  slots = std::move(due_slots);
}

Result<void> report_progress(Volume& volume, const ReclaimProgress& progress) {
  volume.add_reclaimed_inodes(progress.finished_count);
  if (progress.first_error) return tl::make_unexpected(*progress.first_error);
  return {};
}

}  // namespace

Result<ReclaimProgress> reclaim_into_reservation(Volume& volume, const std::stop_token& stop_token,
                                                 const WorkerLease& writer,
                                                 std::span<const SlotIndex> slots) {
  ReclaimProgress progress;
  TRY(reclaim_scanned_slots(volume, stop_token, TRY(load_slots(volume, stop_token, slots)),
                            progress, &writer));
  volume.add_reclaimed_inodes(progress.finished_count);
  std::vector<SlotIndex> remaining_slots = progress.deferred_slots;
  std::ranges::copy(progress.unfinished_slots, std::back_inserter(remaining_slots));
  // Only the reclaimer's visits measure for how long an orphan stays open.
  std::vector<SlotIndex> freed_slots(slots.begin(), slots.end());
  std::ranges::sort(remaining_slots);
  std::erase_if(freed_slots,
                [&](SlotIndex slot) { return std::ranges::binary_search(remaining_slots, slot); });
  volume.get_orphans().discount_orphans(freed_slots);
  return progress;
}

Result<void> reclaim_own_orphans(Volume& volume, const std::stop_token& stop_token,
                                 std::chrono::nanoseconds grace_period) {
  OrphanQueue& queue = volume.get_orphans();
  ReclaimProgress progress;
  const auto now = volume.get_environment().get_monotonic_time();
  std::vector<SlotIndex> slots = queue.take_due(now, grace_period);
  if (volume.get_layout().is_partitioned() && grace_period.count() > 0)
    postpone_recently_scanned(volume, now, slots);
  const Result<void> result = reclaim_slots(volume, stop_token, slots, progress);
  // A slot can be queued twice, and must be visited once.
  std::ranges::sort(slots);
  slots.erase(std::ranges::unique(slots).begin(), slots.end());
  if (queue.discount_orphans(slots, progress.deferred_slots))
    volume.get_tree_counters().mark_changed();
  for (const SlotIndex slot : progress.deferred_slots) queue.push(slot);
  TRY(result);
  return report_progress(volume, progress);
}

Result<void> reclaim_pool(Volume& volume, const std::stop_token& stop_token, ReclaimScope scope) {
  std::vector<RemovalLogState> removal_logs;
  if (scope == ReclaimScope::kEverything) {
    TRY(volume.run_with_worker(WorkerKind::kBackgroundWriter, stop_token, [&](const auto& lease) {
      return release_retained_names(volume, stop_token, lease, kAllHeaps);
    }));
    removal_logs = TRY(volume.run_with_connection(stop_token, load_removal_log_states));
  }
  for (uint32_t owner = 0; owner < removal_logs.size(); ++owner) {
    if (removal_logs[owner].count == 0) continue;
    TRY(volume.run_with_worker(WorkerKind::kBackgroundWriter, stop_token,
                               [&](const WorkerLease& lease) {
                                 return release_removal_log(lease.worker, WorkerIndex{owner});
                               }));
  }
  TRY(reclaim_own_orphans(volume, stop_token, {}));
  const auto slots =
      TRY(volume.run_with_connection(stop_token, [](ReconnectingConnection& connection) {
        return scan_reclaim_bitmap(connection);
      }));
  ReclaimProgress progress;
  TRY(reclaim_slots(volume, stop_token, slots, progress));
  TRY(return_reservations(volume, stop_token));
  return report_progress(volume, progress);
}

Result<bool> return_reservations(Volume& volume, const std::stop_token& stop_token,
                                 const HeapSet& heaps) {
  bool has_returned = false;
  WorkerPool& workers = volume.get_workers();
  for (size_t index = 0; index < workers.get_writer_count(); ++index) {
    const auto lease = workers.try_borrow_worker(index, stop_token);
    if (!lease || !lease->worker.allocator->has_returnable_units(heaps)) continue;
    has_returned = true;
    auto result = lease->worker.allocator->return_reservation(heaps);
    // The recovery of a fenced incarnation returns its reservations.
    if (!result && get_retry_reason(result) != RetryReason::kFenced)
      return tl::make_unexpected(result.error());
  }
  return has_returned;
}

Result<void> advance_sweep(Volume& volume, const std::stop_token& stop_token, OrphanSweep& sweep) {
  ReclaimProgress progress;
  const auto candidates =
      TRY(select_unchanged_slots(volume, stop_token, std::exchange(sweep.candidates, {})));
  TRY(reclaim_scanned_slots(volume, stop_token, candidates, progress));
  TRY(reclaim_slots(volume, stop_token, std::exchange(progress.unfinished_slots, {}), progress));

  const uint64_t word_count = volume.get_profile().words_per_sweep_step;
  const uint64_t step_count = divide_up(volume.get_layout().get_reclaim_word_count(), word_count);
  sweep.step =
      (sweep.step ? *sweep.step + 1 : volume.get_environment().generate_random()) % step_count;
  const auto slots =
      TRY(volume.run_with_connection(stop_token, [&](ReconnectingConnection& connection) {
        return scan_reclaim_bitmap(connection, *sweep.step * word_count, word_count);
      }));
  sweep.candidates = TRY(load_slots(volume, stop_token, slots));
  return report_progress(volume, progress);
}

}  // namespace poolfs

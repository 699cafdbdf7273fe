#include "fs/eviction/space_search.h"

#include <algorithm>
#include <random>

#include "fs/eviction/evictor.h"
#include "fs/listing/overflow_trees.h"
#include "fs/reclaim/reclaim.h"
#include "host/worker/removal_log.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

// Each step takes twice as many orphans as the previous one. Smaller steps fragment the data heap.
constexpr size_t kFirstStepSize = 96;
constexpr size_t kFirstEvictionStepSize = 32;
// If other hosts have this fraction of a heap in transient units, their orphans precede eviction.
constexpr double kMinTransientFraction = 1.0 / 32;

// Each retry_*() returns true once the operation has its result.
class SpaceSearch {
 public:
  SpaceSearch(Volume& volume, const std::stop_token& stop_token, const WorkerLease& writer,
              SpaceConsumer consumer, const std::function<bool()>& retry_operation)
      : volume_(volume),
        stop_token_(stop_token),
        writer_(writer),
        consumer_(consumer),
        retry_operation_(retry_operation) {}

  Result<void> run_search() {
    // Once the operation has enough of one heap, it may find another exhausted. So search again for
    // as long as `exhausted_heaps_` grows, or another partition is exhausted.
    std::optional<HeapSet> searched_heaps;
    for (PartitionSet searched_partitions; !searched_heaps ||
                                           searched_heaps->values != exhausted_heaps_.values ||
                                           !(get_partitions() - searched_partitions).empty();) {
      searched_heaps = exhausted_heaps_;
      searched_partitions = searched_partitions | get_partitions();
      if (TRY(retry_with_each_source())) return {};
    }
    // The search has failed. Return the units that it has freed, which may suffice for a smaller
    // request.
    TRY(allocator_.return_reservation(exhausted_heaps_));
    if (first_error_) return tl::make_unexpected(*first_error_);
    return {};
  }

 private:
  // Those that lack space. If no heap is exhausted, the table is, in an unknown partition.
  PartitionSet get_partitions() const {
    return exhausted_partitions_.empty() ? volume_.get_layout().get_partitions()
                                         : exhausted_partitions_;
  }

  bool retry_operation() {
    // Restore the operation's `skips_full_scan_`, which each Volume::run_reclamation() of the
    // search clears in the allocator.
    allocator_.set_skips_full_scan(skips_full_scan_);
    if (retry_operation_()) return true;
    for (const Heap heap : kHeaps) exhausted_heaps_[heap] |= allocator_.get_exhausted_heaps()[heap];
    exhausted_partitions_ = allocator_.get_exhausted_partitions();
    lacks_records_ = allocator_.get_exhausted_heaps()[Heap::kRecord];
    return false;
  }

  // The sources are in the order of their cost to other hosts.
  Result<bool> retry_with_each_source() {
    if ((TRY(return_reservations(volume_, stop_token_, exhausted_heaps_)) && retry_operation()) ||
        TRY(retry_with_orphans(volume_.get_orphans().copy_slots())) ||
        (TRY(has_transient_space_on_other_hosts()) && TRY(retry_with_all_orphans()))) {
      return true;
    }
    if (!consumer_.may_evict) return false;
    if (TRY(retry_with_eviction(EvictionScope::kUnprotectedTrees)) ||
        (std::exchange(skips_full_scan_, false) && retry_operation()) ||
        TRY(retry_with_all_orphans()) || TRY(retry_with_retained_names()) ||
        TRY(retry_with_removed_records()) || TRY(retry_with_eviction(EvictionScope::kOwnTree))) {
      return true;
    }
    // Make a last attempt: other hosts may have freed orphans during this search, which then did
    // not find them.
    TRY(return_reservations(volume_, stop_token_, exhausted_heaps_));
    return retry_operation();
  }

  Result<bool> retry_with_all_orphans() {
    ReconnectingConnection& connection = writer_.worker.connection;
    // An orphan can have blocks in any partition.
    std::vector<SlotIndex> slots = TRY(scan_reclaim_bitmap(connection));
    // Take the orphans in random order, so that concurrent searches of other hosts rarely conflict.
    std::ranges::shuffle(slots, std::minstd_rand(connection.generate_random()));
    return retry_with_orphans(std::move(slots));
  }

  Result<bool> retry_with_orphans(std::vector<SlotIndex> slots) {
    for (size_t step_size = kFirstStepSize; !slots.empty();
         step_size = std::min(2 * step_size, kSlotsPerHazardScan)) {
      const size_t count = std::min(step_size, slots.size());
      const ReclaimProgress progress = TRY(
          reclaim_into_reservation(volume_, stop_token_, writer_, std::span(slots).last(count)));
      if (!first_error_) first_error_ = progress.first_error;
      const size_t remaining_count = slots.size() - count;
      slots.resize(remaining_count);
      std::ranges::copy(progress.unfinished_slots, std::back_inserter(slots));
      const bool has_progress = progress.finished_count > 0 || slots.size() > remaining_count;
      if (has_progress && retry_operation()) return true;
    }
    return false;
  }

  // Sends no batch.
  bool may_have_trees() const {
    const auto word =
        find_recent_word(writer_.worker.connection, volume_.get_layout().get_cache_tree_word());
    return !word || word->value != 0;
  }

  Result<bool> retry_with_eviction(EvictionScope scope) {
    if (!may_have_trees()) return false;
    Evictor& evictor = volume_.get_evictor();
    for (size_t step_size = kFirstEvictionStepSize; TRY(evictor.evict_for_operation(
             stop_token_, writer_, consumer_, scope,
             {exhausted_heaps_[Heap::kData], get_partitions()}, step_size));
         step_size = std::min(2 * step_size, kSlotsPerHazardScan)) {
      if (retry_operation()) return true;
    }
    return false;
  }

  Result<bool> has_transient_space_on_other_hosts() const {
    if (!may_have_trees()) return false;  // No host has published it.
    ReconnectingConnection& connection = writer_.worker.connection;
    const TransientSpace space = TRY(load_other_transient_space(connection));
    return std::ranges::any_of(kHeaps, [&](Heap heap) {
      const auto capacity = static_cast<double>(connection.get_pool_context().get_capacity(heap));
      return exhausted_heaps_[heap] && space.unit_counts[heap] >= kMinTransientFraction * capacity;
    });
  }

  Result<bool> retry_with_retained_names() {
    return TRY(release_retained_names(volume_, stop_token_, writer_, exhausted_heaps_)) &&
           retry_operation();
  }

  // Frees the records in the removal logs, but only if records are exhausted. It can restart
  // listings, and a full data heap is when `prune` needs its listings to finish.
  Result<bool> retry_with_removed_records() {
    for (const PartitionIndex partition : get_partitions()) {
      if (lacks_records_ && TRY(retry_with_removal_logs(partition))) return true;
    }
    return false;
  }

  Result<bool> retry_with_removal_logs(PartitionIndex partition) {
    const auto removal_logs =
        TRY(load_partition_removal_logs(writer_.worker.connection, partition));
    const uint64_t first_owner = writer_.worker.connection.generate_random();
    for (size_t index = 0; index < removal_logs.size() && lacks_records_; ++index) {
      const auto owner = static_cast<uint32_t>((first_owner + index) % removal_logs.size());
      if (removal_logs[owner].count == 0) continue;
      // Otherwise `partition` would seem to be the emptiest, and its records would go to inodes,
      // which unlike names could use another.
      uint64_t released_count = 0;
      for (const PartitionIndex other : volume_.get_layout().get_partitions()) {
        released_count += TRY(release_removal_log(
            writer_.worker, volume_.get_layout().get_worker_area(WorkerIndex{owner}, other)));
      }
      if (released_count > 0 && retry_operation()) return true;
    }
    return false;
  }

  Volume& volume_;
  const std::stop_token& stop_token_;
  const WorkerLease& writer_;
  const SpaceConsumer consumer_;
  const std::function<bool()>& retry_operation_;
  Allocator& allocator_ = *writer_.worker.allocator;
  bool skips_full_scan_ = allocator_.skips_full_scan();
  HeapSet exhausted_heaps_ = allocator_.get_exhausted_heaps();  // In any attempt of the operation.
  bool lacks_records_ = exhausted_heaps_[Heap::kRecord];        // In its latest attempt.
  PartitionSet exhausted_partitions_ = allocator_.get_exhausted_partitions();  // The same.
  std::optional<Error> first_error_;  // Of a damaged orphan. It replaces ENOSPC.
};

}  // namespace

Result<void> search_for_space(Volume& volume, const std::stop_token& stop_token,
                              const WorkerLease& writer, SpaceConsumer consumer,
                              const std::function<bool()>& retry_operation) {
  return SpaceSearch(volume, stop_token, writer, consumer, retry_operation).run_search();
}

}  // namespace poolfs

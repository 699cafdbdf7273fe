#include "fs/space_search.h"

#include <algorithm>
#include <random>

#include "fs/reclaim.h"
#include "host/retire_ring.h"

namespace poolfs {
namespace {

// Each step takes twice as many orphans as the previous one. Smaller steps fragment the data heap.
constexpr size_t kFirstStepSize = 96;
// An open orphan that is being written changes during every step.
constexpr int kMaxChangeCount = 4;

// Each source of space returns true once the operation has its result.
class SpaceSearch {
 public:
  SpaceSearch(Volume& volume, const std::stop_token& stop_token, const WorkerLease& writer,
              const std::function<bool()>& retry_operation)
      : volume_(volume),
        stop_token_(stop_token),
        writer_(writer),
        retry_operation_(retry_operation) {}

  // The sources are in the order of their cost to other hosts.
  Result<void> try_all_sources() {
    if (TRY(try_idle_workers()) || TRY(try_own_orphans()) || TRY(try_all_orphans()) ||
        TRY(try_retire_rings())) {
      return {};
    }
    // Other reclaimers may have freed the orphans that this one did not find.
    TRY(return_reservations(volume_, stop_token_, scarce_heaps_));
    if (try_operation()) return {};
    // What this worker has gathered may be enough for another request.
    return allocator_.return_reservation(scarce_heaps_);
  }

 private:
  bool try_operation() {
    if (retry_operation_()) return true;
    for (const Heap heap : kHeaps) scarce_heaps_[heap] |= allocator_.get_exhausted_heaps()[heap];
    return false;
  }

  Result<bool> try_idle_workers() {
    return TRY(return_reservations(volume_, stop_token_, scarce_heaps_)) && try_operation();
  }

  Result<bool> try_own_orphans() { return try_orphans(volume_.get_orphans().copy_slots()); }

  Result<bool> try_all_orphans() {
    Channel& channel = writer_.worker.channel;
    auto slots = TRY(scan_reclaim_bitmap(channel));
    // Other hosts search the same bitmap.
    std::ranges::shuffle(slots, std::minstd_rand(channel.generate_random()));
    return try_orphans(std::move(slots));
  }

  Result<bool> try_orphans(std::vector<SlotIndex> slots) {
    int change_count = 0;
    for (size_t step_size = kFirstStepSize; !slots.empty();
         step_size = std::min(2 * step_size, kSlotsPerHazardScan)) {
      const size_t count = std::min(step_size, slots.size());
      const ReclaimProgress progress = TRY(
          reclaim_into_reservation(volume_, stop_token_, writer_, std::span(slots).last(count)));
      slots.resize(slots.size() - count);
      if (!progress.changed_slots.empty() && change_count++ < kMaxChangeCount) {
        std::ranges::copy(progress.changed_slots, std::back_inserter(slots));
      }
      std::ranges::copy(progress.unfinished_slots, std::back_inserter(slots));
      const bool has_freed = progress.finished_count > 0 || !progress.unfinished_slots.empty();
      if (has_freed && try_operation()) return true;
    }
    return false;
  }

  // Releasing a ring restarts listings, which a pruner needs most when the data heap is full.
  Result<bool> try_retire_rings() {
    if (!scarce_heaps_[Heap::kRecord]) return false;
    const auto rings = TRY(load_ring_states(writer_.worker.channel));
    const uint64_t first_owner = writer_.worker.channel.generate_random();
    for (size_t index = 0; index < rings.size(); ++index) {
      const auto owner = static_cast<uint32_t>((first_owner + index) % rings.size());
      if (rings[owner].count > 0 && TRY(release_ring(writer_.worker, WorkerIndex{owner})) > 0 &&
          try_operation()) {
        return true;
      }
    }
    return false;
  }

  Volume& volume_;
  const std::stop_token& stop_token_;
  const WorkerLease& writer_;
  const std::function<bool()>& retry_operation_;
  Allocator& allocator_ = *writer_.worker.allocator;
  HeapSet scarce_heaps_ = allocator_.get_exhausted_heaps();  // In any attempt of the operation.
};

}  // namespace

Result<void> search_for_space(Volume& volume, const std::stop_token& stop_token,
                              const WorkerLease& writer,
                              const std::function<bool()>& retry_operation) {
  return SpaceSearch(volume, stop_token, writer, retry_operation).try_all_sources();
}

}  // namespace poolfs

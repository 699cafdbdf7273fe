// The workers of one incarnation: readers, the writers of its record, and borrowed writers.
//
// A WorkerPool gives each slot to one thread at a time, and only that thread may pass the slot to a
// function of this class.
#pragma once

#include <mutex>

#include "common/growing_array.h"
#include "host/worker/worker.h"
#include "host/worker/worker_ownership.h"

namespace poolfs {

struct alignas(kCacheLineSize) WorkerSlot {
  std::unique_ptr<Worker> worker;  // Replaced only under WorkerSet::mutex_.
  // False for a writer that is damaged, or whose acquisition or release was interrupted.
  bool is_usable = false;
  std::atomic<bool> is_recalled = false;  // A host has joined in the borrowed writer's record.
  uint32_t idle_sweep_count = 0;
  uint64_t commit_count = 0;              // At the previous sweep.
  uint32_t sweep_count_since_commit = 0;  // The commits of return_space() do not count.
};

class WorkerSet {
 public:
  WorkerSet(PoolContext& pool_context, HostIndex host)
      : pool_context_(pool_context),
        host_(host),
        is_claimed_(pool_context.layout.get_worker_count()) {}

  WorkerSlot& get_writer_slot(size_t index) { return writers_[index]; }
  size_t get_writer_slot_count() const { return writers_.size(); }
  // Returns null unless the writer is usable. The caller must have exclusive use of every slot.
  Worker* find_writer(WorkerIndex index);
  WorkerSlot& get_reader_slot(size_t index) { return readers_[index]; }
  // Includes the workers that have been removed.
  uint64_t get_counter(Counter counter) const;

  // The caller of the next two functions must have exclusive use of every slot.
  //
  // Acquires the workers whose owner word names this record, and the record's unowned ones. Returns
  // the error of the first damaged worker, if any. `was_dead` is false if the record was free.
  Result<std::optional<Error>> take_over_writers(ReconnectingConnection& connection, bool was_dead);
  Result<void> release_writers();

  void add_reader(WorkerSlot& empty_slot);
  // Takes an unowned worker of this record, or else of a free one. Returns false if there is none.
  Result<bool> add_writer(WorkerSlot& empty_slot, const std::stop_token* stop_token);
  // Empties the removal log and the reservation of a usable writer.
  static Result<void> return_space(Worker& writer);
  // Empties the slot. After a failure it must be called again.
  Result<void> remove_worker(WorkerSlot& slot);

  bool is_borrowed(const Worker& writer) const;
  // Sets `is_recalled` for each borrowed writer whose record is no longer free.
  Result<void> recall_writers(ReconnectingConnection& connection);

 private:
  void replace_worker(WorkerSlot& slot, std::unique_ptr<Worker> worker);
  // Returns false, and leaves the slot empty, if another host or thread was first.
  Result<bool> acquire_writer(WorkerSlot& empty_slot, const OwnerWord& word,
                              const std::stop_token* stop_token, bool was_dead = false);
  Result<std::vector<WorkerIndex>> list_candidates(ReconnectingConnection& connection,
                                                   PartitionSet partitions) const;
  // As add_writer(), among the records whose home is in `partitions`.
  Result<bool> add_writer_from(PartitionSet partitions, WorkerSlot& empty_slot,
                               const std::stop_token* stop_token);

  PoolContext& pool_context_;
  const HostIndex host_;
  GrowingArray<WorkerSlot> writers_;
  GrowingArray<WorkerSlot> readers_;
  // By worker index: the worker is in a slot, or was found damaged.
  std::vector<std::atomic<bool>> is_claimed_;
  mutable std::mutex mutex_;
  std::array<uint64_t, kCounterCount> removed_counts_{};
};

}  // namespace poolfs

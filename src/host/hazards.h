// R9: a hazard slot holds the number of an inode that its host has open, and keeps reclaimers from
// freeing it. specs/hazards.pml models the protocol.
#pragma once

#include <deque>

#include "host/host_table.h"

namespace poolfs {

struct HazardSlot {
  PartitionIndex partition{};
  uint32_t index = 0;
  // What the slot in the pool holds or is about to hold. It is set before the pool is written.
  std::atomic<InodeNumber> inode{};
  bool is_uncleared = false;  // The slot is free, but its copy in the pool still holds an inode.
};

// This process's copy of its hazard slots. After a fence, the next incarnation writes it into its
// own record. Thread-safe.
class HazardTable {
 public:
  explicit HazardTable(const Layout& layout)
      : capacity_(layout.get_geometry().hazard_slots_per_host),
        partitions_(layout.get_partition_count()) {}

  // Fails with ENFILE when all slots of `partition` are in use. Fails with kConflict, so that the
  // caller retries, if clear_slots() is about to free some.
  Result<HazardSlot*> acquire_slot(PartitionIndex partition);
  // `slot` and its copy in the pool must have been cleared.
  void release_slot(HazardSlot& slot);
  // Frees `slot` without writing to the pool. Its old inode stays protected until the slot's next
  // user overwrites it, or clear_slots() clears it.
  void release_uncleared_slot(HazardSlot& slot);
  // Clears the uncleared slots of `partitions`. Sends nothing if there is none.
  Result<void> clear_slots(ReconnectingConnection& connection, PartitionSet partitions);
  // Returns the content of each slot of `partition` that has ever been used.
  std::vector<InodeNumber> copy_slots(PartitionIndex partition);

 private:
  struct Partition {
    std::deque<HazardSlot> slots;
    std::vector<HazardSlot*> free_slots;
    size_t clearing_count = 0;
  };

  const uint32_t capacity_;  // Of each partition.
  std::mutex mutex_;
  std::vector<Partition> partitions_;
};

// Returns the occupied hazard slots of the hosts whose index `is_selected` accepts. `hosts` is
// from load_partition_hosts().
Result<std::vector<InodeNumber>> read_hazard_slots(
    ReconnectingConnection& connection, PartitionIndex partition, std::span<const HostWords> hosts,
    const std::function<bool(uint32_t)>& is_selected);

// Returns, sorted, the inodes of `partitions` that the unexpired hosts have open. The caller has
// already loaded the entries that it intends to free.
Result<std::vector<InodeNumber>> load_protected_inodes(ReconnectingConnection& connection,
                                                       HazardTable& own_hazards,
                                                       PartitionSet partitions);

}  // namespace poolfs

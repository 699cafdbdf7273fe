// Moves a file's reserved blocks into the reservation of one worker, where no other host can take
// them, and gives the file back those that are left.
//
// Invariant: the host's BlockTransferRecord is in the pool before the first block moves, and until
// the last one is back. So the next owner of a dead host's record can complete the transfer.
#pragma once

#include <vector>

#include "fs/preallocation/unwritten_extents.h"
#include "host/block_transfer_record.h"

namespace poolfs {

class BlockTransfer {
 public:
  BlockTransfer(Volume& volume, const WorkerLease& writer, InodeNumber inode)
      : volume_(volume), writer_(writer), record_{.inode = inode} {}
  BlockTransfer(const BlockTransfer&) = delete;
  BlockTransfer& operator=(const BlockTransfer&) = delete;

  // Completes the transfer that the previous owner of `host`'s record has left, if any. No worker
  // of `host` may have been used yet.
  static Result<void> complete_abandoned_block_transfer(Volume& volume, Host& host);

  // Must precede borrow_blocks(), for at most `data_blocks` and `spare_count` spare blocks. The
  // caller holds Volume::get_block_transfer_lock(), since a host has one BlockTransferRecord.
  Result<void> begin_block_transfer(BlockRange data_blocks, uint64_t spare_count);
  // Frees up to `max_count` unwritten blocks of `range` into the reservation of the writer. Returns
  // their count, which is below `max_count` only if `range` has no more.
  Result<uint64_t> borrow_blocks(BlockRange range, uint64_t max_count);
  // Fails in an outage or after a fence. The writer then keeps the blocks.
  Result<void> complete_block_transfer();
  // Leaves the blocks to complete_deferred_block_transfer(), which precedes the writer's next
  // operation.
  void defer_completion();
  static Result<void> complete_deferred_block_transfer(Volume& volume, const WorkerLease& writer);

 private:
  PartitionAllocator& get_partition_allocator() const;
  BlockTransfer(Volume& volume, const WorkerLease& writer, const BlockTransferRecord& record)
      : volume_(volume), writer_(writer), record_(record) {
    assume_all_borrowed();
  }

  // For a transfer of which it is unknown how far it got.
  void assume_all_borrowed();
  Result<void> return_all_blocks();
  Result<void> return_blocks(BlockRange range, uint64_t max_count);

  Volume& volume_;
  const WorkerLease& writer_;
  BlockTransferRecord record_;
  std::vector<BlockRange> borrowed_ranges_;
};

}  // namespace poolfs

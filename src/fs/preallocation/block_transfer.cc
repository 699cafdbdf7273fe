#include "fs/preallocation/block_transfer.h"

#include <algorithm>

namespace poolfs {
namespace {

bool is_outage(const Error& error) { return translate_error(error, {}).value().is_outage; }

}  // namespace

Result<void> BlockTransfer::complete_abandoned_block_transfer(Volume& volume, Host& host) {
  const auto record =
      TRY(load_block_transfer_record(host.get_monitor_connection(), host.get_index()));
  if (!record) return {};
  Worker* worker = host.get_workers().find_writer(record->worker);
  if (worker == nullptr)
    return store_block_transfer_record(host.get_monitor_connection(), host.get_index(), {});
  const WorkerLease writer{{}, host, *worker};
  return BlockTransfer(volume, writer, *record).complete_block_transfer();
}

PartitionAllocator& BlockTransfer::get_partition_allocator() const {
  return writer_.worker.allocator->get_partition(
      volume_.get_layout().get_home_partition(record_.inode));
}

Result<void> BlockTransfer::begin_block_transfer(BlockRange data_blocks, uint64_t spare_count) {
  record_.first_block = data_blocks.first;
  record_.end_block = data_blocks.end;
  record_.spare_count = spare_count;
  record_.worker = writer_.worker.txn.get_worker().value_or(kNoWorker);
  TRY(store_block_transfer_record(writer_.worker.connection, writer_.host.get_index(), record_));
  writer_.worker.allocator->set_keeps_surplus(true);
  return {};
}

void BlockTransfer::assume_all_borrowed() {
  writer_.worker.allocator->set_keeps_surplus(true);
  borrowed_ranges_ = {{record_.first_block, record_.end_block},
                      {kSpareBlocks.first, kSpareBlocks.first + record_.spare_count}};
}

Result<uint64_t> BlockTransfer::borrow_blocks(BlockRange range, uint64_t max_count) {
  uint64_t count = 0;
  while (count < max_count) {
    const auto free_blocks = [&](Context& context) -> Result<BlockRange> {
      Inode inode = TRY(load_unrecovered_inode(context, record_.inode));
      return free_unwritten_blocks(context, inode, range,
                                   std::min(max_count - count, kBlocksPerTransaction));
    };
    const Result<BlockRange> freed = volume_.run_reclamation(writer_, {}, free_blocks);
    if (!freed) {
      if (is_outage(freed.error())) assume_all_borrowed();
      return tl::make_unexpected(freed.error());
    }
    if (freed->first == freed->end) break;
    borrowed_ranges_.push_back(*freed);
    count += freed->end - freed->first;
  }
  return count;
}

Result<void> BlockTransfer::complete_block_transfer() {
  TRY(return_all_blocks());
  return store_block_transfer_record(writer_.worker.connection, writer_.host.get_index(), {});
}

void BlockTransfer::defer_completion() {
  if (writer_.worker.allocator->keeps_surplus())
    get_worker_state(writer_.worker).deferred_block_transfer = record_;
}

// The BlockTransferRecord stays in the pool, since it may be that of a later transfer. Completing a
// transfer twice only reserves further blocks.
Result<void> BlockTransfer::complete_deferred_block_transfer(Volume& volume,
                                                             const WorkerLease& writer) {
  const auto record =
      std::exchange(get_worker_state(writer.worker).deferred_block_transfer, std::nullopt);
  if (!record) return {};
  BlockTransfer transfer(volume, writer, *record);
  Result<void> result = transfer.return_all_blocks();
  if (!result) transfer.defer_completion();
  return result;
}

Result<void> BlockTransfer::return_all_blocks() {
  std::ranges::sort(borrowed_ranges_, {}, &BlockRange::first);
  // Borrowing may have emptied and freed extent nodes, which returning the blocks of a concurrent
  // transfer must allocate again. So up to kNodeBlockCount further blocks become spare blocks, or
  // each such cycle would lose one to the pool.
  uint64_t spare_count = borrowed_ranges_.empty() ? 0 : kNodeBlockCount;
  for (const BlockRange range : borrowed_ranges_) {
    if (range.first >= kSpareBlocks.first) {
      spare_count += range.end - range.first;
    } else {
      TRY(return_blocks(range, range.end - range.first));
    }
  }
  TRY(return_blocks(kSpareBlocks, spare_count));
  // The returned extents may have taken new nodes from the emergency reserve. This file pays for
  // them, or else the file of the writer's next transfer would.
  if (spare_count > 0) {
    std::ignore = borrow_blocks(
        kSpareBlocks, get_partition_allocator().count_missing_emergency_units(Heap::kData));
  }
  writer_.worker.allocator->set_keeps_surplus(false);
  return {};
}

// Maps up to `max_count` blocks of the reservation into the holes of `range`, as unwritten
// extents. Blocks that have been written meanwhile are skipped.
Result<void> BlockTransfer::return_blocks(BlockRange range, uint64_t max_count) {
  const auto reserve_next_hole = [&](Context& context) -> Result<BlockRange> {
    const uint64_t count = get_partition_allocator().count_available_units(Heap::kData);
    if (count == 0) return BlockRange{range.end, range.end};
    Inode inode = TRY(load_unrecovered_inode(context, record_.inode));
    const ReservationStep step =
        TRY(reserve_first_hole(context, inode, range, std::min(count, max_count)));
    const Extent& hole = step.replaced;
    if (hole.block_count > 0 || step.has_moved_blocks) TRY(store_inode(context, inode));
    return BlockRange{hole.first_block, hole.get_end_block()};
  };
  while (range.first < range.end && max_count > 0) {
    const Result<BlockRange> returned = volume_.run_reclamation(writer_, {}, reserve_next_hole);
    if (!returned) {
      // Any other error lasts: the file has been freed, or is damaged.
      if (get_retry_reason(returned) != RetryReason::kFenced && !is_outage(returned.error()))
        return {};
      return tl::make_unexpected(returned.error());
    }
    max_count -= returned->end - returned->first;
    range.first = returned->end;
  }
  return {};
}

}  // namespace poolfs

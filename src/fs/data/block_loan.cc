#include "fs/data/block_loan.h"

#include <algorithm>

namespace poolfs {

BlockLoan::BlockLoan(Volume& volume, const WorkerLease& writer, InodeNumber inode)
    : volume_(volume), writer_(writer), inode_(inode) {
  writer_.worker.allocator->set_keeps_surplus(true);
}

BlockLoan::~BlockLoan() { writer_.worker.allocator->set_keeps_surplus(false); }

Result<void> BlockLoan::complete_abandoned_loan(Volume& volume, Host& host) {
  const auto record = TRY(load_loan_record(host.get_monitor_connection(), host.get_index()));
  if (!record) return {};
  Worker* worker = host.get_workers().find_writer(record->worker);
  if (worker == nullptr)
    return store_loan_record(host.get_monitor_connection(), host.get_index(), {});
  const WorkerLease writer{{}, host, *worker};
  BlockLoan loan(volume, writer, record->inode);
  loan.borrowed_ranges_ = {{record->first_block, record->end_block},
                           {kSpareBlocks.first, kSpareBlocks.first + record->spare_count}};
  return loan.complete_loan();
}

Result<void> BlockLoan::begin_loan(BlockRange data_blocks, uint64_t spare_count) {
  return store_loan_record(writer_.worker.connection, writer_.host.get_index(),
                           {.inode = inode_,
                            .first_block = static_cast<uint32_t>(data_blocks.first),
                            .end_block = static_cast<uint32_t>(data_blocks.end),
                            .spare_count = static_cast<uint32_t>(spare_count),
                            .worker = writer_.worker.txn.get_worker().value_or(kNoWorker)});
}

Result<uint64_t> BlockLoan::borrow_blocks(BlockRange range, uint64_t max_count) {
  uint64_t count = 0;
  while (count < max_count) {
    const auto free_blocks = [&](Context& context) -> Result<BlockRange> {
      Inode inode = TRY(load_unrecovered_inode(context, inode_));
      return free_unwritten_blocks(context, inode, range,
                                   std::min(max_count - count, kBlocksPerTransaction));
    };
    const BlockRange freed = TRY(volume_.run_reclamation(writer_, {}, free_blocks));
    if (freed.first == freed.end) break;
    borrowed_ranges_.push_back(freed);
    count += freed.end - freed.first;
  }
  return count;
}

// An error of return_blocks() is ignored: the file may have been freed, or be damaged.
Result<void> BlockLoan::complete_loan() {
  std::ranges::sort(borrowed_ranges_, {}, &BlockRange::first);
  // Borrowing may have emptied and freed extent nodes, which returning the blocks of a concurrent
  // loan must allocate again. So up to kNodeBlockCount further blocks become spare blocks, or
  // each such cycle would lose one to the pool.
  uint64_t spare_count = borrowed_ranges_.empty() ? 0 : kNodeBlockCount;
  for (const BlockRange range : borrowed_ranges_) {
    if (range.first >= kSpareBlocks.first) {
      spare_count += range.end - range.first;
    } else {
      std::ignore = return_blocks(range, range.end - range.first);
    }
  }
  std::ignore = return_blocks(kSpareBlocks, spare_count);
  return store_loan_record(writer_.worker.connection, writer_.host.get_index(), {});
}

// Maps up to `max_count` blocks of the reservation into the holes of `range`, as unwritten
// extents. Blocks that have been written meanwhile are skipped.
Result<void> BlockLoan::return_blocks(BlockRange range, uint64_t max_count) {
  const auto reserve_next_hole = [&](Context& context) -> Result<BlockRange> {
    const uint64_t count = context.get_allocator().count_available_units(Heap::kData);
    if (count == 0) return BlockRange{range.end, range.end};
    Inode inode = TRY(load_unrecovered_inode(context, inode_));
    const Extent hole =
        TRY(reserve_first_hole(context, inode, range, std::min(count, max_count))).replaced;
    if (hole.block_count > 0) TRY(store_inode(context, inode));
    return BlockRange{hole.first_block, hole.get_end_block()};
  };
  while (range.first < range.end && max_count > 0) {
    const BlockRange returned = TRY(volume_.run_reclamation(writer_, {}, reserve_next_hole));
    max_count -= returned.end - returned.first;
    range.first = returned.end;
  }
  return {};
}

}  // namespace poolfs

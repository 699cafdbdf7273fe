// Moves a file's reserved blocks into the reservation of one worker, where no other host can take
// them, and gives the file back those that are left.
//
// Invariant: the host's LoanRecord is in the pool before the first block moves, and until the last
// one is back. So the next owner of a dead host's record can complete the loan.
#pragma once

#include <vector>

#include "fs/data/unwritten_extents.h"
#include "host/loan_record.h"

namespace poolfs {

class BlockLoan {
 public:
  BlockLoan(Volume& volume, const WorkerLease& writer, InodeNumber inode);
  BlockLoan(const BlockLoan&) = delete;
  BlockLoan& operator=(const BlockLoan&) = delete;
  ~BlockLoan();

  // Completes the loan that the previous owner of `host`'s record has left, if any. No worker of
  // `host` may have been used yet.
  static Result<void> complete_abandoned_loan(Volume& volume, Host& host);

  // Must precede borrow_blocks(), for at most `data_blocks` and `spare_count` spare blocks. The
  // caller holds Volume::get_loan_lock(), since a host has one LoanRecord.
  Result<void> begin_loan(BlockRange data_blocks, uint64_t spare_count);
  // Frees up to `max_count` unwritten blocks of `range` into the reservation of the writer. Returns
  // their count, which is below `max_count` only if `range` has no more.
  Result<uint64_t> borrow_blocks(BlockRange range, uint64_t max_count);
  Result<void> complete_loan();

 private:
  Result<void> return_blocks(BlockRange range, uint64_t max_count);

  Volume& volume_;
  const WorkerLease& writer_;
  const InodeNumber inode_;
  std::vector<BlockRange> borrowed_ranges_;
};

}  // namespace poolfs

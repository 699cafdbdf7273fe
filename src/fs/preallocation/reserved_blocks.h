// Blocks that a file holds for later writes, so that those succeed on a full pool.
//
// A write never stores into a file's own blocks (R1), so a reserved block is an unwritten extent
// that the write first frees into its worker's reservation, and then allocates from there. The file
// also has *spare blocks*, which are unwritten extents from block kMaxFileBlocks on. They provide
// the new extent nodes, and the new copy of an overwritten block. A write borrows them in the same
// way, and returns what it did not consume.
#pragma once

#include <functional>
#include <vector>

#include "fs/inode/open_file.h"
#include "fs/preallocation/block_transfer_waiter.h"
#include "fs/preallocation/unwritten_extents.h"

namespace poolfs {

// How long the overwrite of a written block stays reserved. An unwritten block always stays so.
enum class ReservationLifetime { kMapping, kFile };

// Reserves blocks in several transactions. Destruction frees them, unless keep_blocks() was called
// or another call may rely on them: the file has changed since, or another handle has mapped it.
class BlockReserver {
 public:
  BlockReserver(OpenFile& file, const Caller& caller, ReservationLifetime lifetime)
      : file_(file), caller_(caller), lifetime_(lifetime) {}
  BlockReserver(const BlockReserver&) = delete;
  BlockReserver& operator=(const BlockReserver&) = delete;
  ~BlockReserver();

  // Reserves the holes of `range` and the spare blocks, and copies its base image blocks.
  Result<void> reserve_range(BlockRange range);
  // Fails with ENOSPC if the pool cannot fill the holes of `range`.
  Result<void> check_free_space(BlockRange range);
  // False if another call has freed a block of `range` of `inode` since reserve_range().
  Result<bool> is_still_reserved(Context& context, const Inode& inode, BlockRange range) const;
  void keep_blocks() { replaced_extents_.clear(); }

 private:
  struct BlockCounts {
    uint64_t total_count = 0;
    uint64_t spare_count = 0;
    bool has_reserved_overwrites = false;
  };

  // Returns the file's blocks as they are afterwards.
  Result<BlockCounts> fill_holes(BlockRange range);
  Result<void> restore_extents();

  OpenFile& file_;
  const Caller& caller_;
  const ReservationLifetime lifetime_;
  std::vector<Extent> replaced_extents_;  // Of the base image, or holes with `target` 0.
  uint64_t content_version_ = 0;          // After this object's latest transaction.
  bool has_added_blocks_ = false;
  bool has_written_blocks_ = false;  // Whose overwrites it has reserved.
  bool has_started_ = false;
  bool has_seen_other_change_ = false;  // Between two of this object's transactions.
};

// True if the write-back of `range` needs no BlockReserver.
Result<bool> is_range_reserved(Context& context, const OpenFile& file, const Inode& inode,
                               BlockRange range);

// An attempt of a write. It sets its second parameter to the blocks that it writes.
using WriteBody = std::function<Result<size_t>(Context&, BlockRange&)>;

// The reserved blocks of a file, as a write to `range` has found them.
struct WriteReservation {
  BlockRange range;
  uint64_t spare_count = 0;
  uint64_t inner_count = 0;   // The unwritten blocks of `range`, except its first and last.
  bool is_contended = false;  // Another write may have had some, so a retry can succeed.
};

// Returns nothing if a write to `range` would use up blocks that are reserved for other writes.
Result<std::optional<WriteReservation>> find_write_reservation(Context& context, OpenFile& file,
                                                               BlockRange range);
// Repeats a write that has failed with ENOSPC, with the blocks of `reservation`. Sets its
// `is_contended` if those have changed.
Result<size_t> write_into_reserved_blocks(OpenFile& file, const Caller& caller,
                                          WriteReservation& reservation, const WriteBody& body);

// Runs `body`, a WriteBody, as one transaction.
template <typename Body>
Result<size_t> run_write(OpenFile& file, const Caller& caller, const Body& body) {
  const auto lacks_space = [](const Result<size_t>& size) {
    return !size && size.error().code == ENOSPC;
  };
  BlockTransferWaiter waiter(file, caller);
  while (true) {
    std::optional<WriteReservation> reservation;
    auto size = file.volume.run(caller, Access::kWrite, [&](Context& context) -> Result<size_t> {
      BlockRange blocks;
      Result<size_t> result = body(context, blocks);
      reservation.reset();
      if (lacks_space(result)) reservation = TRY(find_write_reservation(context, file, blocks));
      return result;
    });
    if (!lacks_space(size) || !reservation) return size;
    size = write_into_reserved_blocks(file, caller, *reservation, body);
    if (get_retry_reason(size) == RetryReason::kNeedsRetryAction) continue;
    if (!lacks_space(size) || !reservation->is_contended || !TRY(waiter.wait_for_retry())) {
      return size;
    }
  }
}

// Frees the spare blocks that the file's reserved blocks do not need, unless it is mapped.
Result<void> trim_spare_blocks(Volume& volume, InodeNumber number);

}  // namespace poolfs

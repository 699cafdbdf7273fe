#include "fs/preallocation/reserved_blocks.h"

#include <algorithm>

#include "common/thread/abortable_wait.h"
#include "fs/data/block_placement.h"
#include "fs/inode/file_usage.h"
#include "fs/lock/load_open_file.h"
#include "fs/lock/lock_set.h"
#include "fs/lock/locks.h"
#include "fs/preallocation/block_transfer.h"
#include "fs/reclaim/reclaim.h"
#include "fs/usage/pressure.h"
#include "fs/usage/tree_records.h"

namespace poolfs {
namespace {

// Returns a partition's part of what the largest tree with a budget has above its protected share.
Result<uint64_t> estimate_evictable_blocks(Volume& volume, const std::stop_token& stop_token) {
  TreeIndexCache cache;
  std::vector<CacheTree> trees =
      TRY(volume.run_with_worker(WorkerKind::kReader, stop_token, [&](const WorkerLease& lease) {
        return load_cache_trees(lease.worker.txn, cache);
      }));
  std::erase_if(trees, [](const CacheTree& tree) { return !tree.has_budget(); });
  int64_t count = 0;
  for (const CacheTree& tree : trees) {
    const TreeUsage share = compute_protected_usage(volume.get_pool_context(), trees.size());
    count = std::max(count, tree.state.usage.block_count - share.block_count);
  }
  return count / volume.get_layout().get_partition_count();
}

constexpr std::chrono::microseconds kLockPollInterval{200};

// A page fault accepts reserved blocks without a commit, so the mapping lock stands for it. Makes
// the commit conflict with a new mapping lock.
Result<bool> is_mapped_by_other_handle(Context& context, const OpenFile& file) {
  const LockSet set = TRY(load_locks(context, file.get_inode_number()));
  TRY(add_entry_to_write_set(context.txn, set.entries.front()));
  return std::ranges::any_of(
      TRY(select_unabandoned_locks(context, set)), [&](const LockEntry& lock) {
        return lock.kind == LockKind::kMapping && !is_set_through(lock, file);
      });
}

Result<SlotLock> acquire_block_transfer_lock(Volume& volume, const std::stop_token& stop_token) {
  std::atomic<bool>& is_locked = volume.get_block_transfer_lock();
  while (is_locked.exchange(true)) {
    if (is_stopped_or_aborted(stop_token)) return translate_error({EINTR, {}}, stop_token);
    volume.get_environment().sleep_for(kLockPollInterval);
  }
  return SlotLock(&is_locked);
}

// Only data blocks in the inode's partition can be reserved.
struct BlockCoverage {
  bool is_complete = false;
  uint64_t data_count = 0;
  uint64_t unwritten_count = 0;
  uint64_t other_partition_count = 0;
};

Result<BlockCoverage> get_coverage(Context& context, const Inode& inode, BlockRange range) {
  BlockCoverage coverage;
  for (const Extent& extent : TRY(find_extents(context, inode, range))) {
    const uint64_t count = std::min(range.end, extent.get_end_block()) -
                           std::max<uint64_t>(range.first, extent.first_block);
    if (is_in_inode_partition(context.layout, inode, extent)) {
      coverage.data_count += count;
      if (extent.is_unwritten()) coverage.unwritten_count += count;
    } else if (find_data_unit(context.layout, extent)) {
      coverage.other_partition_count += count;
    }
  }
  coverage.is_complete = coverage.data_count == range.end - range.first;
  return coverage;
}

// The first and the last block are not borrowed: a concurrent write to their other bytes relies on
// them too.
BlockRange get_inner_blocks(BlockRange range) {
  return range.end - range.first > 2 ? BlockRange{range.first + 1, range.end - 1} : BlockRange{};
}

// The blocks that a concurrent write has borrowed are holes meanwhile.
Result<bool> has_borrowed_blocks(Context& context, const Inode& inode, BlockRange range) {
  // The last block of that write would still exist.
  const auto leaf = TRY(load_last_leaf(context, inode));
  if (leaf.empty() || leaf.back().get_end_block() <= range.first) return false;
  return std::ranges::any_of(
      TRY(find_block_transfers(context, inode)), [&](const BlockTransferRecord& transfer) {
        return transfer.first_block < range.end && range.first < transfer.end_block;
      });
}

// Also if concurrent writes have borrowed them all.
Result<bool> owns_spare_blocks(Context& context, const Inode& inode) {
  return TRY(has_spare_blocks(context, inode)) ||
         !TRY(find_block_transfers(context, inode)).empty();
}

// Returns the spare blocks that no write needs.
Result<BlockRange> find_surplus_blocks(Context& context, const Inode& inode) {
  const BlockCoverage coverage = TRY(get_coverage(context, inode, {0, kSpareBlocks.first}));
  const bool covers_overwrites =
      inode.record.has_reserved_overwrites() && !inode.record.is_immutable();
  // An overwrite of any block can consume the spare blocks that the unwritten ones need.
  const bool covers_all_blocks =
      covers_overwrites || (coverage.unwritten_count > 0 && !inode.record.is_immutable());
  const uint64_t reserved_count =
      covers_all_blocks ? coverage.data_count : coverage.unwritten_count;
  const auto leaf = TRY(load_last_leaf(context, inode));
  const uint64_t end_block = leaf.empty() ? 0 : leaf.back().get_end_block();
  if (reserved_count == 0) return BlockRange{kSpareBlocks.first, end_block};
  return BlockRange{get_spare_range(context.layout, reserved_count, covers_overwrites).end,
                    end_block};
}

}  // namespace

BlockReserver::~BlockReserver() {
  // An error is ignored: the file then keeps the blocks until it is truncated or freed.
  std::ignore = restore_extents();
}

Result<void> BlockReserver::restore_extents() {
  for (; !replaced_extents_.empty(); replaced_extents_.pop_back()) {
    const Extent& extent = replaced_extents_.back();
    const auto restore_extent = [&](Context& context) -> Result<uint64_t> {
      context.priority = Priority::kEmergency;
      Inode inode = TRY(load_unrecovered_inode(context, file_.get_inode_number()));
      // No mapping has a page beyond the size.
      const bool may_be_mapped = extent.first_block * kBlockSize < inode.record.size ||
                                 extent.first_block >= kSpareBlocks.first;
      if (inode.content_version != content_version_) return make_error(EBUSY);
      if (may_be_mapped && TRY(is_mapped_by_other_handle(context, file_))) {
        return inode.content_version;
      }
      TRY(replace_extents(context, inode, {extent.first_block, extent.get_end_block()},
                          std::span(&extent, extent.target != 0 ? 1 : 0)));
      TRY(store_inode(context, inode));
      return inode.content_version;
    };
    content_version_ = TRY(file_.volume.run({}, Access::kWrite, restore_extent));
  }
  return {};
}

Result<void> BlockReserver::reserve_range(BlockRange range) {
  if (range.end - range.first > kBlocksPerTransaction) TRY(check_free_space(range));
  const auto [total_count, spare_count, covers_overwrites] = TRY(fill_holes(range));
  const BlockRange spare =
      get_spare_range(file_.volume.get_layout(), total_count - spare_count, covers_overwrites);
  // If this call has reserved no block, any remaining spare block suffices: the missing ones have
  // become the extent nodes that they were reserved for.
  uint64_t required_count = has_added_blocks_ ? spare.end - spare.first : 1;
  if (has_written_blocks_) {
    required_count =
        std::max(required_count,
                 kOverwriteBlockCount + std::min(total_count - spare_count, kBlocksPerTransaction));
  }
  if (file_.has_reserved_blocks && spare_count >= required_count) return {};
  const auto check_ownership = [&](Context& context) -> Result<bool> {
    return owns_spare_blocks(context, TRY(load_mutable_file(context, file_)));
  };
  // A handle's first call replaces them if the pool has the space.
  const bool is_optional =
      !has_added_blocks_ &&
      (spare_count >= required_count ||
       (!has_written_blocks_ && TRY(file_.volume.run(caller_, Access::kRead, check_ownership))));
  const Result<BlockCounts> result = fill_holes(spare);
  if (!result &&
      !(is_optional && (result.error().code == ENOSPC || result.error().code == EFBIG))) {
    return tl::make_unexpected(result.error());
  }
  file_.has_reserved_blocks = true;
  return {};
}

Result<bool> BlockReserver::is_still_reserved(Context& context, const Inode& inode,
                                              BlockRange range) const {
  if (!has_seen_other_change_ && inode.content_version == content_version_) return true;
  return (TRY(get_coverage(context, inode, range)).is_complete ||
          TRY(has_borrowed_blocks(context, inode, range))) &&
         TRY(owns_spare_blocks(context, inode));
}

// Refuses a range that cannot fit, before it has filled the pool for everyone else.
Result<void> BlockReserver::check_free_space(BlockRange range) {
  Volume& volume = file_.volume;
  const uint64_t missing_count =
      TRY(volume.run(caller_, Access::kRead, [&](Context& context) -> Result<uint64_t> {
        const Inode inode = TRY(load_mutable_file(context, file_));
        const BlockCoverage coverage = TRY(get_coverage(context, inode, range));
        const uint64_t hole_count = range.end - range.first - coverage.data_count;
        const uint64_t new_count =
            inode.record.block_count + hole_count - coverage.other_partition_count;
        if (hole_count == 0) return 0;
        // In a tree with a budget, eviction makes the space, but for at most half a partition.
        if (TRY(check_file_blocks(context, inode.record.cache_tree, new_count)) &&
            (!context.layout.is_partitioned() ||
             range.end - range.first <=
                 context.txn.get_connection().get_pool_context().get_capacity(Heap::kData) /
                     context.layout.get_partition_count() / 2)) {
          return 0;
        }
        const BlockRange spare = get_spare_range(context.layout, hole_count, false);
        return hole_count + spare.end - spare.first;
      }));
  if (missing_count == 0) return {};
  const auto has_free_space = [&](uint64_t evictable_count = 0) -> Result<bool> {
    const auto load_usage = [&](ReconnectingConnection& connection) {
      return load_partition_usage(
          connection,
          PartitionSet::make(volume.get_layout().get_home_partition(file_.get_inode_number())));
    };
    const Usage usage =
        TRY(volume.run_with_connection(caller_.stop_token, load_usage)).front()[Heap::kData];
    // Beyond Allocator::require_headroom(), the call would evict the partition's entries in vain.
    const uint64_t headroom =
        volume.get_layout().is_partitioned() ? usage.capacity / kHeadroomDivisor : 0;
    return usage.used + missing_count + headroom <= usage.capacity + evictable_count;
  };
  if (TRY(has_free_space())) return {};
  if (const auto result = reclaim_pool(volume, caller_.stop_token, ReclaimScope::kOrphans);
      !result) {
    return translate_error(result.error(), caller_.stop_token);
  }
  if (TRY(has_free_space(TRY(estimate_evictable_blocks(volume, caller_.stop_token))))) return {};
  return make_error(ENOSPC, "the {} has fewer than {} free data blocks",
                    volume.get_layout().is_partitioned() ? "file's partition" : "pool",
                    missing_count);
}

Result<BlockReserver::BlockCounts> BlockReserver::fill_holes(BlockRange range) {
  Inode inode;
  uint64_t old_version = 0;
  uint64_t end_block = 0;
  const auto reserve_next_hole = [&](Context& context) -> Result<Extent> {
    inode = TRY(load_mutable_file(context, file_));
    old_version = inode.content_version;
    const ReservationStep step =
        TRY(reserve_first_hole(context, inode, range, kBlocksPerTransaction));
    const bool reserves_overwrites =
        lifetime_ == ReservationLifetime::kFile && step.has_written_blocks;
    if (reserves_overwrites) {
      has_added_blocks_ = has_added_blocks_ || !inode.record.has_reserved_overwrites();
      has_written_blocks_ = true;
      inode.record.set_reserved_overwrites(true);
    }
    // Skipped blocks may be those of a call that has yet to fail. The new content version keeps it
    // from freeing them.
    if (step.replaced.block_count > 0 || step.has_skipped_unwritten_blocks ||
        step.has_moved_blocks || reserves_overwrites) {
      TRY(store_inode(context, inode));
    }
    const auto leaf = TRY(load_last_leaf(context, inode));
    end_block = leaf.empty() ? 0 : leaf.back().get_end_block();
    return step.replaced;
  };
  bool has_block_transfer = false;
  const auto reserve_or_find_block_transfer = [&](Context& context) -> Result<Extent> {
    Result<Extent> extent = reserve_next_hole(context);
    has_block_transfer =
        !extent && extent.error().code == ENOSPC && range.first < kSpareBlocks.first &&
        TRY(has_borrowed_blocks(context, TRY(load_mutable_file(context, file_)), range));
    return extent;
  };
  BlockTransferWaiter waiter(file_, caller_);
  while (range.first < range.end) {
    Result<Extent> result =
        file_.volume.run(caller_, Access::kWrite, reserve_or_find_block_transfer);
    if (!result && has_block_transfer && TRY(waiter.wait_for_retry())) continue;
    const Extent replaced = TRY(std::move(result));
    const uint64_t previous_version = std::exchange(content_version_, inode.content_version);
    if (previous_version != old_version) {
      keep_blocks();
      has_seen_other_change_ = has_seen_other_change_ || has_started_;
    }
    has_started_ = true;
    if (replaced.block_count > 0) replaced_extents_.push_back(replaced);
    has_added_blocks_ = has_added_blocks_ || replaced.block_count > 0;
    range.first = replaced.get_end_block();
    file_.advance_version({old_version, inode.content_version});
  }
  const uint64_t total_count = inode.record.block_count;
  return BlockCounts{total_count,
                     std::min(total_count, end_block - std::min(end_block, kSpareBlocks.first)),
                     inode.record.has_reserved_overwrites()};
}

Result<bool> is_range_reserved(Context& context, const OpenFile& file, const Inode& inode,
                               BlockRange range) {
  const BlockCoverage coverage = TRY(get_coverage(context, inode, range));
  // The spare blocks are known to cover `range` if all of it is unwritten, since reserving it added
  // them. For written blocks, that is known only if this handle has reserved them.
  return coverage.is_complete &&
         (file.has_reserved_blocks || coverage.unwritten_count == range.end - range.first) &&
         TRY(has_spare_blocks(context, inode));
}

Result<std::optional<WriteReservation>> find_write_reservation(Context& context, OpenFile& file,
                                                               BlockRange range) {
  const Inode inode = TRY(load_inode(context, file.get_inode_number()));
  const bool is_complete = TRY(get_coverage(context, inode, range)).is_complete;
  if (!is_complete && !TRY(has_borrowed_blocks(context, inode, range))) return std::nullopt;
  const WriteReservation reservation{
      range, TRY(get_coverage(context, inode, kSpareBlocks)).unwritten_count,
      TRY(get_coverage(context, inode, get_inner_blocks(range))).unwritten_count,
      !is_complete || !TRY(find_block_transfers(context, inode)).empty()};
  if (reservation.spare_count == 0 && !reservation.is_contended) return std::nullopt;
  return reservation;
}

Result<size_t> write_into_reserved_blocks(OpenFile& file, const Caller& caller,
                                          WriteReservation& reservation, const WriteBody& body) {
  const BlockRange blocks = reservation.range;
  const BlockRange inner_blocks = get_inner_blocks(blocks);
  // The write needs new extent nodes, its own blocks, and one block for zeroing the old end of the
  // file if it grows.
  const uint64_t required_count = kNodeBlockCount + blocks.end - blocks.first + 1;
  const uint64_t min_spare_count = required_count - (inner_blocks.end - inner_blocks.first);
  const auto borrow_and_write = [&](const WorkerLease& writer,
                                    BlockTransfer& transfer) -> Result<size_t> {
    // The spare blocks come first, since splitting an unwritten extent can take a new node.
    uint64_t spare_count = TRY(transfer.borrow_blocks(kSpareBlocks, min_spare_count));
    const uint64_t inner_count =
        spare_count > 0
            ? TRY(transfer.borrow_blocks(inner_blocks, required_count - min_spare_count))
            : 0;
    spare_count +=
        TRY(transfer.borrow_blocks(kSpareBlocks, required_count - inner_count - spare_count));
    if (inner_count < reservation.inner_count ||
        spare_count < std::min(required_count - inner_count, reservation.spare_count)) {
      reservation.is_contended = true;
    }
    if (spare_count == 0) return make_error(ENOSPC, "the pool has no space for the write");
    return file.volume.run_reclamation(writer, caller, [&](Context& context) -> Result<size_t> {
      context.priority = Priority::kNormal;
      BlockRange written_blocks;
      Result<size_t> size = body(context, written_blocks);
      // An append has moved.
      if (written_blocks.first != blocks.first) reservation.is_contended = true;
      return size;
    });
  };
  const SlotLock lock = TRY(acquire_block_transfer_lock(file.volume, caller.stop_token));
  return file.volume.run_with_worker(
      WorkerKind::kWriter, {}, [&](const WorkerLease& writer) -> Result<size_t> {
        BlockTransfer transfer(file.volume, writer, file.get_inode_number());
        TRY(transfer.begin_block_transfer(inner_blocks, required_count));
        Result<size_t> size = borrow_and_write(writer, transfer);
        if (!transfer.complete_block_transfer()) transfer.defer_completion();
        return size;
      });
}

Result<void> trim_spare_blocks(Volume& volume, InodeNumber number) {
  struct Surplus {
    BlockRange blocks;
    std::optional<uint64_t> content_version{};  // At which `blocks` was determined.
  };
  Surplus surplus;
  const auto trim_last_extent = [&](Context& context) -> Result<Surplus> {
    Inode inode = TRY(load_inode(context, number));
    if (TRY(find_mapping_host(context, number))) return Surplus{};
    const BlockRange blocks = inode.content_version == surplus.content_version
                                  ? surplus.blocks
                                  : TRY(find_surplus_blocks(context, inode));
    if (blocks.first >= blocks.end) return Surplus{};
    if (!context.txn.get_worker()) return context.request_retry_action(RetryAction::kBorrowWriter);
    const BlockRange window{std::max(blocks.first, blocks.end - kBlocksPerTransaction), blocks.end};
    const BlockRange freed =
        TRY(free_unwritten_blocks(context, inode, window, kBlocksPerTransaction));
    return Surplus{{blocks.first, std::max(freed.first, window.first)}, inode.content_version};
  };
  do {
    surplus = TRY(volume.run({}, Access::kRead, trim_last_extent));
  } while (surplus.blocks.first < surplus.blocks.end);
  return {};
}

}  // namespace poolfs

#include "fs/data/reserved_blocks.h"

#include <algorithm>

#include "fs/data/file_data.h"
#include "fs/eviction/budget.h"
#include "fs/lock/lock_set.h"
#include "fs/lock/locks.h"
#include "fs/reclaim/reclaim.h"

namespace poolfs {
namespace {

constexpr uint64_t kBlocksPerTransaction = kMaxAtomicWriteSize / kBlockSize;
constexpr int kMaxSkippedExtentCount = 64;
// The blocks for copying one root-to-leaf path of extent nodes, if each node splits.
constexpr uint64_t kNodeBlockCount = 8;
constexpr uint64_t kMinSpareBlockCount = kOverwriteBlockCount + kNodeBlockCount;
// A paused or dead host may never return the spare blocks that it has borrowed.
constexpr std::chrono::seconds kLoanTimeout{2};
constexpr std::chrono::microseconds kMaxLoanPollInterval{16'000};
constexpr BlockRange kSpareBlocks{kMaxFileBlocks, kMaxExtentBlocks};

// Returns the spare blocks that a file with `block_count` reserved blocks needs. In the worst case
// each block becomes an extent of its own, and each leaf is half full. Counting two entries less
// per leaf covers the index nodes. Reserved overwrites also need the copy of one atomic write.
BlockRange get_spare_range(const Layout& layout, uint64_t block_count, bool covers_overwrites) {
  const uint64_t blocks_per_node = std::max(layout.get_geometry().extent_fanout / 2, 3U) - 2;
  const uint64_t node_count = round_up(block_count / blocks_per_node, kNodeBlockCount);
  const uint64_t copy_count = covers_overwrites ? std::min(block_count, kBlocksPerTransaction) : 0;
  return {kSpareBlocks.first, kSpareBlocks.first + kMinSpareBlockCount + node_count + copy_count};
}

Result<void> copy_base_blocks(Context& context, Inode& inode, BlockRange range) {
  const uint64_t offset = range.first * kBlockSize;
  const auto bytes = context.txn.allocate_bytes((range.end - range.first) * kBlockSize);
  return write_data(context, inode, offset,
                    bytes.first(TRY(read_data(context, inode, offset, bytes))));
}

Result<void> map_unwritten_blocks(Context& context, Inode& inode, BlockRange range) {
  Allocator& allocator = context.get_allocator();
  TRY(allocator.require(Heap::kData, range.end - range.first, Priority::kNormal));
  ExtentVector extents(context.txn.get_arena());
  for (uint64_t block = range.first; block < range.end; block += extents.back().block_count) {
    const UnitRange units = allocator.take_range(Heap::kData, range.end - block);
    const uint64_t offset = to_integer(context.layout.get_unit(Heap::kData, units.first_unit));
    extents.push_back({static_cast<uint32_t>(block), units.count, offset | Extent::kUnwrittenBit});
  }
  return replace_extents(context, inode, range, extents);
}

struct ReservationStep {
  // The base image extent that was copied, or with `target` 0 the hole that was filled. The range
  // continues at its end, also if it is empty.
  Extent replaced;
  bool has_skipped_unwritten_blocks = false;
  bool has_written_blocks = false;  // Skipped or copied.
};

// Handles the first hole or base image extent of `range`, as far as `max_count` blocks go. The
// caller stores the inode.
Result<ReservationStep> reserve_first_hole(Context& context, Inode& inode, BlockRange range,
                                           uint64_t max_count) {
  if (inode.record.has_flag(kHasExcessBlocks)) {
    return context.request_retry_action(RetryAction::kTrimExcessBlocks, inode.record.number);
  }
  ReservationStep step;
  uint64_t block = range.first;
  for (int count = 0; count < kMaxSkippedExtentCount && block < range.end; ++count) {
    const auto extent = TRY(find_next_extent(context, inode, block));
    const bool is_hole = !extent || extent->first_block > block;
    if (!is_hole) {
      (extent->is_unwritten() ? step.has_skipped_unwritten_blocks : step.has_written_blocks) = true;
    }
    if (!is_hole && find_data_unit(context.layout, *extent)) {
      block = extent->get_end_block();
      continue;
    }
    uint64_t end = std::min(range.end, block + max_count);
    if (extent) end = std::min(end, is_hole ? extent->first_block : extent->get_end_block());
    TRY(is_hole ? map_unwritten_blocks(context, inode, {block, end})
                : copy_base_blocks(context, inode, {block, end}));
    step.replaced.block_count = end - block;
    if (!is_hole)
      step.replaced.target = extent->target + (block - extent->first_block) * kBlockSize;
    break;
  }
  step.replaced.first_block = block;
  return step;
}

// Frees up to `max_count` blocks of the last unwritten extent in `range`, and returns them.
Result<BlockRange> free_unwritten_blocks(Context& context, Inode& inode, BlockRange range,
                                         uint64_t max_count) {
  context.priority = Priority::kEmergency;
  const ExtentVector extents = TRY(find_extents(context, inode, range));
  const auto extent =
      std::find_if(extents.rbegin(), extents.rend(), std::mem_fn(&Extent::is_unwritten));
  if (extent == extents.rend() || range.first == range.end) return BlockRange{};
  const uint64_t end = std::min(range.end, extent->get_end_block());
  const BlockRange freed{
      std::max({range.first, uint64_t{extent->first_block}, end - std::min(end, max_count)}), end};
  TRY(replace_extents(context, inode, freed, {}));
  TRY(store_inode(context, inode));
  return freed;
}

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

// Moves a file's reserved blocks into the reservation of one worker, where no other host can take
// them. Destruction gives the file back those that are left.
class BlockLoan {
 public:
  BlockLoan(OpenFile& file, const WorkerLease& writer) : file_(file), writer_(writer) {
    writer_.worker.allocator->set_keeps_surplus(true);
  }
  BlockLoan(const BlockLoan&) = delete;
  BlockLoan& operator=(const BlockLoan&) = delete;

  ~BlockLoan() {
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
    writer_.worker.allocator->set_keeps_surplus(false);
  }

  // Frees up to `max_count` unwritten blocks of `range` into the reservation of `writer_`. Returns
  // their count, which is below `max_count` only if `range` has no more.
  Result<uint64_t> borrow_blocks(BlockRange range, uint64_t max_count) {
    uint64_t count = 0;
    while (count < max_count) {
      const auto free_blocks = [&](Context& context) -> Result<BlockRange> {
        Inode inode = TRY(load_unrecovered_inode(context, file_.get_inode_number()));
        return free_unwritten_blocks(context, inode, range,
                                     std::min(max_count - count, kBlocksPerTransaction));
      };
      const BlockRange freed = TRY(file_.volume.run_reclamation(writer_, {}, free_blocks));
      if (freed.first == freed.end) break;
      borrowed_ranges_.push_back(freed);
      count += freed.end - freed.first;
    }
    return count;
  }

 private:
  // Maps up to `max_count` blocks of the reservation into the holes of `range`, as unwritten
  // extents. Blocks that have been written meanwhile are skipped.
  Result<void> return_blocks(BlockRange range, uint64_t max_count) {
    const auto reserve_next_hole = [&](Context& context) -> Result<BlockRange> {
      const uint64_t count = context.get_allocator().count_available_units(Heap::kData);
      if (count == 0) return BlockRange{range.end, range.end};
      Inode inode = TRY(load_unrecovered_inode(context, file_.get_inode_number()));
      const Extent hole =
          TRY(reserve_first_hole(context, inode, range, std::min(count, max_count))).replaced;
      if (hole.block_count > 0) TRY(store_inode(context, inode));
      return BlockRange{hole.first_block, hole.get_end_block()};
    };
    while (range.first < range.end && max_count > 0) {
      const BlockRange returned = TRY(file_.volume.run_reclamation(writer_, {}, reserve_next_hole));
      max_count -= returned.end - returned.first;
      range.first = returned.end;
    }
    return {};
  }

  OpenFile& file_;
  const WorkerLease& writer_;
  std::vector<BlockRange> borrowed_ranges_;
};

struct BlockCoverage {
  bool is_complete = false;  // Every block is a data block of the file.
  uint64_t data_count = 0;
  uint64_t unwritten_count = 0;
};

Result<BlockCoverage> get_coverage(Context& context, const Inode& inode, BlockRange range) {
  uint64_t total_count = 0;
  uint64_t unwritten_count = 0;
  for (const Extent& extent : TRY(find_extents(context, inode, range))) {
    const uint64_t count = std::min(range.end, extent.get_end_block()) -
                           std::max<uint64_t>(range.first, extent.first_block);
    if (find_data_unit(context.layout, extent)) total_count += count;
    if (extent.is_unwritten()) unwritten_count += count;
  }
  return BlockCoverage{total_count == range.end - range.first, total_count, unwritten_count};
}

// Returns the spare blocks that no write needs.
Result<BlockRange> find_surplus_blocks(Context& context, const Inode& inode) {
  if (TRY(find_mapping_host(context, inode.record.number))) return BlockRange{};
  const BlockCoverage coverage = TRY(get_coverage(context, inode, {0, kSpareBlocks.first}));
  const bool covers_overwrites =
      inode.record.has_reserved_overwrites() && !inode.record.is_immutable();
  const uint64_t reserved_count =
      covers_overwrites ? coverage.data_count : coverage.unwritten_count;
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
  const uint64_t required_count = has_added_blocks_ ? spare.end - spare.first : 1;
  if (file_.has_reserved_blocks && spare_count >= required_count) return {};
  TRY(fill_holes(spare));
  file_.has_reserved_blocks = true;
  return {};
}

// Refuses a range that cannot fit, before it has filled the pool for everyone else.
Result<void> BlockReserver::check_free_space(BlockRange range) {
  Volume& volume = file_.volume;
  const uint64_t missing_count =
      TRY(volume.run(caller_, Access::kRead, [&](Context& context) -> Result<uint64_t> {
        const Inode inode = TRY(load_mutable_file(context, file_));
        const uint64_t hole_count =
            range.end - range.first - TRY(get_coverage(context, inode, range)).data_count;
        // In a tree with a budget, eviction makes the space.
        if (hole_count == 0 || TRY(check_file_blocks(context, inode.record.cache_tree,
                                                     inode.record.block_count + hole_count))) {
          return 0;
        }
        const BlockRange spare = get_spare_range(context.layout, hole_count, false);
        return hole_count + spare.end - spare.first;
      }));
  const auto has_free_space = [&]() -> Result<bool> {
    const Usage usage =
        TRY(volume.run_with_connection(caller_.stop_token, load_heap_usage))[Heap::kData];
    return missing_count <= usage.capacity - usage.used;
  };
  if (TRY(has_free_space())) return {};
  if (const auto result = reclaim_pool(volume, caller_.stop_token, ReclaimScope::kOrphans);
      !result) {
    return translate_error(result.error(), caller_.stop_token);
  }
  if (TRY(has_free_space())) return {};
  return make_error(ENOSPC, "the pool has fewer than {} free data blocks", missing_count);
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
      inode.record.set_reserved_overwrites(true);
      has_added_blocks_ = true;
    }
    // Skipped blocks may be those of a call that has yet to fail. The new content version keeps it
    // from freeing them.
    if (step.replaced.block_count > 0 || step.has_skipped_unwritten_blocks || reserves_overwrites) {
      TRY(store_inode(context, inode));
    }
    const auto leaf = TRY(load_last_leaf(context, inode));
    end_block = leaf.empty() ? 0 : leaf.back().get_end_block();
    return step.replaced;
  };
  while (range.first < range.end) {
    const Extent replaced = TRY(file_.volume.run(caller_, Access::kWrite, reserve_next_hole));
    if (std::exchange(content_version_, inode.content_version) != old_version) keep_blocks();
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

Result<bool> has_spare_blocks(Context& context, const Inode& inode) {
  const auto leaf = TRY(load_last_leaf(context, inode));
  return !leaf.empty() && leaf.back().get_end_block() > kSpareBlocks.first;
}

// The absence of spare blocks proves nothing, since concurrent writes may have borrowed them all.
// So unwritten blocks and `file.has_reserved_blocks` count too.
Result<bool> may_use_reserved_blocks(Context& context, OpenFile& file, BlockRange range) {
  const Inode inode = TRY(load_inode(context, file.get_inode_number()));
  const BlockCoverage coverage = TRY(get_coverage(context, inode, range));
  return coverage.is_complete && (coverage.unwritten_count > 0 || file.has_reserved_blocks ||
                                  TRY(has_spare_blocks(context, inode)));
}

Result<size_t> write_into_reserved_blocks(OpenFile& file, const Caller& caller, BlockRange blocks,
                                          const WriteBody& body) {
  // The first and the last block are not borrowed: a concurrent write to their other bytes relies
  // on them too.
  const BlockRange inner_blocks =
      blocks.end - blocks.first > 2 ? BlockRange{blocks.first + 1, blocks.end - 1} : BlockRange{};
  // The write needs new extent nodes, its own blocks, and one block for zeroing the old end of the
  // file if it grows.
  const uint64_t required_count = kNodeBlockCount + blocks.end - blocks.first + 1;
  const uint64_t min_spare_count = required_count - (inner_blocks.end - inner_blocks.first);
  const uint64_t expected_spare_count =
      TRY(file.volume.run(caller, Access::kRead, [&](Context& context) -> Result<uint64_t> {
        const Inode inode = TRY(load_inode(context, file.get_inode_number()));
        return inode.record.has_reserved_overwrites() ? required_count : kMinSpareBlockCount;
      }));
  bool lacks_spare_blocks = false;
  const auto write = [&](const WorkerLease& writer) -> Result<size_t> {
    BlockLoan loan(file, writer);
    // The spare blocks come first, since splitting an unwritten extent can take a new node.
    uint64_t spare_count = TRY(loan.borrow_blocks(kSpareBlocks, min_spare_count));
    const uint64_t inner_count =
        spare_count > 0 ? TRY(loan.borrow_blocks(inner_blocks, required_count - min_spare_count))
                        : 0;
    spare_count +=
        TRY(loan.borrow_blocks(kSpareBlocks, required_count - inner_count - spare_count));
    lacks_spare_blocks = spare_count < std::min(required_count - inner_count, expected_spare_count);
    if (spare_count == 0) return make_error(ENOSPC, "the pool has no space for the write");
    return file.volume.run_reclamation(writer, caller, [&](Context& context) {
      context.priority = Priority::kNormal;
      BlockRange written_blocks;
      return body(context, written_blocks);
    });
  };
  const auto load_change_time = [&](Context& context) -> Result<Timestamp> {
    const Inode inode = TRY(load_inode(context, file.get_inode_number()));
    return TRY(load_times(context, inode))[kChangeTimeWord];
  };
  // Concurrent writes may have borrowed the spare blocks. Retry while the change time shows that
  // they make progress, and for kLoanTimeout afterwards.
  Environment& environment = file.volume.get_environment();
  std::optional<Timestamp> previous_change_time;
  std::chrono::nanoseconds deadline{};
  while (true) {
    Result<size_t> size = file.volume.run_with_worker(WorkerKind::kWriter, {}, write);
    if (size || size.error().code != ENOSPC || !lacks_spare_blocks) return size;
    const Timestamp change_time = TRY(file.volume.run(caller, Access::kRead, load_change_time));
    if (std::exchange(previous_change_time, change_time) != change_time) {
      deadline = environment.get_monotonic_time() + kLoanTimeout;
    }
    if (environment.get_monotonic_time() > deadline) return size;
    if (caller.stop_token.stop_requested()) return make_error(EINTR);
    environment.sleep_for(
        std::chrono::microseconds(environment.generate_random() % kMaxLoanPollInterval.count()));
  }
}

Result<void> trim_spare_blocks(Volume& volume, InodeNumber number) {
  struct Surplus {
    BlockRange blocks;
    std::optional<uint64_t> content_version{};  // At which `blocks` was determined.
  };
  Surplus surplus;
  const auto trim_last_extent = [&](Context& context) -> Result<Surplus> {
    Inode inode = TRY(load_inode(context, number));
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

#include "fs/preallocation/unwritten_extents.h"

#include <algorithm>

#include "fs/data/block_placement.h"
#include "fs/data/file_data.h"
#include "fs/inode/file_usage.h"

namespace poolfs {
namespace {

constexpr int kMaxSkippedExtentCount = 64;
// Loading the last leaf can cost a round trip, so a growing file does it once for this many blocks.
constexpr uint64_t kBlocksPerSpareCheck = 32;
constexpr uint64_t kMaxAddedSpareCount = 4 * kNodeBlockCount;

Result<void> copy_blocks(Context& context, Inode& inode, BlockRange range) {
  context.reserves_blocks = true;
  const uint64_t offset = range.first * kBlockSize;
  const auto bytes = context.txn.allocate_bytes((range.end - range.first) * kBlockSize);
  return write_data(context, inode, offset,
                    bytes.first(TRY(read_data(context, inode, offset, bytes))));
}

Result<void> map_unwritten_blocks(Context& context, Inode& inode, BlockRange range) {
  PartitionAllocator& allocator = context.get_allocator(inode.get_partition());
  TRY(context.get_allocator().require_headroom(inode.get_partition()));
  TRY(allocator.require(Heap::kData, range.end - range.first, Priority::kNormal));
  ExtentVector extents(context.txn.get_arena());
  for (uint64_t block = range.first; block < range.end; block += extents.back().block_count) {
    const UnitRange units = allocator.take_range(Heap::kData, range.end - block);
    const uint64_t offset = to_integer(context.layout.get_unit(Heap::kData, units.first_unit));
    extents.push_back({static_cast<uint32_t>(block), units.count, offset | Extent::kUnwrittenBit});
  }
  return replace_extents(context, inode, range, extents);
}

}  // namespace

BlockRange get_spare_range(const Layout& layout, uint64_t block_count, bool covers_overwrites) {
  const uint64_t blocks_per_node = std::max(layout.get_geometry().extent_fanout / 2, 3U) - 2;
  const uint64_t node_count = round_up(block_count / blocks_per_node, kNodeBlockCount);
  const uint64_t copy_count = covers_overwrites ? std::min(block_count, kBlocksPerTransaction) : 0;
  return {kSpareBlocks.first, kSpareBlocks.first + kMinSpareBlockCount + node_count + copy_count};
}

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
    if (!is_hole && is_in_inode_partition(context.layout, inode, *extent)) {
      block = extent->get_end_block();
      continue;
    }
    uint64_t end = std::min(range.end, block + max_count);
    if (extent) end = std::min(end, is_hole ? extent->first_block : extent->get_end_block());
    TRY(is_hole || extent->is_unwritten() ? map_unwritten_blocks(context, inode, {block, end})
                                          : copy_blocks(context, inode, {block, end}));
    if (!is_hole && find_data_unit(context.layout, *extent)) {
      step.has_moved_blocks = true;
      block = end;
      break;
    }
    step.replaced.block_count = end - block;
    if (!is_hole)
      step.replaced.target = extent->target + (block - extent->first_block) * kBlockSize;
    break;
  }
  step.replaced.first_block = block;
  return step;
}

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

BlockUsage get_block_usage(Context& context, const Inode& inode) {
  const PartitionAllocator& allocator = context.get_allocator(inode.get_partition());
  return {inode.record.block_count,
          allocator.count_available_units(Heap::kData) + allocator.count_freed_units(Heap::kData)};
}

Result<void> extend_spare_blocks(Context& context, Inode& inode, const BlockUsage& old_usage) {
  // During a transfer, the added blocks are those that the write has borrowed.
  if (context.get_allocator().keeps_surplus()) return {};
  const auto [block_count, worker_count] = get_block_usage(context, inode);
  const bool has_grown =
      block_count / kBlocksPerSpareCheck > old_usage.file_count / kBlocksPerSpareCheck;
  const bool has_freed_nodes =
      block_count + worker_count > old_usage.file_count + old_usage.worker_count;
  if (!has_grown && !has_freed_nodes) return {};
  const uint64_t end_block = TRY(load_last_leaf(context, inode)).back().get_end_block();
  if (end_block <= kSpareBlocks.first) return {};
  const uint64_t data_count = block_count - std::min(block_count, end_block - kSpareBlocks.first);
  const BlockRange spare =
      get_spare_range(context.layout, data_count, inode.record.has_reserved_overwrites());
  if (spare.end <= end_block) return {};
  const uint64_t added_count = std::min(spare.end - end_block, kMaxAddedSpareCount);
  // A tree's limit must not refuse an overwrite.
  Result<void> check = check_file_size(context, inode.record.cache_tree, block_count + added_count);
  if (!check && check.error().code == EFBIG && !has_grown) return {};
  TRY(std::move(check));
  return map_unwritten_blocks(context, inode, {end_block, end_block + added_count});
}

}  // namespace poolfs

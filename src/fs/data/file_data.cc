#include "fs/data/file_data.h"

#include <algorithm>

#include "fs/data/block_checksums.h"
#include "fs/data/block_placement.h"
#include "fs/data/image_checksum_file.h"
#include "fs/inode/attached_image.h"

namespace poolfs {
namespace {

constexpr uint64_t kMaxTrimmedBitmapWords = 128;
// A file of this size that is being extended will probably grow by as much again.
constexpr uint64_t kMinPreallocationSize = uint64_t{256} << 10;

// Fills `output`, which is zeroed, with the file's bytes from the start of `block`.
Result<void> read_block_prefix(Context& context, const Inode& inode, uint64_t block,
                               std::span<std::byte> output) {
  const uint64_t offset = block * kBlockSize;
  if (offset >= inode.record.size) return {};
  output = output.first(std::min<uint64_t>(output.size(), inode.record.size - offset));
  for (const Extent& extent : TRY(find_extents(context, inode, {block, block + 1}))) {
    if (extent.is_unwritten()) continue;
    const PoolOffset source{extent.target + (block - extent.first_block) * kBlockSize};
    if (!find_data_unit(context.layout, extent)) {
      return read_image_data(context, source, output);
    }
    const PoolOffset slot = get_inode_slot(context.layout, inode);
    const auto known_bytes = context.txn.find_known_bytes(
        slot, TRY(context.txn.load_original(slot)), {source, output.size()});
    if (known_bytes.empty()) {
      const auto read = PoolOperation::make_read(source, output);
      return execute_verified_reads(context, inode, {&read, 1}, offset + output.size());
    }
    copy_bytes(known_bytes, output);
  }
  return {};
}

// Returns the new content of `block` up to `new_size`, with the part of `data` at `offset` that
// falls into it. That is the part itself, if it covers the content.
Result<std::span<const std::byte>> merge_block(Context& context, const Inode& inode, uint64_t block,
                                               uint64_t new_size, uint64_t offset,
                                               std::span<const std::byte> data) {
  const uint64_t block_start = block * kBlockSize;
  const uint64_t size = std::min(kBlockSize, new_size - block_start);
  const uint64_t start = std::max(offset, block_start);
  const auto part = data.subspan(start - offset,
                                 std::min(offset + data.size(), block_start + kBlockSize) - start);
  if (part.size() == size) return part;
  const auto bytes = context.txn.allocate_bytes(size);
  zero_bytes(bytes);
  TRY(read_block_prefix(context, inode, block, bytes));
  copy_bytes(part, bytes.subspan(start - block_start));
  return bytes;
}

// Returns new blocks for those that `data` touches. inode.record.size bounds their old content.
Result<ExtentVector> stage_blocks(Context& context, const Inode& inode, uint64_t new_size,
                                  uint64_t offset, std::span<const std::byte> data,
                                  DataLifetime lifetime, Priority priority) {
  const auto stage_bytes = [&](uint64_t unit, std::span<const std::byte> bytes) {
    const PoolOffset target = context.layout.get_unit(Heap::kData, unit);
    stage_block_checksums(context, unit, bytes);
    const bool is_in_data = std::less_equal()(data.data(), bytes.data()) &&
                            std::less()(bytes.data(), data.data() + data.size());
    is_in_data&& lifetime == DataLifetime::kOperation ? context.txn.stage_data(target, bytes)
                                                      : context.txn.stage_write(target, bytes);
  };
  const uint64_t end = offset + data.size();
  const BlockRange range = get_block_range(offset, end);
  const BlockRange whole_blocks{divide_up(offset, kBlockSize), end / kBlockSize};
  const PartitionIndex partition = TRY(select_block_partition(context, inode, range));
  PartitionAllocator& allocator = context.get_allocator(partition);
  // A refill of the reservation takes two round trips, so an append to a large file reserves as
  // many blocks as the file has in the partition.
  if (offset == inode.record.size && offset >= kMinPreallocationSize &&
      context.volume.get_profile().reserves_for_appends) {
    const bool is_own = partition == inode.get_partition();
    allocator.expect_units(Heap::kData,
                           range.first / (is_own ? 1 : context.layout.get_partition_count()));
  }
  TRY(allocator.require(Heap::kData, range.end - range.first, priority));
  if (context.volume.get_profile().selects_best_fit)
    allocator.select_best_fit(Heap::kData, range.end - range.first);

  ExtentVector extents(context.txn.get_arena());
  for (uint64_t block = range.first; block < range.end;) {
    const bool is_whole = block >= whole_blocks.first && block < whole_blocks.end;
    const UnitRange units =
        allocator.take_range(Heap::kData, is_whole ? whole_blocks.end - block : 1);
    const PoolOffset target = context.layout.get_unit(Heap::kData, units.first_unit);
    if (is_whole) {
      stage_bytes(units.first_unit,
                  data.subspan(block * kBlockSize - offset, units.count * kBlockSize));
    } else {
      const auto bytes = TRY(merge_block(context, inode, block, new_size, offset, data));
      stage_bytes(units.first_unit, bytes);
      // The next write probably continues in this block.
      if (inode.is_in_overlay()) {
        context.txn.cache_copy(get_inode_slot(context.layout, inode), target, bytes);
      }
    }
    extents.push_back({static_cast<uint32_t>(block), units.count, to_integer(target)});
    block += units.count;
  }
  return extents;
}

Result<void> write_blocks(Context& context, Inode& inode, uint64_t new_size, uint64_t offset,
                          std::span<const std::byte> data,
                          DataLifetime lifetime = DataLifetime::kAttempt,
                          Priority priority = Priority::kNormal) {
  const ExtentVector extents =
      TRY(stage_blocks(context, inode, new_size, offset, data, lifetime, priority));
  return replace_extents(context, inode, get_block_range(offset, offset + data.size()), extents);
}

// Zeroes a range inside one block, unless that block is a hole or unwritten.
Result<void> zero_block_range(Context& context, Inode& inode, uint64_t new_size, uint64_t offset,
                              uint64_t end) {
  static constexpr std::array<std::byte, kBlockSize> kZeros{};
  const uint64_t block = offset / kBlockSize;
  if (offset == end) return {};
  const ExtentVector extents = TRY(find_extents(context, inode, {block, block + 1}));
  if (extents.empty() || extents.front().is_unwritten()) return {};
  return write_blocks(context, inode, new_size, offset, std::span(kZeros).first(end - offset));
}

// Zeroes the undefined bytes that growth to `new_size` would expose. If `write_offset` is in or
// before the last block, the caller's write does that instead.
Result<void> prepare_growth(Context& context, Inode& inode, uint64_t new_size,
                            std::optional<uint64_t> write_offset) {
  if (inode.record.has_flag(kHasExcessBlocks)) {
    return context.request_retry_action(RetryAction::kTrimExcessBlocks, inode.record.number);
  }
  const uint64_t size = inode.record.size;
  if (write_offset && *write_offset / kBlockSize <= size / kBlockSize) return {};
  return zero_block_range(context, inode, new_size, size,
                          std::min(round_up(size, kBlockSize), new_size));
}

// Each append changes the inode's slot, so a read that validates the slot could retry for ever
// beside an appender. After one conflict, a read-only attempt calls ignore_appends().
bool should_ignore_appends(const Context& context, const Inode& inode) {
  return context.txn.get_conflict_count() > 0 && !context.txn.get_worker() &&
         inode.is_in_overlay() && !inode.record.is_immutable();
}

// Validates the following reads of data only against the two words that change when their blocks
// can be reused: the overwrite guard, and a word of the inode's line. The second is needed because
// freeing a small file in one transaction writes the line, but not the overwrite guard.
Result<void> ignore_appends(Context& context, const Inode& inode) {
  return context.txn.restrict_validation(
      std::array{get_overwrite_guard(context.layout, inode),
                 get_inode_word(context.layout, inode, kAccessTimeWord)});
}

// An append replaces the partial last block, and the extent nodes above it. It changes neither a
// block before the returned one, nor an extent node on the way to such a block.
uint64_t get_first_appendable_block(const Inode& inode) {
  const uint64_t last_block = inode.record.size / kBlockSize;
  if (inode.record.tree_height == 0) return last_block;
  const auto next = std::ranges::upper_bound(inode.root, last_block, {}, &Extent::first_block);
  return next - inode.root.begin() < 2 ? 0 : std::prev(next)->first_block;
}

// Runs `reads` for the bytes up to `end`. `tail` is the part of the output that lies in the partial
// last block, which each append replaces. So only the inode's slot can validate it. After a
// conflict, a mapped host copies `tail` first, which is quick enough to succeed between two
// appends, and then ignores appends for the rest.
Result<void> execute_data_reads(Context& context, const Inode& inode,
                                std::span<PoolOperation> reads, uint64_t end,
                                std::span<std::byte> tail) {
  if (should_ignore_appends(context, inode) && !context.volume.is_remote()) {
    PoolOperation& last = reads.back();
    if (!tail.empty() && static_cast<std::byte*>(last.output) + last.length > tail.data()) {
      last.length -= tail.size();
      const auto tail_read = PoolOperation::make_read(last.offset + last.length, tail);
      TRY(execute_verified_reads(context, inode, {&tail_read, 1}, end));
    }
    TRY(ignore_appends(context, inode));
  }
  return execute_verified_reads(context, inode, reads, end);
}

}  // namespace

Result<size_t> read_data(Context& context, const Inode& inode, uint64_t offset,
                         std::span<std::byte> output) {
  if (offset >= inode.record.size || output.empty()) return 0;
  output = output.first(std::min<uint64_t>(output.size(), inode.record.size - offset));
  if (const InodeNumber number = inode.record.number; get_image_index(number) != 0) [[unlikely]] {
    TRY(TRY(AttachedImage::open(context, number)).read_content(number, offset, output));
    return output.size();
  }
  const uint64_t end = offset + output.size();
  if (should_ignore_appends(context, inode) &&
      end <= get_first_appendable_block(inode) * kBlockSize) {
    TRY(ignore_appends(context, inode));
  }
  std::pmr::vector<PoolOperation> reads(context.txn.get_arena());
  uint64_t position = offset;
  const auto fill_hole = [&](uint64_t hole_end) {
    zero_bytes(output.subspan(position - offset, hole_end - position));
  };
  for (const Extent& extent : TRY(find_extents(context, inode, get_block_range(offset, end)))) {
    if (extent.is_unwritten()) continue;
    const uint64_t extent_start = extent.first_block * kBlockSize;
    const uint64_t start = std::max(offset, extent_start);
    fill_hole(start);
    position = std::min(end, extent.get_end_block() * kBlockSize);
    const PoolOffset source{extent.target + start - extent_start};
    const auto part = output.subspan(start - offset, position - start);
    if (find_data_unit(context.layout, extent)) {
      reads.push_back(PoolOperation::make_read(source, part));
    } else {
      TRY(read_image_data(context, source, part));
    }
  }
  fill_hole(end);
  if (reads.empty()) return output.size();
  const uint64_t tail_start = std::max(offset, inode.record.size / kBlockSize * kBlockSize);
  auto result = execute_data_reads(context, inode, reads, end,
                                   output.subspan(std::min(tail_start, end) - offset));
  if (!result) zero_bytes(output);
  TRY(std::move(result));
  return output.size();
}

bool is_content_cacheable(const Context& context, const Inode& inode) {
  return inode.record.is_immutable() && inode.record.size <= ContentCache::kMaxFileSize &&
         context.volume.get_profile().caches_content;
}

Result<size_t> read_cacheable_data(Context& context, const Inode& inode,
                                   std::span<std::byte> output) {
  ContentCache& cache = context.volume.get_content_cache();
  if (const auto count = cache.read_content(inode.record.number, 0, output)) return *count;
  const size_t size = inode.record.size;
  const auto content =
      output.size() >= size ? output.first(size) : context.txn.allocate_bytes(size);
  TRY(read_data(context, inode, 0, content));
  cache.insert_content(inode.record.number, content);
  if (output.size() < size) copy_bytes(content.first(output.size()), output);
  return std::min(size, output.size());
}

Result<void> write_data(Context& context, Inode& inode, uint64_t offset,
                        std::span<const std::byte> data, DataLifetime lifetime) {
  context.effects.written_size += data.size();
  if (offset > kMaxFileSize - data.size()) return make_error(EFBIG);
  const uint64_t new_size = std::max<uint64_t>(inode.record.size, offset + data.size());
  if (new_size > inode.record.size) TRY(prepare_growth(context, inode, new_size, offset));
  TRY(write_blocks(context, inode, new_size, offset, data, lifetime));
  inode.record.size = new_size;
  return {};
}

Result<ExtentVector> stage_appended_data(Context& context, InodeNumber number, uint64_t offset,
                                         std::span<const std::byte> data) {
  Inode expected_inode{};
  expected_inode.record.size = offset;
  expected_inode.entry.hash.partition = context.layout.get_home_partition(number);
  return stage_blocks(context, expected_inode, offset + data.size(), offset, data,
                      DataLifetime::kOperation, Priority::kNormal);
}

Result<void> append_staged_data(Context& context, Inode& inode, uint64_t offset, size_t size,
                                std::span<const Extent> extents) {
  if (inode.record.size != offset || inode.record.has_flag(kHasExcessBlocks) ||
      inode.record.has_reserved_overwrites() || TRY(has_spare_blocks(context, inode))) {
    return make_error(ErrorKind::kPreconditionFailed);
  }
  context.effects.written_size += size;
  TRY(replace_extents(context, inode, get_block_range(offset, offset + size), extents));
  inode.record.size += size;
  return {};
}

Result<void> replace_block(Context& context, Inode& inode, uint64_t block,
                           std::span<const std::byte> data) {
  return write_blocks(context, inode, inode.record.size, block * kBlockSize, data,
                      DataLifetime::kAttempt, Priority::kEmergency);
}

Result<void> resize_data(Context& context, Inode& inode, uint64_t size) {
  if (size > kMaxFileSize) return make_error(EFBIG);
  const bool is_growing = size > inode.record.size;
  if (is_growing) TRY(prepare_growth(context, inode, size, std::nullopt));
  if (size / kBlockSize < inode.record.size / kBlockSize)
    TRY(invalidate_overwrite_guard(context, inode));
  inode.record.size = size;
  if (is_growing) return {};
  if (size == 0) inode.record.set_reserved_overwrites(false);
  context.priority = Priority::kEmergency;
  return trim_excess_blocks(context, inode);
}

Result<uint64_t> punch_hole(Context& context, Inode& inode, uint64_t offset, uint64_t end,
                            OldBlocks old_blocks) {
  const uint64_t size = inode.record.size;
  const auto extent = TRY(find_next_extent(context, inode, offset / kBlockSize));
  if (!extent) return end;
  const uint64_t start = std::max(offset, extent->first_block * kBlockSize);
  uint64_t stop = std::min(end, round_up(start, kBlockSize) + kMaxAtomicWriteSize);
  if (start >= stop) return end;
  // The rest of the last block is undefined, so a hole that reaches the size frees that block too.
  if (stop >= size) stop = std::max(stop, round_up(size, kBlockSize));
  const BlockRange whole_blocks{divide_up(start, kBlockSize), stop / kBlockSize};
  const auto zero_range = [&](uint64_t range_start, uint64_t range_end) {
    return zero_block_range(context, inode, size, std::min(range_start, size),
                            std::min(range_end, size));
  };
  const uint64_t head_end = std::min(stop, whole_blocks.first * kBlockSize);
  TRY(zero_range(start, head_end));
  if (whole_blocks.first < whole_blocks.end) {
    TRY(old_blocks == OldBlocks::kKeep ? mark_extents_unwritten(context, inode, whole_blocks)
                                       : replace_extents(context, inode, whole_blocks, {}));
  }
  TRY(zero_range(std::clamp(whole_blocks.end * kBlockSize, head_end, stop), stop));
  return TRY(find_next_extent(context, inode, divide_up(stop, kBlockSize))) ? stop : end;
}

Result<void> trim_excess_blocks(Context& context, Inode& inode) {
  // The spare blocks lie beyond kMaxFileBlocks. They stay unless the file becomes empty, since
  // writes to its remaining reserved blocks need them.
  const BlockRange excess{divide_up(inode.record.size, kBlockSize),
                          inode.record.size > 0 ? kMaxFileBlocks : kMaxExtentBlocks};
  const ExtentVector extents = TRY(find_last_extents(context, inode, excess));
  std::optional<uint64_t> first_block;
  uint64_t budget = kMaxTrimmedBitmapWords;
  std::optional<uint64_t> previous_bitmap_index;
  for (auto extent = extents.rbegin(); extent != extents.rend() && budget > 2; ++extent) {
    uint64_t count = extent->block_count;
    if (const auto unit = find_data_unit(context.layout, *extent)) {
      count = std::min(count, (budget - 1) * kUnitsPerBitmapWord);
      const uint64_t end_unit = *unit + extent->block_count;
      const uint64_t first_index = (end_unit - count) / kUnitsPerBitmapWord;
      const uint64_t last_index = (end_unit - 1) / kUnitsPerBitmapWord;
      budget -= last_index - first_index + (last_index == previous_bitmap_index ? 0 : 1);
      previous_bitmap_index = first_index;
    }
    first_block = extent->get_end_block() - count;
    if (count < extent->block_count) break;
  }
  const uint64_t end_block = first_block.value_or(excess.first);
  if (first_block) TRY(replace_extents(context, inode, {end_block, excess.end}, {}));
  const auto next =
      end_block > excess.first ? TRY(find_next_extent(context, inode, excess.first)) : std::nullopt;
  inode.record.set_flag(kHasExcessBlocks, next && next->first_block < excess.end);
  return {};
}

}  // namespace poolfs

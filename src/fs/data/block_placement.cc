#include "fs/data/block_placement.h"

namespace poolfs {
namespace {

constexpr uint64_t kStripeBlockCount = kMaxAtomicWriteSize / kBlockSize;
// A commit in two partitions takes a further round trip, which is too much for a shorter write.
constexpr uint64_t kMinRotatedBlockCount = 32;

PartitionIndex get_preferred_partition(Context& context, const Inode& inode, BlockRange range) {
  const Layout& layout = context.layout;
  uint64_t distance = range.first / std::max(kStripeBlockCount, range.end - range.first);
  if (layout.places_inodes_at_random()) {
    distance = range.first + range.end;
  } else if (range.first < kFirstRotatedBlock) {
    distance = 0;
  } else if (range.end - range.first < kMinRotatedBlockCount) {
    // A large file needs blocks of its own partition for extent nodes, so it fills that one last.
    return context.get_allocator().avoid_headroom(inode.get_partition(), range.end - range.first);
  }
  return PartitionIndex((to_integer(inode.get_partition()) + distance) %
                        layout.get_partition_count());
}

}  // namespace

Result<PartitionIndex> select_block_partition(Context& context, const Inode& inode,
                                              BlockRange range) {
  const PartitionIndex own = inode.get_partition();
  Allocator& allocator = context.get_allocator();
  if (!context.layout.is_partitioned() || allocator.keeps_surplus()) return own;
  if (!context.reserves_blocks && !inode.record.has_reserved_overwrites()) {
    const PartitionIndex partition =
        allocator.select_block_partition(get_preferred_partition(context, inode, range));
    // The write may replace reserved blocks, whose successors must be reserved too.
    if (partition == own || !TRY(has_spare_blocks(context, inode))) return partition;
  }
  if (context.reserves_blocks || range.end > divide_up(inode.record.size, kBlockSize))
    TRY(allocator.require_headroom(own));
  return own;
}

bool is_in_inode_partition(const Layout& layout, const Inode& inode, const Extent& extent) {
  const std::optional<uint64_t> unit = find_data_unit(layout, extent);
  return unit && layout.get_partition(Heap::kData, *unit) == inode.get_partition();
}

}  // namespace poolfs

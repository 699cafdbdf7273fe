#include "fs/data/extent_tree.h"

#include <algorithm>

#include "format/checksums.h"

namespace poolfs {
namespace {

using Node = std::span<const Extent>;

Result<Node> load_child(Context& context, const Inode& inode, const Extent& entry,
                        uint32_t height) {
  const auto bytes = TRY(context.txn.copy_record(get_inode_slot(context.layout, inode),
                                                 RecordReference(entry.target)));
  TRY(verify_referenced_record(context.layout, entry.target, bytes));
  const Node child = TRY(decode_extents(context.layout, bytes, height - 1));
  // A child must start at its parent's key. Since keys ascend in every node, a damaged tree then
  // cannot refer to one subtree twice, which could make a walk take exponential time.
  if (child.front().first_block != entry.first_block) {
    return make_corruption_error("an extent node of inode {} does not match its parent",
                                 to_integer(inode.record.number));
  }
  return child;
}

// Returns the entries of an index node whose children may overlap `range`. There is at least one.
Node select_children(Node node, BlockRange range) {
  const auto first =
      std::prev(std::ranges::upper_bound(node.subspan(1), range.first, {}, &Extent::first_block));
  return {first, std::ranges::lower_bound(std::next(first), node.end(), range.end, {},
                                          &Extent::first_block)};
}

// Returns the last node that starts before `end_block`, or else the first. That is the root if the
// tree is no higher than `node_height`.
Result<Node> load_last_node(Context& context, const Inode& inode, uint32_t node_height,
                            uint64_t end_block = kMaxExtentBlocks) {
  Node node = inode.root;
  for (uint32_t height = inode.record.tree_height; height > node_height; --height) {
    node = TRY(load_child(context, inode, select_children(node, {0, end_block}).back(), height));
  }
  return node;
}

// On a remote host, fetches all children of `entries` in one round trip, instead of one for each
// load_child().
Result<void> fetch_children(Context& context, const Inode& inode, Node entries) {
  if (entries.size() < 2 || !context.volume.is_remote()) return {};
  std::pmr::vector<Transaction::GuardedRecord> records(context.txn.get_arena());
  for (const Extent& entry : entries) {
    records.push_back({get_inode_slot(context.layout, inode), RecordReference(entry.target)});
  }
  return context.txn.fetch_records(records);
}

// Appends the extents that overlap `range`, until `extents` has `max_count`.
Result<void> collect_extents(Context& context, const Inode& inode, Node node, uint32_t height,
                             BlockRange range, size_t max_count, ExtentVector& extents) {
  if (height == 0) {
    for (auto extent = std::ranges::upper_bound(node, range.first, {}, &Extent::get_end_block);
         extent != node.end() && extent->first_block < range.end && extents.size() < max_count;
         ++extent) {
      if (!extents.empty() && extent->first_block < extents.back().get_end_block()) {
        return make_corruption_error("extents of inode {} overlap",
                                     to_integer(inode.record.number));
      }
      extents.push_back(*extent);
    }
    return {};
  }
  const Node children = select_children(node, range);
  if (max_count == SIZE_MAX) TRY(fetch_children(context, inode, children));
  for (const Extent& entry : children) {
    if (extents.size() == max_count) break;
    const Node child = TRY(load_child(context, inode, entry, height));
    TRY(collect_extents(context, inode, child, height - 1, range, max_count, extents));
  }
  return {};
}

// Returns the part of `extent` inside `range`, which may be empty.
Extent clip_extent(const Extent& extent, BlockRange range) {
  const uint64_t first = std::max<uint64_t>(extent.first_block, range.first);
  const uint64_t end = std::max(std::min(extent.get_end_block(), range.end), first);
  return {static_cast<uint32_t>(first), static_cast<uint32_t>(end - first),
          extent.target + (first - extent.first_block) * kBlockSize};
}

// vector::insert copies one element at a time if the vector has its own allocator.
void append_entries(ExtentVector& output, Node entries) {
  output.resize(output.size() + entries.size());
  std::copy_backward(entries.begin(), entries.end(), output.end());
}

// No extent crosses a partition's end.
bool starts_partition(const Layout& layout, const Extent& extent) {
  if (!layout.is_partitioned()) return false;
  const uint64_t unit = find_data_unit(layout, extent).value_or(0);
  return unit != 0 &&
         layout.get_partition(Heap::kData, unit - 1) != layout.get_partition(Heap::kData, unit);
}

void append_extent(const Layout& layout, ExtentVector& leaf, const Extent& extent) {
  if (extent.block_count == 0) return;
  if (!leaf.empty() && leaf.back().get_end_block() == extent.first_block &&
      leaf.back().target + leaf.back().block_count * kBlockSize == extent.target &&
      !starts_partition(layout, extent)) {
    leaf.back().block_count += extent.block_count;
  } else {
    leaf.push_back(extent);
  }
}

Result<void> replace_in_leaf(Context& context, Inode& inode, Node leaf, BlockRange range,
                             Node new_extents, OldBlocks old_blocks, ExtentVector& output) {
  // The extents that overlap the range or are adjacent to it.
  const Node affected(std::ranges::lower_bound(leaf, range.first, {}, &Extent::get_end_block),
                      std::ranges::upper_bound(leaf, range.end, {}, &Extent::first_block));
  append_entries(output, {leaf.begin(), affected.begin()});
  for (const Extent& extent : affected)
    append_extent(context.layout, output, clip_extent(extent, {0, range.first}));
  for (const Extent& extent : new_extents) {
    append_extent(context.layout, output, extent);
    inode.record.block_count += extent.block_count;
  }
  for (const Extent& extent : affected) {
    append_extent(context.layout, output, clip_extent(extent, {range.end, kMaxExtentBlocks}));
    const Extent removed = clip_extent(extent, range);
    if (removed.block_count == 0) continue;
    inode.record.block_count -= removed.block_count;
    if (!extent.is_unwritten() && removed.first_block < inode.record.size / kBlockSize) {
      TRY(invalidate_overwrite_guard(context, inode));
    }
    if (const auto unit = find_data_unit(context.layout, extent);
        unit && old_blocks == OldBlocks::kFree) {
      TRY(context.get_allocator().free_range(
          Heap::kData, *unit + removed.first_block - extent.first_block, removed.block_count));
    }
  }
  append_entries(output, {affected.end(), leaf.end()});
  return {};
}

// Writes `entries` as nodes of equal size, and appends an index entry for each.
Result<void> write_nodes(Context& context, const Inode& inode, Node entries, ExtentVector& output) {
  const size_t node_count = divide_up(entries.size(), context.layout.get_geometry().extent_fanout);
  for (size_t index = 0; index < node_count; ++index) {
    const size_t start = entries.size() * index / node_count;
    const Node node = entries.subspan(start, entries.size() * (index + 1) / node_count - start);
    const auto bytes = context.txn.build_record({std::as_bytes(node)});
    PartitionAllocator& allocator = context.get_allocator(inode.get_partition());
    // A small node takes a block if no record is free, since a file's spare blocks supply no
    // record.
    const bool uses_record =
        Allocator::get_record_heap(bytes.size()) == Heap::kRecord &&
        (context.priority == Priority::kEmergency || TRY(allocator.try_require(Heap::kRecord, 1)));
    const RecordReference reference = TRY(
        allocator.write_record(bytes, context.priority, uses_record ? Heap::kRecord : Heap::kData));
    // The next write probably changes the last of these nodes.
    if (index + 1 == node_count && inode.is_in_overlay()) {
      context.txn.cache_copy(get_inode_slot(context.layout, inode),
                             TRY(reference.locate(context.layout)), bytes);
    }
    output.push_back(
        {node.front().first_block, 0, make_checked_reference(context.layout, reference, bytes)});
  }
  return {};
}

// Copies `entries` into memory that lasts for the attempt.
Node build_root(Context& context, Node entries) {
  return view_as_array<Extent>(context.txn.build_record({std::as_bytes(entries)}));
}

// Appends the entries that replace those of `node`. Neighbours that the range touches are merged.
Result<void> replace_in_node(Context& context, Inode& inode, Node node, uint32_t height,
                             BlockRange range, Node new_extents, OldBlocks old_blocks,
                             ExtentVector& output) {
  if (height == 0)
    return replace_in_leaf(context, inode, node, range, new_extents, old_blocks, output);
  const Node children = select_children(node, range);
  ExtentVector child_entries(context.txn.get_arena());
  child_entries.reserve(context.layout.get_geometry().extent_fanout + new_extents.size() + 1);
  for (const Extent& entry : children) {
    const Node child = TRY(load_child(context, inode, entry, height));
    TRY(replace_in_node(context, inode, child, height - 1, range, std::exchange(new_extents, {}),
                        old_blocks, child_entries));
    TRY(context.get_allocator().free_record(RecordReference(entry.target)));
  }
  append_entries(output, {node.begin(), children.begin()});
  TRY(write_nodes(context, inode, child_entries, output));
  append_entries(output, {children.end(), node.end()});
  return {};
}

}  // namespace

Result<ExtentVector> find_extents(Context& context, const Inode& inode, BlockRange range) {
  ExtentVector extents(context.txn.get_arena());
  TRY(collect_extents(context, inode, inode.root, inode.record.tree_height, range, SIZE_MAX,
                      extents));
  return extents;
}

Result<std::optional<Extent>> find_next_extent(Context& context, const Inode& inode,
                                               uint64_t block) {
  ExtentVector extents(context.txn.get_arena());
  TRY(collect_extents(context, inode, inode.root, inode.record.tree_height,
                      {block, kMaxExtentBlocks}, 1, extents));
  if (extents.empty()) return std::nullopt;
  return extents.front();
}

Result<Node> load_last_leaf(Context& context, const Inode& inode) {
  return load_last_node(context, inode, 0);
}

Result<bool> has_spare_blocks(Context& context, const Inode& inode) {
  const Node leaf = TRY(load_last_leaf(context, inode));
  return !leaf.empty() && leaf.back().get_end_block() > kSpareBlocks.first;
}

Result<ExtentVector> find_last_extents(Context& context, const Inode& inode, BlockRange range) {
  constexpr size_t kMaxLeafCount = 32;
  if (inode.record.tree_height > 0) {
    const Node node = select_children(TRY(load_last_node(context, inode, 1, range.end)), range);
    range.first = std::max<uint64_t>(
        range.first, node.last(std::min(node.size(), kMaxLeafCount)).front().first_block);
  }
  ExtentVector extents = TRY(find_extents(context, inode, range));
  for (Extent& extent : extents) extent = clip_extent(extent, range);
  return extents;
}

Result<void> replace_extents(Context& context, Inode& inode, BlockRange range, Node new_extents,
                             OldBlocks old_blocks) {
  uint8_t& height = inode.record.tree_height;
  // Only an append may free extent nodes without writing the overwrite guard, since readers that
  // ignore appends avoid the nodes of the last block. Filling a hole frees other nodes. A removal
  // at the end can make an earlier node the root, or the node that the next append frees.
  const bool is_append = range.first >= inode.record.size / kBlockSize && !new_extents.empty() &&
                         new_extents.front().first_block == range.first;
  if (height > 0 && !is_append) TRY(invalidate_overwrite_guard(context, inode));
  ExtentVector entries(context.txn.get_arena());
  entries.reserve(inode.root.size() + new_extents.size() + 1);
  TRY(replace_in_node(context, inode, inode.root, height, range, new_extents, old_blocks, entries));
  for (; entries.size() > context.layout.get_geometry().extent_fanout; ++height) {
    const ExtentVector children = std::move(entries);
    entries.clear();
    TRY(write_nodes(context, inode, children, entries));
  }
  Node root = build_root(context, entries);
  for (; height > 0 && root.size() == 1; --height) {
    TRY(context.get_allocator().free_record(RecordReference(root.front().target)));
    root = TRY(load_child(context, inode, root.front(), height));
  }
  if (root.empty()) height = 0;
  inode.root = root;
  return {};
}

Result<void> mark_extents_unwritten(Context& context, Inode& inode, BlockRange range) {
  ExtentVector extents(context.txn.get_arena());
  for (const Extent& extent : TRY(find_extents(context, inode, range))) {
    if (!find_data_unit(context.layout, extent)) continue;
    extents.emplace_back(clip_extent(extent, range)).target |= Extent::kUnwrittenBit;
  }
  return replace_extents(context, inode, range, extents, OldBlocks::kKeep);
}

}  // namespace poolfs

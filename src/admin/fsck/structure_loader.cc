#include "admin/fsck/structure_loader.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "txn/protocol.h"

namespace poolfs {

void StructureLoader::add_inode(const DecodedInode& inode) {
  if (inode.record.has_flag(kDeleted)) return;
  if (S_ISDIR(inode.record.mode))
    add_unit(NodeKind::kDirectoryLine, 0, Heap::kLine, inode.record.line);
  add_extents(inode.root, inode.record.tree_height);
}

Result<void> StructureLoader::prefetch_trees() {
  Result<void> result;
  while (!next_level_.nodes.empty()) {
    Level level = std::exchange(next_level_, {});
    result = load_batch(connection_, level.reads);
    if (!result) break;
    for (const Node& node : level.nodes) add_children(node);
  }
  prefetched_copies_ = std::exchange(added_copies_, {});
  if (result) return {};
  prefetched_copies_.clear();
  // The check of the node that has the damaged write intent gets this error again.
  return is_corruption(result) ? Result<void>() : result;
}

Result<void> StructureLoader::load_words(PoolOffset address, std::span<Word> words) {
  if (copy_prefetched_words(address, words)) return {};
  return poolfs::load_words(connection_, address, words);
}

Result<void> StructureLoader::read_record(PoolOffset offset, std::span<Word> words) {
  if (copy_prefetched_words(offset, words)) return {};
  return connection_.read_bytes(offset, std::as_writable_bytes(words));
}

void StructureLoader::add_extents(std::span<const Extent> extents, uint32_t height) {
  if (height == 0) return;
  for (const Extent& extent : extents) {
    add_record(NodeKind::kExtentNode, height - 1, RecordReference(extent.target));
  }
}

void StructureLoader::add_record(NodeKind kind, uint32_t height, RecordReference reference) {
  const Result<PoolOffset> offset = reference.locate(layout_);
  if (!offset) return;
  const std::span<Word> words = add_node(kind, height, *offset, reference.get_size());
  if (words.empty()) return;
  next_level_.reads.push_back(PoolOperation::make_read(*offset, std::as_writable_bytes(words)));
}

void StructureLoader::add_unit(NodeKind kind, uint32_t height, Heap heap, uint64_t unit) {
  const Result<PoolOffset> address = locate_unit(layout_, heap, unit);
  if (!address) return;
  const std::span<Word> words = add_node(kind, height, *address, kUnitSizes[heap]);
  if (!words.empty()) next_level_.reads.push_back(PoolOperation::make_load(*address, words));
}

std::span<Word> StructureLoader::add_node(NodeKind kind, uint32_t height, PoolOffset offset,
                                          size_t size) {
  const auto [copy, is_new] = added_copies_.try_emplace(offset, size / kWordSize);
  if (!is_new) return {};
  next_level_.nodes.push_back({kind, height, copy->second});
  return copy->second;
}

void StructureLoader::add_children(const Node& node) {
  const std::span<const std::byte> bytes = std::as_bytes(node.words);
  switch (node.kind) {
    case NodeKind::kExtentNode:
      if (const auto extents = decode_extents(layout_, bytes, node.height)) {
        add_extents(*extents, node.height);
      }
      break;
    case NodeKind::kDirectoryLine:
      if (const uint64_t value = node.words[kShardTableWord].value; value != 0) {
        add_record(NodeKind::kShardTable, 0, RecordReference(value));
      }
      break;
    case NodeKind::kShardTable:
      if (const auto shards = decode_shard_table(layout_, bytes)) {
        for (const ShardTableEntry& shard : *shards) {
          add_unit(NodeKind::kShardLine, 0, Heap::kLine, shard.line);
        }
      }
      break;
    case NodeKind::kShardLine:
      if (const auto root = ShardRoot::decode(node.words[kShardRootWord].value); root.height > 0) {
        add_unit(NodeKind::kListingPage, root.height, Heap::kPage, root.page);
      }
      break;
    case NodeKind::kListingPage:
      for (const Word& slot : node.words.subspan(1)) {
        if (node.height == 1 || slot.value == 0) continue;
        add_unit(NodeKind::kListingPage, node.height - 1, Heap::kPage, slot.value ^ kHasPage);
      }
      break;
  }
}

bool StructureLoader::copy_prefetched_words(PoolOffset offset, std::span<Word> words) const {
  const auto copy = prefetched_copies_.find(offset);
  if (copy == prefetched_copies_.end() || copy->second.size() != words.size()) return false;
  std::ranges::copy(copy->second, words.begin());
  return true;
}

}  // namespace poolfs

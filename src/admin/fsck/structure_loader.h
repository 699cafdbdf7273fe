#pragma once

#include <unordered_map>
#include <vector>

#include "format/records.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

// Loads what inodes refer to: extent nodes, shard tables, shards and listing pages. The checks walk
// these trees depth-first, which alone would take a round trip for each node.
class StructureLoader {
 public:
  explicit StructureLoader(ReconnectingConnection& connection)
      : connection_(connection), layout_(connection.get_layout()) {}

  // Adds the trees of `inode` to the next prefetch_trees().
  void add_inode(const DecodedInode& inode);
  // Replaces the prefetched nodes, with one batch for each level of all added trees. It skips
  // damaged references, which the checks report.
  Result<void> prefetch_trees();

  // These two access the pool unless the node was prefetched.
  Result<void> load_words(PoolOffset address, std::span<Word> words);
  Result<void> read_record(PoolOffset offset, std::span<Word> words);

 private:
  enum class NodeKind { kExtentNode, kDirectoryLine, kShardTable, kShardLine, kListingPage };

  struct Node {
    NodeKind kind{};
    uint32_t height = 0;
    std::span<const Word> words;
  };
  struct Level {
    std::vector<Node> nodes;
    std::vector<PoolOperation> reads;
  };
  using NodeCopies = std::unordered_map<PoolOffset, std::vector<Word>>;

  void add_extents(std::span<const Extent> extents, uint32_t height);
  void add_record(NodeKind kind, uint32_t height, RecordReference reference);
  void add_unit(NodeKind kind, uint32_t height, Heap heap, uint64_t unit);
  // Returns the storage of the node, or an empty span if `offset` has been added before.
  std::span<Word> add_node(NodeKind kind, uint32_t height, PoolOffset offset, size_t size);
  void add_children(const Node& node);
  bool copy_prefetched_words(PoolOffset offset, std::span<Word> words) const;

  ReconnectingConnection& connection_;
  const Layout& layout_;
  Level next_level_;
  NodeCopies added_copies_;  // Of the trees that are not completely loaded.
  NodeCopies prefetched_copies_;
};

}  // namespace poolfs

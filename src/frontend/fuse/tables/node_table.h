#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "frontend/fuse/page_cache/file_node.h"
#include "frontend/mount_api/node_id.h"

namespace poolfs::fuse {

struct NodeInfo {
  InodeNumber inode{};
  bool is_sealed = false;
  bool is_sealed_and_world_searchable = false;
};

// The nodes that the kernel knows, apart from the root and the sealed ones. A node lives until the
// kernel has forgotten each lookup that returned it. Thread-safe.
class NodeTable {
 public:
  explicit NodeTable(const Attributes& root);

  // An alias that has been forgotten gives inode 0, which no file has.
  NodeInfo get_info(uint64_t node_id);
  uint64_t generate_alias_id() { return kAliasBit | next_alias_++; }
  // For anything but a mutable directory. The kernel cannot refuse a store through an O_RDWR handle
  // from before a file became immutable, so later lookups get an alias, with its own pages.
  uint64_t choose_file_id(const Attributes& attributes);

  // Counts one lookup. Returns the state of a regular file, or null.
  std::shared_ptr<FileNode> add_lookup(uint64_t node_id, const Attributes& attributes);
  // Counts one lookup and returns true, if the node has had exactly one.
  bool add_second_lookup(uint64_t node_id);
  bool has_node(uint64_t node_id);
  // Whether a node of choose_file_id() exists for `inode`.
  bool has_inode(InodeNumber inode);
  // Returns null unless the node is a regular file in this table.
  std::shared_ptr<FileNode> find_file(uint64_t node_id);
  // Returns true if that was the node's last lookup.
  bool forget_node(uint64_t node_id, uint64_t lookup_count);

  size_t count_nodes();
  // The kernel keeps unused entries until memory is short, although each use needs a new lookup.
  // Returns the nodes that were not looked up while the last kRetainedNodeCount were created, at
  // most once for every half of that number. One thread calls this.
  static constexpr uint64_t kRetainedNodeCount = 8192;
  std::vector<uint64_t> collect_idle_nodes();

 private:
  struct Node {
    InodeNumber inode{};
    uint64_t lookup_count = 0;
    uint64_t last_use = 0;  // A value of `creation_count_`.
    std::shared_ptr<FileNode> file;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    std::unordered_map<uint64_t, Node> nodes;
  };

  Shard& get_shard(uint64_t node_id) { return shards_[node_id % shards_.size()]; }

  std::array<Shard, 31> shards_;
  const NodeInfo root_;
  // Starts at random, so that an alias in a file handle from an earlier daemon is unknown.
  std::atomic<uint64_t> next_alias_;
  std::atomic<uint64_t> creation_count_ = 0;
  uint64_t next_collection_ = kRetainedNodeCount;
};

}  // namespace poolfs::fuse

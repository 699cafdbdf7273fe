#include "frontend/fuse/tables/node_table.h"

#include "common/os/environment.h"

namespace poolfs::fuse {

NodeTable::NodeTable(const Attributes& root)
    : root_{kRootInode, root.is_sealed, root.is_sealed && is_world_searchable(root)},
      next_alias_(get_system_environment().generate_random() / 4) {}

NodeInfo NodeTable::get_info(uint64_t node_id) {
  if (node_id == FUSE_ROOT_ID) return root_;
  if (is_sealed_id(node_id)) {
    return {get_primary_inode(node_id), true, (node_id & kWorldSearchableBit) != 0};
  }
  if ((node_id & kAliasBit) == 0) return {InodeNumber{node_id}};
  Shard& shard = get_shard(node_id);
  const std::scoped_lock lock(shard.mutex);
  const auto position = shard.nodes.find(node_id);
  return position != shard.nodes.end() ? NodeInfo{position->second.inode} : NodeInfo{};
}

uint64_t NodeTable::choose_file_id(const Attributes& attributes) {
  const uint64_t primary_id = get_primary_id(attributes);
  if (!attributes.is_immutable || attributes.is_sealed) return primary_id;
  const uint64_t alias_id = get_reader_alias_id(attributes.inode);
  const auto primary = find_file(primary_id);
  // Another change of the ID would make the kernel take the name of an open file for deleted.
  return (primary && primary->read_write_handle_count > 0) || find_file(alias_id) ? alias_id
                                                                                  : primary_id;
}

std::shared_ptr<FileNode> NodeTable::add_lookup(uint64_t node_id, const Attributes& attributes) {
  if (node_id == FUSE_ROOT_ID || is_sealed_id(node_id)) return nullptr;
  Shard& shard = get_shard(node_id);
  const std::scoped_lock lock(shard.mutex);
  Node& node = shard.nodes[node_id];
  if (node.lookup_count++ == 0) {
    node.inode = attributes.inode;
    if (S_ISREG(attributes.mode)) node.file = std::make_shared<FileNode>(node_id, attributes);
    ++creation_count_;
  }
  node.last_use = creation_count_;
  return node.file;
}

bool NodeTable::add_second_lookup(uint64_t node_id) {
  Shard& shard = get_shard(node_id);
  const std::scoped_lock lock(shard.mutex);
  const auto position = shard.nodes.find(node_id);
  if (position == shard.nodes.end() || position->second.lookup_count != 1) return false;
  ++position->second.lookup_count;
  return true;
}

bool NodeTable::has_node(uint64_t node_id) {
  Shard& shard = get_shard(node_id);
  const std::scoped_lock lock(shard.mutex);
  return shard.nodes.contains(node_id);
}

bool NodeTable::has_inode(InodeNumber inode) {
  return has_node(static_cast<uint64_t>(inode)) || has_node(get_reader_alias_id(inode));
}

std::shared_ptr<FileNode> NodeTable::find_file(uint64_t node_id) {
  Shard& shard = get_shard(node_id);
  const std::scoped_lock lock(shard.mutex);
  const auto position = shard.nodes.find(node_id);
  return position != shard.nodes.end() ? position->second.file : nullptr;
}

bool NodeTable::forget_node(uint64_t node_id, uint64_t lookup_count) {
  Shard& shard = get_shard(node_id);
  const std::scoped_lock lock(shard.mutex);
  const auto position = shard.nodes.find(node_id);
  if (position == shard.nodes.end()) return false;
  position->second.lookup_count -= lookup_count;
  if (position->second.lookup_count > 0) return false;
  if (position->second.file) position->second.file->is_forgotten = true;
  shard.nodes.erase(position);
  return true;
}

size_t NodeTable::count_nodes() {
  size_t node_count = 0;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    node_count += shard.nodes.size();
  }
  return node_count;
}

std::vector<uint64_t> NodeTable::collect_idle_nodes() {
  const uint64_t creation_count = creation_count_;
  if (creation_count < next_collection_) return {};
  // Nodes that the kernel keeps are scanned again, so their number also delays the next scan.
  next_collection_ = creation_count + std::max(kRetainedNodeCount / 2, count_nodes() / 8);
  std::vector<uint64_t> node_ids;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (const auto& [node_id, node] : shard.nodes) {
      if (node.last_use + kRetainedNodeCount <= creation_count) node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

}  // namespace poolfs::fuse

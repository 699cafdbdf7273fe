// The part of fsck that checks invariant 2 of fs/cache_tree/cache_trees.h.
#include "admin/fsck/check_pass.h"

namespace poolfs {

uint16_t CheckPass::get_cache_tree(InodeNumber directory) const {
  const auto summary = inodes_.find(directory);
  if (summary == inodes_.end()) return 0;
  const auto& record = summary->second.record;
  return record && S_ISDIR(record->mode) && record->link_count > 0 ? record->cache_tree : 0;
}

Result<void> CheckPass::check_directory_tree(const InodeRecord& directory) const {
  const uint16_t tree = directory.cache_tree;
  if (tree == 0) return {};
  const auto root = cache_tree_roots_.find(tree);
  if (root == cache_tree_roots_.end()) {
    return make_corruption_error("its cache tree {} has no record", tree);
  }
  if (root->second != directory.number && get_cache_tree(directory.parent) != tree) {
    return make_corruption_error("it is in cache tree {}, but its parent {} is not", tree,
                                 to_integer(directory.parent));
  }
  return {};
}

Result<void> CheckPass::check_cache_tree_roots() const {
  for (const auto& [tree, root] : cache_tree_roots_) {
    if (get_cache_tree(root) != tree) {
      return make_corruption_error("the root {} of cache tree {} is no directory of that tree",
                                   to_integer(root), tree);
    }
  }
  return {};
}

}  // namespace poolfs

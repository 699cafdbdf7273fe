#include "fs/directory/ancestors.h"

#include <bit>

namespace poolfs {

Result<std::pmr::vector<InodeNumber>> load_ancestors(Context& context, const Inode& directory) {
  if (directory.record.is_orphan()) return make_error(ENOENT);
  std::pmr::vector<InodeNumber> chain({directory.record.number}, context.txn.get_arena());
  for (InodeNumber parent = directory.record.parent; chain.back() != kRootInode;) {
    // Brent's cycle detection. Concurrent moves can make the unvalidated parents form a cycle. The
    // read set then fails validation and the attempt is repeated, so only real damage returns EIO.
    if (parent == chain[std::bit_floor(chain.size()) - 1]) {
      return make_corruption_error("directory {} is its own ancestor", to_integer(parent));
    }
    if (chain.size() > kMaxAncestorCount) return make_error(ENAMETOOLONG);
    chain.push_back(parent);
    parent = TRY(load_unrecovered_inode(context, parent, directory.get_partition())).record.parent;
  }
  return chain;
}

}  // namespace poolfs

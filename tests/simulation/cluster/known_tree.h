#pragma once

#include "simulation/backend/random.h"
#include "simulation/model/history.h"

namespace poolfs::simulation {

// An approximation of the tree, from the outcomes so far. It lets a workload choose operations that
// succeed, on the objects that operations in flight depend on.
class KnownTree {
 public:
  struct Binding {
    InodeNumber parent{};
    std::string name;
    InodeNumber inode{};
  };

  explicit KnownTree(Random& random) : random_(random) {}

  void learn_outcome(const HistoryEntry& entry);
  bool is_directory(InodeNumber inode) const;

  // Prefers inodes that were learned recently. They may have been freed since.
  InodeNumber choose_inode(bool is_directory);
  // Returns an inode that `operation` names, or one that a name of `operation` refers to.
  InodeNumber choose_related_inode(const Operation& operation);
  // Returns a name of `inode` or a name in it, if one is known.
  std::optional<Binding> choose_binding(InodeNumber inode);
  // Returns the names that lead from the root to `directory`, as far as they are known.
  std::vector<std::string> find_path(InodeNumber directory) const;

 private:
  void remember_inode(InodeNumber inode, uint32_t mode);
  // Returns the inode that the name referred to, or 0.
  InodeNumber unbind_name(InodeNumber parent, const std::string& name);
  void bind_name(InodeNumber parent, const std::string& name, InodeNumber inode);

  Random& random_;
  std::vector<InodeNumber> directories_{kRootInode};
  std::vector<InodeNumber> files_;
  std::vector<Binding> bindings_;
};

}  // namespace poolfs::simulation

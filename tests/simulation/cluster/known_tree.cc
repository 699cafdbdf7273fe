#include "simulation/cluster/known_tree.h"

#include <sys/stat.h>

#include <algorithm>

namespace poolfs::simulation {

void KnownTree::learn_outcome(const HistoryEntry& entry) {
  const Operation& operation = entry.operation;
  const Outcome& outcome = entry.outcome;
  if (outcome.error == ESTALE && operation.target_name.empty() && random_.is_one_in(2)) {
    std::erase(directories_, operation.inode);
    std::erase(files_, operation.inode);
  }
  if (outcome.error != 0 || !entry.has_returned()) return;

  for (const DirectoryEntry& name : outcome.entries) {
    remember_inode(name.inode, name.type);
    bind_name(operation.inode, name.name, name.inode);
  }
  if (outcome.attributes.mode != 0)
    remember_inode(outcome.attributes.inode, outcome.attributes.mode);
  if (operation.kind == OperationKind::kRename) {
    const InodeNumber source = unbind_name(operation.inode, operation.name);
    const InodeNumber target = unbind_name(operation.target_parent, operation.target_name);
    bind_name(operation.target_parent, operation.target_name, source);
    if (operation.rename_mode == RenameMode::kExchange)
      bind_name(operation.inode, operation.name, target);
  } else if (!operation.target_name.empty()) {
    bind_name(operation.target_parent, operation.target_name, operation.inode);
  } else if (!operation.name.empty()) {
    bind_name(operation.inode, operation.name, outcome.attributes.inode);
  }
}

bool KnownTree::is_directory(InodeNumber inode) const {
  return std::ranges::find(directories_, inode) != directories_.end();
}

InodeNumber KnownTree::choose_inode(bool is_directory) {
  const std::vector<InodeNumber>& inodes = is_directory ? directories_ : files_;
  if (inodes.empty() || (is_directory && random_.is_one_in(4))) return kRootInode;
  return inodes[inodes.size() - random_.generate_log_uniform(inodes.size() + 1)];
}

InodeNumber KnownTree::choose_related_inode(const Operation& operation) {
  std::vector inodes = {operation.inode};
  if (!operation.target_name.empty()) inodes.push_back(operation.target_parent);
  for (const Binding& binding : bindings_) {
    if ((binding.parent == operation.inode && binding.name == operation.name) ||
        (binding.parent == operation.target_parent && binding.name == operation.target_name)) {
      inodes.push_back(binding.inode);
    }
  }
  return random_.choose_element(inodes);
}

std::optional<KnownTree::Binding> KnownTree::choose_binding(InodeNumber inode) {
  const bool includes_children = inode == kRootInode || random_.is_one_in(2);
  std::vector<const Binding*> matches;
  for (const Binding& binding : bindings_) {
    if (binding.inode == inode || (includes_children && binding.parent == inode))
      matches.push_back(&binding);
  }
  if (matches.empty()) return std::nullopt;
  return *random_.choose_element(matches);
}

std::vector<std::string> KnownTree::find_path(InodeNumber directory) const {
  std::vector<std::string> path;
  // Outdated bindings can form a cycle.
  while (path.size() < bindings_.size()) {
    const auto binding = std::ranges::find(bindings_, directory, &Binding::inode);
    if (binding == bindings_.end()) break;
    path.insert(path.begin(), binding->name);
    directory = binding->parent;
  }
  return path;
}

void KnownTree::remember_inode(InodeNumber inode, uint32_t mode) {
  std::vector<InodeNumber>& inodes = S_ISDIR(mode) ? directories_ : files_;
  if (std::ranges::find(inodes, inode) == inodes.end()) inodes.push_back(inode);
}

InodeNumber KnownTree::unbind_name(InodeNumber parent, const std::string& name) {
  const auto match = std::ranges::find_if(bindings_, [&](const Binding& binding) {
    return binding.parent == parent && binding.name == name;
  });
  if (match == bindings_.end()) return {};
  const InodeNumber inode = match->inode;
  bindings_.erase(match);
  return inode;
}

// With `inode` 0, the name only loses its binding.
void KnownTree::bind_name(InodeNumber parent, const std::string& name, InodeNumber inode) {
  unbind_name(parent, name);
  if (inode != InodeNumber{}) bindings_.push_back({parent, name, inode});
}

}  // namespace poolfs::simulation

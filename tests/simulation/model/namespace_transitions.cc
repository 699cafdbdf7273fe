#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "simulation/model/transition.h"

namespace poolfs::simulation {
namespace {

using Detail = Transition::Detail;

bool is_directory(const ModelInode& inode) { return S_ISDIR(inode.attributes.mode); }

size_t count_names(const ModelState& state, const ModelInode& directory) {
  return std::ranges::count(state.names, directory.id, &ModelName::parent);
}

// True also if the two are the same directory.
bool is_ancestor(ModelState& state, const ModelInode& ancestor, const ModelInode& directory) {
  for (InodeId id = directory.id;; id = state.get_inode(id).parent) {
    if (id == ancestor.id) return true;
    if (id == state.get_inode(id).parent) return false;
  }
}

// Returns null if `parent` lacks `name`.
ModelInode* find_child(Transition& transition, const ModelInode& parent, std::string_view name) {
  transition.require(is_directory(parent), ENOTDIR);
  transition.require_access(parent, X_OK);
  const ModelName* match = transition.state.find_name(parent.id, name);
  return match ? &transition.state.get_inode(match->inode) : nullptr;
}

void require_changeable_directory(Transition& transition, const ModelInode& parent) {
  transition.require(parent.attributes.link_count != 0, ENOENT);
  transition.require(!parent.attributes.is_sealed, EROFS);
  transition.require_access(parent, W_OK);
}

void require_removable_name(Transition& transition, const ModelInode& parent,
                            const ModelInode& child) {
  const bool is_sticky = (parent.attributes.mode & S_ISVTX) != 0;
  transition.require(!is_sticky || transition.is_owner(parent) || transition.is_owner(child),
                     EPERM);
  transition.require(!child.attributes.is_sealed, EROFS);
  transition.require(!child.attributes.is_pinned, EBUSY);
}

void require_replaceable_inode(Transition& transition, const ModelInode& inode,
                               bool expects_directory) {
  transition.require(is_directory(inode) == expects_directory,
                     expects_directory ? ENOTDIR : EISDIR);
  transition.require(count_names(transition.state, inode) == 0, ENOTEMPTY);
}

// Follows the increment of the link count.
void count_added_name(ModelInode& file, uint16_t tree) {
  file.was_last_name_in_tree = false;
  if (file.attributes.link_count == 1 || file.attributes.cache_tree == 0) {
    file.attributes.cache_tree = tree;
  }
  if (tree != 0 && tree == file.attributes.cache_tree) ++file.tree_name_count;
}

// Follows the decrement of the link count.
void count_removed_name(ModelInode& file, uint16_t tree) {
  if (tree == 0) return;
  // If `tree` is another one, a recount may have assigned the file to it, and the file leaves it.
  file.tree_name_count = tree == file.attributes.cache_tree ? file.tree_name_count - 1 : 0;
  file.was_last_name_in_tree = file.attributes.link_count == 0;
  if (file.tree_name_count == 0 && file.attributes.link_count > 0) file.attributes.cache_tree = 0;
}

void add_name(ModelState& state, ModelInode& parent, std::string_view name, ModelInode& child) {
  state.names.push_back({parent.id, name, child.id});
  ++child.attributes.link_count;
  if (!is_directory(child)) count_added_name(child, parent.attributes.cache_tree);
  child.parent = parent.id;
  parent.attributes.modify_time = kTimeNow;
}

void remove_name(ModelState& state, ModelInode& parent, std::string_view name, ModelInode& child) {
  *state.find_name(parent.id, name) = state.names.back();
  state.names.pop_back();
  --child.attributes.link_count;
  if (!is_directory(child)) count_removed_name(child, parent.attributes.cache_tree);
  parent.attributes.modify_time = kTimeNow;
}

// The name that a rename or a publication adds.
void add_moved_name(Transition& transition, ModelInode& parent, std::string_view name,
                    ModelInode& child) {
  add_name(transition.state, parent, name, child);
  if (is_directory(child)) return;
  Attributes& attributes = child.attributes;
  const Operation& operation = transition.operation;
  const bool may_freeze =
      operation.kind != OperationKind::kRename ||
      (attributes.link_count == 1 && (operation.uid == 0 || operation.uid == attributes.uid));
  // The clients declare every cache tree independent.
  attributes.is_immutable |=
      may_freeze && parent.attributes.cache_tree != 0 && S_ISREG(attributes.mode);
}

ModelInode& add_inode(Transition& transition, const ModelInode& parent, uint32_t mode) {
  const Operation& operation = transition.operation;
  ModelInode& inode = transition.state.inodes.emplace_back(
      ModelInode{.id = kFirstCreatedInodeId + transition.entry.id,
                 .attributes = {.mode = mode,
                                .uid = operation.uid,
                                .gid = operation.uid,
                                .size = operation.payload.length,
                                .access_time = kTimeNow,
                                .modify_time = kTimeNow,
                                .cache_tree = parent.attributes.cache_tree}});
  inode.content.write_payload(0, operation.payload);
  return inode;
}

// Returns null unless the inode was created.
ModelInode* create_inode(Transition& transition, ModelInode& parent, uint32_t mode) {
  const Operation& operation = transition.operation;
  transition.require(find_child(transition, parent, operation.name) == nullptr, EEXIST);
  require_changeable_directory(transition, parent);
  if (!transition.begin_effect()) return nullptr;
  ModelInode& inode = add_inode(transition, parent, mode);
  add_name(transition.state, parent, operation.name, inode);
  transition.expect_attributes(inode, Detail::kComplete);
  return &inode;
}

// Returns true if a publication takes effect, after removing what `name` referred to.
bool begin_publication(Transition& transition, ModelInode& parent, std::string_view name) {
  ModelInode* target = find_child(transition, parent, name);
  require_changeable_directory(transition, parent);
  if (target != nullptr) {
    require_removable_name(transition, parent, *target);
    require_replaceable_inode(transition, *target, false);
  }
  if (!transition.begin_effect()) return false;
  if (target != nullptr) remove_name(transition.state, parent, name, *target);
  return true;
}

void require_movable_directory(Transition& transition, const ModelInode& inode,
                               const ModelInode& new_parent) {
  if (!is_directory(inode) || inode.parent == new_parent.id) return;
  transition.require(!is_ancestor(transition.state, inode, new_parent), EINVAL);
  transition.require_access(inode, W_OK);
  const uint16_t tree = inode.attributes.cache_tree;
  const uint16_t old_tree = transition.state.get_inode(inode.parent).attributes.cache_tree;
  transition.require(tree == old_tree ? tree == new_parent.attributes.cache_tree : tree != 0,
                     EXDEV);
}

}  // namespace

void apply_lookup(Transition& transition, ModelInode& parent) {
  ModelInode* child = find_child(transition, parent, transition.operation.name);
  if (transition.require(child != nullptr, ENOENT) && transition.begin_effect()) {
    transition.expect_attributes(*child, Detail::kPartial);
  }
}

// The whole path is resolved at one instant.
void apply_path_operation(Transition& transition, ModelInode& directory) {
  const OperationKind kind = transition.operation.kind;
  ModelInode* inode = &directory;
  for (const std::string& name : transition.operation.path) {
    if (S_ISLNK(inode->attributes.mode)) transition.allow_error(ELOOP);
    inode = find_child(transition, *inode, name);
    if (!transition.require(inode != nullptr, ENOENT)) return;
  }
  if (kind != OperationKind::kStatPath) {
    transition.require(S_ISREG(inode->attributes.mode), is_directory(*inode) ? EISDIR : ELOOP);
    transition.require_access(*inode, R_OK);
  }
  if (kind == OperationKind::kOpenPath) return apply_open(transition, *inode);
  if (kind == OperationKind::kReadPath) apply_read(transition, *inode);
  if (!transition.begin_effect()) return;
  transition.expect_attributes(
      *inode, kind == OperationKind::kStatPath ? Detail::kComplete : Detail::kPartial);
}

void apply_list(Transition& transition, ModelInode& directory) {
  ModelState& state = transition.state;
  const Outcome& outcome = transition.outcome;
  transition.require(is_directory(directory), ENOTDIR);
  if (directory.attributes.link_count == 0) transition.allow_error(ENOENT);
  if (!transition.begin_effect()) return;
  if (directory.attributes.link_count != 0) {
    transition.expect_inode_number(state.get_inode(directory.parent), outcome.parent);
  }
  transition.expect(outcome.entries.size() == count_names(state, directory));
  for (const ModelName& name : state.names) {
    if (name.parent != directory.id) continue;
    const auto listed = std::ranges::find(outcome.entries, name.name, &DirectoryEntry::name);
    if (listed == outcome.entries.end()) return transition.expect(false);
    ModelInode& child = state.get_inode(name.inode);
    transition.expect_inode_number(child, listed->inode);
    transition.expect(listed->type == (child.attributes.mode & S_IFMT));
  }
}

void apply_open_at(Transition& transition, ModelInode& parent) {
  const Operation& operation = transition.operation;
  ModelInode* child = find_child(transition, parent, operation.name);
  transition.expect(transition.outcome.was_created == (child == nullptr));
  if (child != nullptr) {
    transition.require((operation.flags & O_EXCL) == 0, EEXIST);
    transition.require((operation.flags & O_CREAT) == 0 || !is_directory(*child), EISDIR);
    apply_open(transition, *child);
  } else if (transition.require((operation.flags & O_CREAT) != 0, ENOENT)) {
    child = create_inode(transition, parent, S_IFREG | operation.mode);
    if (child != nullptr) add_handle(transition, *child);
  }
}

void apply_make_inode(Transition& transition, ModelInode& parent, uint32_t mode) {
  create_inode(transition, parent, mode);
}

void apply_link(Transition& transition, ModelInode& inode, ModelInode& target_parent) {
  const std::string& name = transition.operation.target_name;
  transition.require(find_child(transition, target_parent, name) == nullptr, EEXIST);
  require_changeable_directory(transition, target_parent);
  transition.require(!is_directory(inode), EPERM);
  transition.require(!inode.attributes.is_sealed, EXDEV);
  transition.require(inode.attributes.link_count != 0 || inode.is_unnamed, ENOENT);
  if (!transition.begin_effect()) return;
  inode.is_unnamed = false;
  add_name(transition.state, target_parent, name, inode);
  transition.expect_attributes(inode, Detail::kPartial);
}

void apply_remove(Transition& transition, ModelInode& parent) {
  const Operation& operation = transition.operation;
  ModelInode* child = find_child(transition, parent, operation.name);
  require_changeable_directory(transition, parent);
  if (!transition.require(child != nullptr, ENOENT)) return;
  require_removable_name(transition, parent, *child);
  require_replaceable_inode(transition, *child, operation.kind == OperationKind::kRemoveDirectory);
  if (const auto& condition = operation.condition) {
    // The model does not tell two clock times apart, so it cannot exclude a mismatch.
    transition.allow_error(ECANCELED);
    // The hazard slot of an open that is in flight, or of a crashed host, also counts as open.
    transition.allow_error(EBUSY);
    transition.require(
        condition->inode == child->attributes.inode &&
            normalize_time(condition->access_time) == child->attributes.access_time &&
            normalize_time(condition->modify_time) == child->attributes.modify_time,
        ECANCELED);
  }
  if (transition.begin_effect()) remove_name(transition.state, parent, operation.name, *child);
}

void apply_rename(Transition& transition, ModelInode& source_parent, ModelInode& target_parent) {
  ModelState& state = transition.state;
  const Operation& operation = transition.operation;
  const bool is_exchange = operation.rename_mode == RenameMode::kExchange;
  ModelInode* source = find_child(transition, source_parent, operation.name);
  ModelInode* target = find_child(transition, target_parent, operation.target_name);
  transition.require(!target || operation.rename_mode != RenameMode::kNoReplace, EEXIST);
  transition.require(target || !is_exchange, ENOENT);
  if (source != nullptr && source == target) {
    if (source_parent.attributes.is_sealed || target_parent.attributes.is_sealed) {
      transition.allow_error(EROFS);
    }
    return;
  }
  require_changeable_directory(transition, source_parent);
  require_changeable_directory(transition, target_parent);
  if (!transition.require(source != nullptr, ENOENT)) return;
  require_removable_name(transition, source_parent, *source);
  require_movable_directory(transition, *source, target_parent);
  if (target != nullptr) {
    require_removable_name(transition, target_parent, *target);
    if (is_exchange) {
      require_movable_directory(transition, *target, source_parent);
    } else {
      require_replaceable_inode(transition, *target, is_directory(*source));
    }
  }
  if (!transition.begin_effect()) return;
  // A move within one tree does not change how a file with several names is counted.
  std::vector<std::tuple<ModelInode*, uint16_t, uint32_t>> preserved_counts;
  for (ModelInode* inode : {source, is_exchange ? target : nullptr}) {
    if (inode != nullptr && inode->attributes.link_count > 1 &&
        source_parent.attributes.cache_tree == target_parent.attributes.cache_tree) {
      preserved_counts.emplace_back(inode, inode->attributes.cache_tree, inode->tree_name_count);
    }
  }
  remove_name(state, source_parent, operation.name, *source);
  if (target != nullptr) remove_name(state, target_parent, operation.target_name, *target);
  add_moved_name(transition, target_parent, operation.target_name, *source);
  if (target != nullptr && is_exchange)
    add_moved_name(transition, source_parent, operation.name, *target);
  for (const auto& [inode, tree, name_count] : preserved_counts) {
    inode->attributes.cache_tree = tree;
    inode->tree_name_count = name_count;
  }
}

void apply_create_unnamed_file(Transition& transition, ModelInode& directory) {
  transition.require(is_directory(directory), ENOTDIR);
  transition.require_access(directory, X_OK);
  require_changeable_directory(transition, directory);
  if (!transition.begin_effect()) return;
  ModelInode& inode = add_inode(transition, directory, S_IFREG | transition.operation.mode);
  inode.is_unnamed = true;
  transition.expect_attributes(inode, Detail::kComplete);
  add_handle(transition, inode);
}

void apply_publish_handle(Transition& transition, ModelInode& inode, ModelInode& target_parent) {
  const std::string& name = transition.operation.target_name;
  transition.require(inode.is_unnamed, EINVAL);
  check_lock_state(transition, true);
  if (!begin_publication(transition, target_parent, name)) return;
  inode.is_unnamed = false;
  add_moved_name(transition, target_parent, name, inode);
}

void apply_publish_file(Transition& transition, ModelInode& parent) {
  const Operation& operation = transition.operation;
  transition.require(!operation.is_cache_entry || parent.attributes.cache_tree != 0, EXDEV);
  if (!begin_publication(transition, parent, operation.name)) return;
  const uint32_t mode =
      operation.is_cache_entry ? parent.attributes.mode & DEFFILEMODE : operation.mode;
  ModelInode& inode = add_inode(transition, parent, S_IFREG | mode);
  add_moved_name(transition, parent, operation.name, inode);
  if (operation.is_cache_entry && transition.outcome.attributes.inode == InodeNumber{}) return;
  transition.expect_inode_number(inode, transition.outcome.attributes.inode);
}

}  // namespace poolfs::simulation

#include "frontend/fuse/dentry_cache/dentry_mirror.h"

#include <algorithm>

namespace poolfs::fuse {

DentryMirror::Binding DentryMirror::bind_directory(const BindingKey& key,
                                                   const Attributes& directory, Version version,
                                                   Clock::time_point start_time,
                                                   uint64_t refused_id) {
  const std::scoped_lock lock(mutex_);
  uint64_t node_id = get_preferred_id(directory.inode);
  const bool was_refused = node_id == refused_id || refused_id == kAnyNodeId;
  const auto has_other_name = [&](const Node* node) {
    return node != nullptr && (node->link.name != key.name ||
                               (node->link.parent_id != key.parent_id &&
                                node->parent_inode != nodes_.get_info(key.parent_id).inode));
  };
  if (const Node* known = find_node(node_id); has_other_name(known) && known->link.is_pinned) {
    node_id = nodes_.generate_alias_id();  // This lookup has preceded a rename and the pin.
  } else if (was_refused || (known != nullptr && known->is_removed) ||
             (is_move(known, key) && is_ancestor(node_id, key.parent_id))) {
    node_id = nodes_.generate_alias_id();
    set_preferred_id(directory.inode, node_id);
  }
  Binding binding{
      .node_id = node_id, .is_move = is_move(find_node(node_id), key), .was_refused = was_refused};
  const bool is_renamed = has_other_name(find_node(node_id));
  Node& node = directories_[node_id];
  node.has_several_names |= is_renamed;
  if (start_time < node.rename_time) {
    // The kernel follows the rename that has overtaken this lookup, and perhaps this reply too.
    node.is_move_confirmed = false;
    node.link.checked_version.reset();
    nodes_.add_lookup(node_id, directory);
    return {node_id, false};
  }
  if (find_node(key) != &node) {
    node.link.node_id = node_id;
    node.link.inode = directory.inode;
    attach_node(node, key);
  }
  binding.is_pinned = is_still_pinned(directory, start_time) && !node.has_several_names;
  node.link.is_pinned |= binding.is_pinned;
  node.is_move_confirmed = !binding.is_move;
  const Node* parent = find_node(key.parent_id);
  if (parent == nullptr || !needs_check(*parent, version)) node.link.checked_version = version;
  nodes_.add_lookup(node_id, directory);
  return binding;
}

std::optional<DentryMirror::Link> DentryMirror::rebind_name(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  const Node* node = find_node(key);
  if (node == nullptr) return std::nullopt;
  nodes_.add_lookup(node->link.node_id, {.inode = node->link.inode, .mode = S_IFDIR});
  return node->link;
}

bool DentryMirror::has_entry(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  return attached_.contains(key);
}

bool DentryMirror::has_entry_named(std::string_view name) {
  const std::scoped_lock lock(mutex_);
  const auto position = attached_.lower_bound({0, name});
  return position != attached_.end() && position->first.name == name;
}

bool DentryMirror::is_move(const BindingKey& key, InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  return is_move(find_node(get_preferred_id(directory)), key);
}

bool DentryMirror::is_move(const Node* node, const BindingKey& key) {
  return node != nullptr && (node->link.parent_id != key.parent_id || !node->is_move_confirmed);
}

void DentryMirror::confirm_move(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  if (Node* node = find_node(node_id)) node->is_move_confirmed = true;
}

void DentryMirror::unbind_name(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(key);
  // A rename by this host may have removed the name, and then the kernel moves the node.
  if (node != nullptr) node->is_move_confirmed = false;
  detach_node(node);
}

void DentryMirror::remove_name(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(key);
  if (node != nullptr) node->is_removed = true;
  detach_node(node);
}

void DentryMirror::move_name(const BindingKey& source, const BindingKey& target, RenameMode mode) {
  const std::scoped_lock lock(mutex_);
  Node* moved = find_node(source);
  Node* replaced = find_node(target);
  detach_node(replaced);
  if (moved != nullptr) {
    attach_node(*moved, target);
    moved->is_move_confirmed = true;
    moved->rename_time = Clock::now();
  }
  if (replaced == nullptr || replaced == moved) return;
  // Without `moved`, a lookup since the commit may have attached the source under `target`.
  replaced->is_removed = mode != RenameMode::kExchange && moved != nullptr;
  if (mode == RenameMode::kExchange) attach_node(*replaced, source);
}

void DentryMirror::forget_node(uint64_t node_id, uint64_t lookup_count) {
  const std::scoped_lock lock(mutex_);
  if (!nodes_.forget_node(node_id, lookup_count)) return;
  pinned_attributes_.erase(node_id);
  Node* node = find_node(node_id);
  if (node == nullptr) return;
  detach_node(node);
  if (get_preferred_id(node->link.inode) == node_id) preferred_aliases_.erase(node->link.inode);
  directories_.erase(node_id);
}

std::vector<DentryMirror::Link> DentryMirror::copy_chain(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  std::vector<Link> chain;
  for (const Node* node = find_node(node_id); node != nullptr && chain.size() < directories_.size();
       node = find_node(node->link.parent_id)) {
    chain.push_back(node->link);
    chain.back().is_attached = node->link.is_attached && node->is_move_confirmed;
  }
  return chain;
}

bool DentryMirror::needs_check(uint64_t node_id, Version version) {
  const std::scoped_lock lock(mutex_);
  const Node* node = find_node(node_id);
  return node != nullptr && needs_check(*node, version);
}

std::vector<uint64_t> DentryMirror::collect_unchecked_nodes(Version version, size_t max_count) {
  // Bounds the time for which lookups wait for the lock.
  const size_t max_visited_count = 8 * max_count;
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> node_ids;
  auto position = directories_.upper_bound(last_collected_id_);
  for (size_t count = 0;
       count < std::min(directories_.size(), max_visited_count) && node_ids.size() < max_count;
       ++count, ++position) {
    if (position == directories_.end()) position = directories_.begin();
    last_collected_id_ = position->first;
    if (needs_check(position->second, version)) node_ids.push_back(position->first);
  }
  return node_ids;
}

bool DentryMirror::has_movable_directory() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(
      directories_, [](const auto& element) { return needs_check(element.second, std::nullopt); });
}

void DentryMirror::mark_checked(uint64_t node_id, Version version) {
  const std::scoped_lock lock(mutex_);
  if (Node* node = find_node(node_id)) {
    node->link.checked_version = version;
    node->is_move_confirmed = true;
  }
}

bool DentryMirror::prefer_node(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  const Node* node = find_node(node_id);
  if (node == nullptr || node->is_removed) return false;
  if (get_preferred_id(node->link.inode) != node_id) set_preferred_id(node->link.inode, node_id);
  return true;
}

bool DentryMirror::is_preferred(uint64_t node_id) {
  return is_preferred_since(node_id, Clock::time_point::max());
}

bool DentryMirror::is_preferred_since(uint64_t node_id, Clock::time_point start_time) {
  const std::scoped_lock lock(mutex_);
  const Node* node = find_node(node_id);
  return node != nullptr && get_preferred_id(node->link.inode) == node_id &&
         node->replacement_time < start_time;
}

bool DentryMirror::is_still_pinned(const Attributes& directory,
                                   Clock::time_point start_time) const {
  return directory.is_pinned && running_unpin_count_ == 0 && start_time > unpin_end_time_;
}

void DentryMirror::store_pinned_attributes(uint64_t node_id, const Attributes& attributes,
                                           Clock::time_point start_time) {
  const std::scoped_lock lock(mutex_);
  if (is_still_pinned(attributes, start_time)) pinned_attributes_[node_id] = attributes;
}

std::optional<Attributes> DentryMirror::find_pinned_attributes(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  const auto position = pinned_attributes_.find(node_id);
  return position != pinned_attributes_.end() ? std::optional(position->second) : std::nullopt;
}

void DentryMirror::begin_unpin() {
  const std::scoped_lock lock(mutex_);
  ++running_unpin_count_;
  pinned_attributes_.clear();
}

void DentryMirror::end_unpin() {
  const std::scoped_lock lock(mutex_);
  --running_unpin_count_;
  unpin_end_time_ = Clock::now();
}

std::vector<DentryMirror::Link> DentryMirror::collect_pinned_links(InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  const auto is_outside = [&](const Node* node) {
    for (size_t depth = 0; node != nullptr && depth < directories_.size(); ++depth) {
      if (node->link.inode == directory) break;
      if (InodeNumber{node->link.parent_id} == kRootInode) return directory != kRootInode;
      node = find_node(node->link.parent_id);
    }
    return false;
  };
  std::vector<Link> links;
  for (const auto& [node_id, node] : directories_) {
    if (node.link.is_pinned && !is_outside(&node)) links.push_back(node.link);
  }
  return links;
}

DentryMirror::Node* DentryMirror::find_node(uint64_t node_id) {
  const auto position = directories_.find(node_id);
  return position != directories_.end() ? &position->second : nullptr;
}

DentryMirror::Node* DentryMirror::find_node(const BindingKey& key) {
  const auto position = attached_.find(key);
  return position != attached_.end() ? position->second : nullptr;
}

uint64_t DentryMirror::get_preferred_id(InodeNumber inode) const {
  const auto alias = preferred_aliases_.find(inode);
  return alias != preferred_aliases_.end() ? alias->second : static_cast<uint64_t>(inode);
}

void DentryMirror::set_preferred_id(InodeNumber inode, uint64_t node_id) {
  if (Node* replaced = find_node(get_preferred_id(inode)))
    replaced->replacement_time = Clock::now();
  preferred_aliases_[inode] = node_id;
}

bool DentryMirror::is_ancestor(uint64_t node_id, uint64_t descendant_id) {
  const Node* node = find_node(descendant_id);
  for (size_t depth = 0; node != nullptr && depth < directories_.size(); ++depth) {
    if (node->link.node_id == node_id) return true;
    node = find_node(node->link.parent_id);
  }
  return false;
}

void DentryMirror::attach_node(Node& node, const BindingKey& key) {
  detach_node(&node);
  detach_node(find_node(key));
  node.link.parent_id = key.parent_id;
  node.parent_inode = nodes_.get_info(key.parent_id).inode;
  node.link.name = key.name;
  node.link.is_attached = true;
  attached_[{key.parent_id, node.link.name}] = &node;
}

void DentryMirror::detach_node(Node* node) {
  if (node == nullptr) return;
  if (const BindingKey key{node->link.parent_id, node->link.name}; find_node(key) == node) {
    attached_.erase(key);
    node->link.was_detached = true;
  }
  node->link.is_attached = false;
  node->link.checked_version.reset();
}

bool DentryMirror::needs_check(const Node& node, Version version) {
  if (node.is_removed) return false;
  if (!node.is_move_confirmed) return true;
  if (node.link.is_pinned && node.link.is_attached) return false;
  return !version || node.link.checked_version != version;
}

}  // namespace poolfs::fuse

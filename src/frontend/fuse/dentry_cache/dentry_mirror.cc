#include "frontend/fuse/dentry_cache/dentry_mirror.h"

#include <algorithm>
#include <unordered_set>

namespace poolfs::fuse {

DentryMirror::Binding DentryMirror::bind_directory(const BindingKey& key,
                                                   const Attributes& directory, Version version,
                                                   Clock::time_point start_time,
                                                   uint64_t refused_id, Requester requester) {
  const std::scoped_lock lock(mutex_);
  const uint64_t preferred_id = get_preferred_id(directory.inode);
  uint64_t node_id = choose_node(key, directory.inode);
  if (node_id != preferred_id) set_preferred_id(directory.inode, node_id);
  const bool was_refused = preferred_id == refused_id || refused_id == kAnyNodeId;
  const auto has_other_name = [&](const Node* node) {
    return node != nullptr && (node->link.name != key.name ||
                               (node->link.parent_id != key.parent_id &&
                                node->parent_inode != nodes_.get_info(key.parent_id).inode));
  };
  if (Node* known = find_node(node_id); has_other_name(known) && known->link.is_pinned) {
    node_id = nodes_.generate_alias_id();  // This lookup has preceded a rename and the pin.
  } else if (was_refused || (known != nullptr && known->is_removed) ||
             (is_move(known, key) && is_ancestor(node_id, key.parent_id))) {
    node_id = nodes_.generate_alias_id();
    set_preferred_id(directory.inode, node_id);
  } else if (has_overlap(known, key, start_time) && start_time >= known->rename_time) {
    // If this lookup revalidates the entry of `known`, the kernel drops that.
    node_id = nodes_.generate_alias_id();
    known->replacement_time = Clock::now();
    known->is_move_confirmed = false;
  }
  Binding binding{.node_id = node_id, .is_move = is_move(find_node(node_id), key)};
  const bool is_renamed = has_other_name(find_node(node_id));
  Node& node = directories_[node_id];
  node.has_several_names |= is_renamed;
  if (start_time < node.rename_time) {
    // The kernel follows the rename that has overtaken this lookup, and perhaps this reply too.
    node.is_move_confirmed = false;
    node.link.checked_version.reset();
    nodes_.add_lookup(node_id, directory);
    return {node_id, true};
  }
  // A LOOKUP may revalidate an entry that a later reply has moved away, and the thread then uses
  // the node without moving it back. That LOOKUP may also have been queued in the kernel meanwhile.
  bool proves_position = requester.arrival_time >= node.move_time;
  if (find_node(key) != &node) {
    node.link.node_id = node_id;
    node.link.inode = directory.inode;
    if (node.link.parent_id != 0 && node.link.parent_id != key.parent_id) {
      if (std::ranges::count(node.former_parent_ids, node.link.parent_id) == 0)
        node.former_parent_ids.push_back(node.link.parent_id);
      node.move_time = Clock::now();
      proves_position &=
          std::exchange(node.previous_parent_id, node.link.parent_id) != key.parent_id;
    }
    attach_node(node, key);
    node.was_used = false;
  }
  node.is_requested = false;
  node.may_be_dropped = false;
  node.has_proving_reply = proves_position && requester.is_loopback;
  if (requester.thread_id != kAnonymousThreadId) {
    // A thread that sends no further request leaves its entry.
    constexpr size_t kMaxReplyCount = 64;
    if (node.pending_replies.size() == kMaxReplyCount)
      node.pending_replies.erase(node.pending_replies.begin());
    node.pending_replies.push_back({requester.thread_id, proves_position});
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

uint64_t DentryMirror::find_node_id(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  const Node* node = find_node(key);
  return node != nullptr ? node->link.node_id : 0;
}

bool DentryMirror::has_entry_named(std::string_view name) {
  const std::scoped_lock lock(mutex_);
  const auto position = attached_.lower_bound({0, name});
  return position != attached_.end() && position->first.name == name;
}

bool DentryMirror::is_move(const BindingKey& key, InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  return is_move(find_node(choose_node(key, directory)), key);
}

bool DentryMirror::was_used_under(const BindingKey& key, InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  const Node* node = find_node(key);
  return node != nullptr && node->link.node_id == choose_node(key, directory) && node->was_used;
}

bool DentryMirror::may_be_ancestor(const BindingKey& key, InodeNumber directory,
                                   uint64_t descendant_id) {
  const std::scoped_lock lock(mutex_);
  return is_ancestor(choose_node(key, directory), descendant_id);
}

// Another node than the attached one makes the kernel drop the entry, which ends getcwd() below it.
uint64_t DentryMirror::choose_node(const BindingKey& key, InodeNumber directory) {
  const uint64_t preferred_id = get_preferred_id(directory);
  const Node* attached = find_node(key);
  if (attached == nullptr || attached->link.inode != directory || attached->is_removed)
    return preferred_id;
  const Node* preferred = find_node(preferred_id);
  return preferred != nullptr && preferred->is_requested ? preferred_id : attached->link.node_id;
}

bool DentryMirror::is_move(const Node* node, const BindingKey& key) {
  return node != nullptr && (node->link.parent_id != key.parent_id || !node->is_move_confirmed);
}

bool DentryMirror::has_overlap(const Node* node, const BindingKey& key,
                               Clock::time_point start_time) {
  return node != nullptr && node->link.parent_id != key.parent_id &&
         (!node->pending_replies.empty() || start_time < node->move_time);
}

std::optional<DentryMirror::Overlap> DentryMirror::find_overlap(const BindingKey& key,
                                                                InodeNumber directory,
                                                                Clock::time_point start_time) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(choose_node(key, directory));
  if (!has_overlap(node, key, start_time) || start_time < node->rename_time) return std::nullopt;
  // The repeated lookup may fail. If it revalidates the moved entry, the kernel then drops that.
  if (start_time < node->move_time) node->is_move_confirmed = false;
  return describe_replies(*node);
}

std::vector<DentryMirror::Overlap> DentryMirror::find_pending_moves(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  std::vector<Overlap> moves;
  for (const Node* node : collect_ancestors(node_id)) {
    if (!node->is_move_confirmed) moves.push_back(describe_replies(*node));
  }
  return moves;
}

DentryMirror::Overlap DentryMirror::describe_replies(const Node& node) {
  Overlap overlap{node.link.node_id, {}};
  for (const PendingReply& reply : node.pending_replies)
    overlap.thread_ids.push_back(reply.thread_id);
  return overlap;
}

bool DentryMirror::has_reply(uint64_t node_id, uint32_t thread_id) {
  const std::scoped_lock lock(mutex_);
  const Node* node = find_node(node_id);
  return node != nullptr &&
         std::ranges::count(node->pending_replies, thread_id, &PendingReply::thread_id) != 0;
}

bool DentryMirror::end_reply(uint64_t node_id, uint32_t thread_id, bool is_node_used) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(node_id);
  if (node == nullptr) return false;
  const auto reply = std::ranges::find(node->pending_replies, thread_id, &PendingReply::thread_id);
  if (reply == node->pending_replies.end()) return false;
  if (is_node_used && node->link.is_attached) {
    node->was_used = true;
    if (reply->proves_position) confirm_position(*node);
  }
  node->pending_replies.erase(reply);
  return true;
}

void DentryMirror::confirm_move(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  if (Node* node = find_node(node_id)) confirm_position(*node);
}

void DentryMirror::confirm_position(Node& node) {
  node.is_move_confirmed = true;
  node.former_parent_ids.clear();
}

void DentryMirror::unbind_name(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(key);
  // A rename by this host may have removed the name, and then the kernel moves the node.
  if (node != nullptr) node->is_move_confirmed = false;
  detach_node(node);
  // The LOOKUP may have begun before the node left that name, and the kernel then drops its entry.
  if (const auto former = former_names_.find(key); former != former_names_.end())
    former->second->may_be_dropped = true;
}

void DentryMirror::remove_name(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(key);
  if (node != nullptr) node->is_removed = true;
  detach_node(node);
}

void DentryMirror::move_name(const BindingKey& source, const BindingKey& target, RenameMode mode,
                             uint64_t source_id, uint64_t target_id) {
  const std::scoped_lock lock(mutex_);
  Node* moved = find_node(source);
  Node* replaced = find_node(target);
  detach_node(replaced);
  if (moved != nullptr) {
    attach_node(*moved, target);
    confirm_position(*moved);
    if (source.parent_id != target.parent_id) moved->previous_parent_id = source.parent_id;
    moved->rename_time = Clock::now();
  }
  unconfirm_rename(moved, source_id, source.parent_id, target.parent_id);
  if (mode == RenameMode::kExchange)
    unconfirm_rename(replaced, target_id, target.parent_id, source.parent_id);
  if (replaced == nullptr || replaced == moved) return;
  // Without `moved`, a lookup since the commit may have attached the source under `target`.
  replaced->is_removed = mode != RenameMode::kExchange && moved != nullptr;
  if (mode == RenameMode::kExchange) attach_node(*replaced, source);
}

// If `attached` is not the node `node_id`, the kernel may have either of them in either parent.
void DentryMirror::unconfirm_rename(Node* attached, uint64_t node_id, uint64_t old_parent_id,
                                    uint64_t new_parent_id) {
  Node* renamed = find_node(node_id);
  if (renamed == attached || old_parent_id == new_parent_id) return;
  for (Node* node : {attached, renamed}) {
    if (node == nullptr) continue;
    node->is_move_confirmed = false;
    node->former_parent_ids.insert(node->former_parent_ids.end(), {old_parent_id, new_parent_id});
  }
}

void DentryMirror::forget_node(uint64_t node_id, uint64_t lookup_count) {
  const std::scoped_lock lock(mutex_);
  if (!nodes_.forget_node(node_id, lookup_count)) return;
  pinned_attributes_.erase(node_id);
  Node* node = find_node(node_id);
  if (node == nullptr) return;
  detach_node(node);
  if (get_preferred_id(node->link.inode) == node_id) preferred_aliases_.erase(node->link.inode);
  erase_former_name(*node);
  directories_.erase(node_id);
}

std::vector<DentryMirror::Link> DentryMirror::copy_chain(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  std::vector<Link> chain;
  for (const Node* node = find_node(node_id); node != nullptr && chain.size() < directories_.size();
       node = find_node(node->link.parent_id)) {
    chain.push_back(node->link);
    chain.back().is_attached =
        node->link.is_attached && node->is_move_confirmed && !node->may_be_dropped;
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

void DentryMirror::mark_repaired(uint64_t node_id, Version version,
                                 std::optional<InodeNumber> parent) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(node_id);
  if (node == nullptr || (parent && node->parent_inode != parent)) return;
  node->link.checked_version = version;
  if (!parent) node->may_be_dropped = false;
  if (!parent || node->has_proving_reply) confirm_position(*node);
}

void DentryMirror::mark_checked(uint64_t node_id, Version version) {
  const std::scoped_lock lock(mutex_);
  if (Node* node = find_node(node_id)) node->link.checked_version = version;
}

bool DentryMirror::prefer_node(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  Node* node = find_node(node_id);
  if (node == nullptr || node->is_removed) return false;
  node->is_requested = true;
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

std::vector<const DentryMirror::Node*> DentryMirror::collect_ancestors(uint64_t node_id) {
  std::vector<const Node*> ancestors;
  std::unordered_set<uint64_t> visited_ids;
  for (std::vector<uint64_t> pending_ids{node_id}; !pending_ids.empty();) {
    const Node* node = find_node(pending_ids.back());
    pending_ids.pop_back();
    if (node == nullptr || !visited_ids.insert(node->link.node_id).second) continue;
    ancestors.push_back(node);
    pending_ids.push_back(node->link.parent_id);
    std::ranges::copy(node->former_parent_ids, std::back_inserter(pending_ids));
  }
  return ancestors;
}

bool DentryMirror::is_ancestor(uint64_t node_id, uint64_t descendant_id) {
  return std::ranges::count(collect_ancestors(descendant_id), find_node(node_id)) != 0;
}

void DentryMirror::erase_former_name(const Node& node) {
  const auto position = former_names_.find(node.former_name.get_key());
  if (position != former_names_.end() && position->second == &node) former_names_.erase(position);
}

void DentryMirror::attach_node(Node& node, const BindingKey& key) {
  if (const BindingKey old_key{node.link.parent_id, node.link.name};
      old_key.parent_id != 0 && old_key != key) {
    erase_former_name(node);
    former_names_.erase(old_key);
    node.former_name = {old_key.parent_id, node.link.name};
    former_names_[node.former_name.get_key()] = &node;
  }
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
  if (!node.is_move_confirmed || node.may_be_dropped) return true;
  if (node.link.is_pinned && node.link.is_attached) return false;
  return !version || node.link.checked_version != version;
}

}  // namespace poolfs::fuse

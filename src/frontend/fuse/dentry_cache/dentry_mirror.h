#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "frontend/fuse/tables/node_table.h"
#include "frontend/fuse/tables/thread_table.h"

namespace poolfs::fuse {

// Where the kernel believes that each mutable directory is. It resolves ".." and getcwd() from that
// belief without a request, and moves a directory only when a LOOKUP finds it elsewhere. The tree
// ends at the root, and at the ancestors of sealed subtrees. Thread-safe.
//
// A directory gets an alias where the kernel would refuse its node:
// 1. The kernel has marked the node as removed, but a race made the daemon remove another one.
// 2. The kernel has the node above the new parent, and would fail with ELOOP.
// 3. The kernel has failed to move the node, which it does during any rename across directories.
// 4. The lookup overlaps another thread's in another parent. The kernel could apply the two replies
//    in either order, so this class would not know the result.
//
// A late reply moves the kernel's entry to its name, with the timeout of any other reply. So only a
// node that all replies have given one name counts as pinned.
class DentryMirror {
 public:
  // A value of MountSupport::get_directory_rename_version().
  using Version = std::optional<uint64_t>;
  using Clock = std::chrono::steady_clock;

  struct Link {
    uint64_t node_id = 0;
    InodeNumber inode{};
    uint64_t parent_id = 0;
    std::string name{};
    bool is_attached = true;    // The kernel has it under this name.
    bool was_detached = false;  // It has lost a name, so the kernel may have dropped its entry.
    bool is_pinned = false;     // Once set, the pin lasts until the kernel has forgotten the node.
    Version checked_version{};  // At which this link and those above it were current.
  };

  static constexpr uint64_t kAnyNodeId = UINT64_MAX;  // As a `refused_id`.

  struct Binding {
    uint64_t node_id = 0;
    bool is_move = false;    // The kernel has to move the node, which may fail.
    bool is_pinned = false;  // The reply may let the kernel cache the name.
  };

  struct Requester {
    uint32_t thread_id;
    Clock::time_point arrival_time;  // Of the request.
    bool is_loopback;
  };

  struct Overlap {
    uint64_t node_id = 0;
    std::vector<uint32_t> thread_ids;  // Those for which has_reply() is true.
  };

  explicit DentryMirror(NodeTable& nodes) : nodes_(nodes) {}

  // Chooses the node for a reply, and counts one lookup. `version` and `start_time` precede the
  // lookup in the pool. `refused_id` is a node that must not be chosen.
  Binding bind_directory(const BindingKey& key, const Attributes& directory, Version version,
                         Clock::time_point start_time, uint64_t refused_id,
                         Requester requester = {kAnonymousThreadId, {}, false});
  // Counts one lookup of the directory that the kernel has under `key`, if there is one.
  std::optional<Link> rebind_name(const BindingKey& key);
  // Whether the kernel has a directory under `key`, or under `name` in any parent.
  bool has_entry(const BindingKey& key);
  bool has_entry_named(std::string_view name);
  // Returns 0 unless has_entry() is true.
  uint64_t find_node_id(const BindingKey& key);
  // Whether the kernel may have to move its entry for `directory`, if a LOOKUP of `key` returns it.
  bool is_move(const BindingKey& key, InodeNumber directory);
  // Whether the kernel probably has `directory` under `key`, even if is_move() is true.
  bool was_used_under(const BindingKey& key, InodeNumber directory);
  // Whether the kernel may have the node that `key` would get at or above `descendant_id`.
  bool may_be_ancestor(const BindingKey& key, InodeNumber directory, uint64_t descendant_id);
  // Has a result if bind_directory() would choose an alias because of an overlap.
  std::optional<Overlap> find_overlap(const BindingKey& key, InodeNumber directory,
                                      Clock::time_point start_time);
  // Returns the replies that may yet move `node_id` or one of its ancestors.
  std::vector<Overlap> find_pending_moves(uint64_t node_id);
  // True from the thread's bind_directory() until its end_reply().
  bool has_reply(uint64_t node_id, uint32_t thread_id);
  // The kernel has applied or refused the thread's reply. `is_node_used` proves the former.
  // Returns what has_reply() did before.
  bool end_reply(uint64_t node_id, uint32_t thread_id, bool is_node_used);
  void confirm_move(uint64_t node_id);
  // For a LOOKUP that found no directory.
  void unbind_name(const BindingKey& key);
  void remove_name(const BindingKey& key);
  // The kernel moves the nodes of the rename's own lookups, `source_id` and `target_id`, even if
  // another thread's lookup has attached others to those names since. They are 0 if unknown.
  void move_name(const BindingKey& source, const BindingKey& target, RenameMode mode,
                 uint64_t source_id = 0, uint64_t target_id = 0);
  void forget_node(uint64_t node_id, uint64_t lookup_count);

  // Returns the link of the node and those of its ancestors, up to one without a known parent.
  std::vector<Link> copy_chain(uint64_t node_id);
  // Whether the kernel's path of the node may be out of date at `version`.
  bool needs_check(uint64_t node_id, Version version);
  // Returns up to `max_count` nodes that need a check, starting after those of the previous call.
  std::vector<uint64_t> collect_unchecked_nodes(Version version, size_t max_count);
  bool has_movable_directory();
  // Also confirms the node's position, unless a reply has given it another parent than `parent`.
  // That is empty for a removed directory.
  void mark_repaired(uint64_t node_id, Version version, std::optional<InodeNumber> parent);
  void mark_checked(uint64_t node_id, Version version);
  // Makes later lookups of the node's directory return this node. Returns false if they cannot.
  bool prefer_node(uint64_t node_id);
  bool is_preferred(uint64_t node_id);
  // Whether all lookups of the node's directory since `start_time` have chosen this node.
  bool is_preferred_since(uint64_t node_id, Clock::time_point start_time);

  // Keeps the attributes of a pinned directory, whose mode and owner stay valid until an unpin.
  // `start_time` precedes their load from the pool.
  void store_pinned_attributes(uint64_t node_id, const Attributes& attributes,
                               Clock::time_point start_time);
  std::optional<Attributes> find_pinned_attributes(uint64_t node_id);
  // No lookup that overlaps the interval between these two calls counts a directory as pinned.
  void begin_unpin();
  void end_unpin();
  // Returns the links with `is_pinned` that are, or may be, at or below `directory`.
  std::vector<Link> collect_pinned_links(InodeNumber directory);

 private:
  struct PendingReply {
    uint32_t thread_id = 0;
    bool proves_position = false;  // Once its thread uses the node.
  };

  struct Node {
    Link link;
    bool is_move_confirmed = true;
    bool was_used = false;           // By the thread of a reply, since it was attached.
    bool has_proving_reply = false;  // The latest reply is a repair's, with `proves_position`.
    bool is_requested = false;       // By prefer_node(), since the latest reply.
    bool may_be_dropped = false;     // A LOOKUP of `former_name` has failed since the latest reply.
    FoundName former_name;
    bool is_removed = false;
    bool has_several_names = false;
    InodeNumber parent_inode{};
    // Where the kernel may still have it, unless `is_move_confirmed`.
    std::vector<uint64_t> former_parent_ids;
    std::vector<PendingReply> pending_replies;
    uint64_t previous_parent_id = 0;
    Clock::time_point move_time{};         // Of the latest reply that gave it another parent.
    Clock::time_point rename_time{};       // Of the latest rename by this host.
    Clock::time_point replacement_time{};  // When another node last became the preferred one.
  };

  Node* find_node(uint64_t node_id);
  Node* find_node(const BindingKey& key);
  uint64_t get_preferred_id(InodeNumber inode) const;
  void set_preferred_id(InodeNumber inode, uint64_t node_id);
  // Includes `node_id` itself, and follows `former_parent_ids` too.
  std::vector<const Node*> collect_ancestors(uint64_t node_id);
  static Overlap describe_replies(const Node& node);
  bool is_ancestor(uint64_t node_id, uint64_t descendant_id);
  uint64_t choose_node(const BindingKey& key, InodeNumber directory);
  void erase_former_name(const Node& node);
  void attach_node(Node& node, const BindingKey& key);
  void detach_node(Node* node);
  bool is_still_pinned(const Attributes& directory, Clock::time_point start_time) const;
  static bool has_overlap(const Node* node, const BindingKey& key, Clock::time_point start_time);
  void unconfirm_rename(Node* attached, uint64_t node_id, uint64_t old_parent_id,
                        uint64_t new_parent_id);
  static void confirm_position(Node& node);
  static bool is_move(const Node* node, const BindingKey& key);
  static bool needs_check(const Node& node, Version version);

  NodeTable& nodes_;
  std::mutex mutex_;
  std::map<uint64_t, Node> directories_;
  std::map<BindingKey, Node*> attached_;      // Each name views that of its node.
  std::map<BindingKey, Node*> former_names_;  // Likewise.
  std::unordered_map<InodeNumber, uint64_t> preferred_aliases_;
  uint64_t last_collected_id_ = 0;
  std::unordered_map<uint64_t, Attributes> pinned_attributes_;
  int running_unpin_count_ = 0;
  Clock::time_point unpin_end_time_{};
};

}  // namespace poolfs::fuse

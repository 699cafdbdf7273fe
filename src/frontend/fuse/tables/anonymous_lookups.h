#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "frontend/fuse/tables/node_table.h"
#include "frontend/fuse/tables/thread_table.h"

namespace poolfs::fuse {

// What a ThreadRecord would hold for the callers with kAnonymousThreadId, which cannot be told
// apart. It is kept by inode, so that no caller's request erases that of another. Thread-safe.
//
// A rename holds the kernel's exclusive locks of both parents from before its first LOOKUP until
// after its second. So a name can be the source of a running rename into a directory only if no
// other call has taken the lock of that directory, or of the name's parent, since its LOOKUP.
class AnonymousLookups {
 public:
  // A name to which fs.protected_regular or fs.protected_symlinks applies from `min_level` on.
  struct StickyName {
    FoundName name;
    int min_level = 0;
  };

  bool is_empty() const { return is_empty_; }

  // `node_id` must have been added to the NodeTable.
  void record_name(const BindingKey& key, InodeNumber inode, uint64_t node_id,
                   bool is_directory = false);
  // Returns each directory that a running rmdir or rename may have found under `key`.
  std::vector<InodeNumber> find_directories(const BindingKey& key);
  // Returns the names of `inode` that may be the source of a running rename to `target`.
  std::vector<FoundName> find_rename_sources(const BindingKey& target, InodeNumber inode);
  // For a request other than a rename's LOOKUP that holds the kernel's lock of `directory_id`.
  void record_directory_lock(uint64_t directory_id);
  // For a LOOKUP in `parent_id` that returns a new alias. The kernel adopts that only under the
  // lock of the parent, which a request on the alias therefore proves.
  void record_alias(uint64_t parent_id, InodeNumber inode, uint64_t alias_id);

  // Follows record_name() or record_alias(). An empty `min_level` removes the name.
  void set_sticky_level(const BindingKey& key, InodeNumber inode, std::optional<int> min_level);
  std::vector<StickyName> copy_sticky_names(InodeNumber inode);

  // For a LOOKUP whose reply makes the kernel move `node_id`, which it may refuse.
  void record_move(InodeNumber directory, uint64_t node_id);
  // Returns the node of record_move() if no request has used it since, or 0.
  uint64_t find_unconfirmed_move(InodeNumber directory);
  // For a LOOKUP that returns the directory `node_id` to a call that the kernel may be repeating.
  void record_retry(InodeNumber directory, uint64_t node_id);
  // Returns true for the first LOOKUP in `node_id` since record_retry(), which continues that call.
  bool take_retry(InodeNumber directory, uint64_t node_id);

  // For any request on the node. Returns true if that confirms a move.
  bool record_use(uint64_t node_id, InodeNumber inode);
  // Follows each FORGET, once `nodes` has counted it.
  void remove_if_forgotten(uint64_t node_id, InodeNumber inode, NodeTable& nodes);

 private:
  struct Lookup {
    FoundName name;
    uint64_t sequence_number = 0;
  };
  struct InodeRecord {
    std::vector<uint64_t> node_ids;  // The record ends when the kernel has forgotten them all.
    std::vector<Lookup> lookups;
    std::vector<StickyName> sticky_names;
    uint64_t moved_node_id = 0;
    uint64_t retry_node_id = 0;
  };
  struct Alias {
    uint64_t parent_id = 0;
    uint64_t sequence_number = 0;
  };

  InodeRecord& add_node(InodeNumber inode, uint64_t node_id);
  InodeRecord* find_record(InodeNumber inode);
  void remove_directory_name(const FoundName& name);
  bool precedes_lock(const Lookup& lookup, uint64_t directory_id) const;

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  uint64_t sequence_number_ = 0;  // Of the latest Lookup.
  std::unordered_map<InodeNumber, InodeRecord> records_;
  // The parent's node, the name and the inode of each Lookup of a directory.
  std::set<std::tuple<uint64_t, std::string, InodeNumber>> directory_names_;
  // For each directory node, `sequence_number_` at the latest known acquisition of its lock.
  std::unordered_map<uint64_t, uint64_t> lock_sequence_numbers_;
  std::unordered_map<uint64_t, Alias> unused_aliases_;
};

}  // namespace poolfs::fuse

#pragma once

#include <linux/fuse.h>

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "frontend/fuse/tables/thread_table.h"

namespace poolfs::fuse {

// The source names of this host's running and recent renames of directories. The kernel moves its
// entry only after the reply, so a LOOKUP of such a name can revalidate the renamed entry.
// Thread-safe.
//
// A LOOKUP that is no revalidation holds the parent's lock, and excludes other such lookups of its
// name. So a LOOKUP is a revalidation if it overlaps a change of the name, and of two overlapping
// LOOKUPs of one name at least one is.
class RecentRenames {
 public:
  using Clock = std::chrono::steady_clock;

  struct SourceState {
    uint64_t node_id = 0;  // Of the renamed directory.
    bool overlaps_rename = false;
    bool overlaps_change = false;   // The rename, or a later request that has bound the name again.
    bool has_later_lookup = false;  // The kernel has queued another LOOKUP of the name since.
  };

  // These surround the commit of a RENAME.
  void begin_rename(const BindingKey& source, const BindingKey& target, uint64_t node_id);
  void end_rename(const BindingKey& source, bool is_committed);
  // Before Linux 6.14, a queued revalidation points to the entry's name, which the move overwrites.
  // It then has the old parent, and the new name up to the old length and its terminator.
  static BindingKey make_overwritten_key(const BindingKey& source, const BindingKey& target) {
    return {source.parent_id, target.name.substr(0, source.name.size() + 1)};
  }
  // Follows the end_rename() of a committed rename.
  void record_overwritten_key(const BindingKey& source, const BindingKey& key);
  // For a request with `start_time` that gives the kernel an entry under `key`.
  void record_binding(const BindingKey& key, Clock::time_point start_time);
  // For the LOOKUP with `start_time` and `header`, any number of times. Empty if
  // that LOOKUP cannot revalidate a renamed entry.
  std::optional<SourceState> record_lookup(const BindingKey& key, Clock::time_point start_time,
                                           const fuse_in_header& header);
  // Returns the source of a rename of `node_id` to `target`.
  std::optional<FoundName> find_source(const BindingKey& target, uint64_t node_id);
  // Returns the source and target names of the renames of `node_id`.
  std::vector<FoundName> collect_node_names(uint64_t node_id);
  // Returns `source`, its target, and the targets of further renames from there.
  std::vector<FoundName> collect_names(const BindingKey& source);
  std::optional<bool> get_mount_presence(const BindingKey& source);
  void set_mount_presence(const BindingKey& source, bool has_mount);
  // Drops a rename kLifetimeTickCount calls after its end.
  void advance_tick();

 private:
  struct Rename {
    FoundName target;  // With the `node_id` of the directory.
    Clock::time_point end_time = Clock::time_point::max();
    std::optional<Clock::time_point> binding_time{};
    uint64_t latest_unique = 0;
    std::optional<bool> has_mount{};
    int tick_count = 0;
    // Set for an overwritten key. Its LOOKUP keeps the size that it had with the source name.
    std::optional<size_t> request_size{};
  };

  Rename* find_rename(const BindingKey& source);

  static constexpr int kLifetimeTickCount = 8;

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::map<std::pair<uint64_t, std::string>, Rename> renames_;
};

}  // namespace poolfs::fuse

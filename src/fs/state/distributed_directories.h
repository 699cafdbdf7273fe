// What a host remembers of distributed directories, so that it can go straight to the copy that an
// operation needs. Thread-safe. A host that has forgotten something only takes more round trips.
#pragma once

#include <atomic>
#include <chrono>
#include <optional>
#include <shared_mutex>
#include <string_view>
#include <unordered_map>

#include "poolfs/types.h"

namespace poolfs {

class DistributedDirectories {
 public:
  // Only for a directory whose distribution has committed. It then stays distributed.
  void add_directory(InodeNumber directory);
  bool has_directory(InodeNumber directory) const;

  // These are guesses, which the caller checks against the directory's record.
  void add_child(InodeNumber parent, std::string_view name, InodeNumber child);
  void remove_child(InodeNumber parent, std::string_view name);
  std::optional<InodeNumber> find_child(InodeNumber parent, std::string_view name) const;

  // The barrier of `directory` that this host finishes without waiting for another host.
  void set_own_barrier(InodeNumber directory, uint32_t barrier_count);
  bool is_own_barrier(InodeNumber directory, uint32_t barrier_count) const;

  // The monotonic time before which no listing of this host begins a barrier.
  std::atomic<std::chrono::nanoseconds> next_barrier_time{};

 private:
  mutable std::shared_mutex mutex_;
  std::unordered_map<InodeNumber, uint32_t> own_barrier_counts_;  // Of each known directory.
  std::unordered_map<uint64_t, InodeNumber> children_;            // By a hash of parent and name.
};

}  // namespace poolfs

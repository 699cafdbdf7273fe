// The constants and protocol choices of fs/ that differ between a mapped and a remote pool. A
// mapped host pays for each cache miss, and a remote host for each round trip.
#pragma once

#include <cstddef>
#include <cstdint>

namespace poolfs {

struct BackendProfile {
  // The orphans that one transaction frees, unless it has conflicts.
  size_t reclaim_group_size;
  // The words of the reclaim bitmap that one step of a sweep reads.
  uint64_t words_per_sweep_step;
  // The leaves that one batch of a listing loads. Those of a mapped host fit the L2 cache.
  size_t leaves_per_listing_step;
  // The threads that evict for a scheduled round.
  size_t eviction_thread_count;
  // The host caches the content of immutable files and of images, and reads ahead in the former.
  bool caches_content;
  // Closing a small file leaves its hazard slot for a later batch to clear.
  bool defers_release;
  // A publish that another host's publish has overwritten ends without a commit.
  bool skips_overwritten_publish;
  // An append to a large file reserves blocks for the following appends.
  bool reserves_for_appends;
  // A write takes the reserved run of blocks that fits it best.
  bool selects_best_fit;
};

inline constexpr BackendProfile kMappedProfile{
    .reclaim_group_size = 8,
    .words_per_sweep_step = 2048,
    .leaves_per_listing_step = 64,
    .eviction_thread_count = 1,
    .caches_content = false,
    .defers_release = false,
    .skips_overwritten_publish = false,
    .reserves_for_appends = false,
    .selects_best_fit = false,
};

inline constexpr BackendProfile kRemoteProfile{
    .reclaim_group_size = 24,
    .words_per_sweep_step = 512,
    .leaves_per_listing_step = 2048,
    .eviction_thread_count = 8,
    .caches_content = true,
    .defers_release = true,
    .skips_overwritten_publish = true,
    .reserves_for_appends = true,
    .selects_best_fit = true,
};

constexpr const BackendProfile& get_backend_profile(bool is_remote) {
  return is_remote ? kRemoteProfile : kMappedProfile;
}

}  // namespace poolfs

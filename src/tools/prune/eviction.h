// Conditional removal of scanned files.
#pragma once

#include <span>

#include "tools/prune/scanned_tree.h"

namespace poolfs::prune {

enum class EvictionOutcome : uint8_t {
  kRemoved,
  kAlreadyGone,
  kUsed,     // Or replaced, since the scan.
  kChanged,  // In a way that is no use, such as by chmod or the rename of a directory.
  kOpen,
  kFailed,
};

struct Victim {
  std::span<const CacheFile> names;  // Of one inode.
  EvictionOutcome outcome = EvictionOutcome::kFailed;
  Error error{};  // For kFailed.

  uint64_t get_byte_count() const { return names[0].block_count * kBlockSize; }
};

// Tries to remove each victim, in any order, and passes it with its outcome to `report_victim`,
// from any thread. Stops at an error that is not local to one file. A victim that is open is tried
// again `retry_count` times, after a delay.
Result<void> evict_victims(const DirectoryHandle& root, std::vector<Victim> victims,
                           size_t thread_count, int retry_count,
                           const std::function<void(const Victim&)>& report_victim);

}  // namespace poolfs::prune

#pragma once

#include <unordered_map>

#include "alloc/allocator.h"

namespace poolfs {

// Where a host's own lane is while a directory's lane table word holds `table_word`. By R1 it never
// holds that again after a change.
struct LaneHint {
  Word table_word;
  PoolOffset table_address{};
  uint32_t index = 0;
  uint32_t line = 0;
};

// What a worker saw at its first removals while the retention request word held `request_word`: the
// head of its ring, and the lane versions of each directory.
struct RetentionBounds {
  Word request_word;
  uint64_t ring_head = 0;
  std::unordered_map<InodeNumber, std::vector<uint64_t>> lane_versions{};
};

// Runs one transaction at a time. A worker without an index owns nothing in the pool and only
// reads.
struct alignas(kCacheLineSize) Worker {
  Worker(Attachment& attachment, std::optional<WorkerIndex> index)
      : channel(attachment),
        txn(channel, index),
        allocator(index ? std::make_unique<Allocator>(txn) : nullptr) {}

  Channel channel;
  Transaction txn;
  std::unique_ptr<Allocator> allocator;
  std::array<LaneHint, 31> lane_hints{};  // By the directory's line.
  RetentionBounds retention_bounds;
  std::optional<InodeNumber> next_inode_number;
};

}  // namespace poolfs

// What the file system remembers between the operations of one worker.
#pragma once

#include <unordered_map>

#include "host/worker/worker.h"

namespace poolfs {

// The index and the line of this host's shard, valid while the shard table word at `table_address`
// holds `table_word`. After any change, the word never holds that again (R1).
struct ShardHint {
  Word table_word;
  PoolOffset table_address{};
  uint32_t index = 0;
  uint32_t line = 0;
};

// What a worker saw at its first removals while the retention request word held `request_word`: the
// head of its removal log, and the shard versions of each directory.
struct RetentionBounds {
  Word request_word;
  uint64_t removal_log_head = 0;
  std::unordered_map<InodeNumber, std::vector<uint64_t>> shard_versions{};
};

struct WorkerState final : Worker::Extension {
  std::array<ShardHint, 31> shard_hints{};  // By the directory's line.
  RetentionBounds retention_bounds;
  std::array<InodeNumber, kMaxPartitionCount> next_inode_numbers{};  // Each may be kNoInode.
  bool has_found_target = false;  // The name of its latest publication existed.
  std::optional<BlockTransferRecord> deferred_block_transfer;
};

inline WorkerState& get_worker_state(Worker& worker) {
  if (!worker.extension) [[unlikely]]
    worker.extension = std::make_unique<WorkerState>();
  return static_cast<WorkerState&>(*worker.extension);
}

}  // namespace poolfs

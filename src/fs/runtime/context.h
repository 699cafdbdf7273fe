// What the body of an operation receives, and what it returns besides its result.
#pragma once

#include "fs/state/orphan_slots.h"
#include "fs/state/shard_states.h"
#include "fs/state/tree_counters.h"
#include "host/host.h"
#include "host/worker/worker.h"
#include "image/image_reader.h"
#include "poolfs/file_system.h"

namespace poolfs {

class Volume;

enum class Access {
  kRead,        // Escalates to kCoordinate if it needs to commit.
  kWrite,       // Refused on a read-only host.
  kCoordinate,  // Commits, but changes no file or directory.
  kReclaim,     // Like kCoordinate, with emergency priority. Does not reclaim on ENOSPC.
};

// What must happen before an operation can run again.
struct RetryAction {
  enum Kind { kBorrowWriter, kFinishInvalidating, kTrimExcessBlocks, kClearEvictionMark };

  Kind kind{};
  InodeNumber inode{};
};

// The time that an attempt stores in one shard of a directory.
struct ShardTime {
  InodeNumber directory{};
  uint32_t line = 0;
  Timestamp time = 0;  // 0 if there is none.
};
// Of the first and the last directory that an attempt changes.
using ShardTimes = std::array<ShardTime, 2>;

// What the host applies to its own state once an attempt has committed.
struct CommitEffects {
  UsageChanges usage_changes;
  CacheEvent cache_event;     // Also applied if a read ends with ENOENT.
  uint64_t written_size = 0;  // Of file data, for the TrafficRecorder.
  ShardTimes shard_times;
  std::optional<SlotIndex> slot_to_reclaim;
  std::optional<OrphanGrowth> orphan_growth;
  std::optional<SlotIndex> linked_slot;      // Of an orphan that gets its first name.
  InodeNumber growing_directory = kNoInode;  // It may have to overflow from its partition.
  std::array<SlotLock, 2> shard_locks;       // Held until the commit has ended.
};

// One attempt of one operation.
struct Context {
  Volume& volume;
  Host& host;
  Worker& worker;
  Transaction& txn;
  const Layout& layout;
  const Caller& caller;
  Priority priority;
  CommitEffects& effects;
  std::optional<Timestamp> time{};
  RetryAction retry_action{};
  bool reserves_blocks = false;  // So its writes must stay in the inode's partition.
  // Of the directory of the latest name, or else of the first loaded inode.
  std::optional<SpaceConsumer> space_consumer{};

  Allocator& get_allocator() const { return *worker.allocator; }
  PartitionAllocator& get_allocator(PartitionIndex partition) const {
    return worker.allocator->get_partition(partition);
  }
  const ImageReader& get_image() const;
  // The pool time. The same for the whole attempt, unless observe_change_time() raises it.
  Timestamp get_time();
  // Makes every later get_time() of this host exceed `change_time`, which was loaded from the pool.
  void observe_change_time(Timestamp change_time);
  tl::unexpected<Error> request_retry_action(RetryAction::Kind kind, InodeNumber inode = {}) {
    retry_action = {kind, inode};
    return request_retry(RetryReason::kNeedsRetryAction);
  }
};

}  // namespace poolfs

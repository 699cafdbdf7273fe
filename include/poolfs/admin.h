// Inspection and administration of a pool. None of these functions joins the pool as a host.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "poolfs/cache_status.h"
#include "poolfs/open_pool.h"
#include "poolfs/result.h"
#include "poolfs/types.h"

namespace poolfs {

// Returns "free", "live", "expired", "fenced" or "dead".
const char* get_host_state_name(HostState state);

struct HostStatus {
  uint32_t index = 0;
  HostState state = HostState::kFree;
  bool is_remote = false;
  uint64_t incarnation = 0;
  uint32_t highest_level = 0;  // Of its program.
  std::string host_name;
  uint32_t pid = 0;
  std::string description;
  Timestamp heartbeat_time = 0;  // By that host's clock.
  // How far that clock was ahead of the pool time then. Negative if it was behind.
  std::chrono::nanoseconds clock_skew{};
  uint32_t writer_count = 0;  // The commits that it can run at once.
  uint64_t reserved_bytes = 0;
  uint64_t open_file_count = 0;
};

struct PoolStatus {
  uint32_t format_version = 0;
  uint32_t active_level = 0;  // See docs/operations/upgrades.md.
  uint64_t pool_size = 0;
  uint64_t image_size = 0;
  uint32_t max_hosts = 0;
  std::chrono::milliseconds lease{};
  Timestamp time = 0;  // The pool time of the latest tick of any host.
  SpaceUsage space;
  std::vector<SpaceUsage> partition_spaces;  // Empty unless the pool has several partitions.
  // Element i counts the sampled home buckets for which a miss reads i + 2 buckets.
  std::vector<uint64_t> probe_length_histogram;
  uint64_t orphan_count = 0;  // Removed inodes that are open or await reclamation.
  uint64_t attached_image_count = 0;
  uint64_t attached_image_size = 0;  // The bytes that all of them occupy.
  std::vector<CacheTreeStatus> cache_trees;
  std::vector<HostStatus> hosts;  // Without free host records.
};

Result<PoolStatus> read_pool_status(const std::shared_ptr<Pool>& pool);

// In a consistent pool, capacity == free + reserved + retired + orphaned + live.
struct HeapAccount {
  uint64_t capacity = 0;
  uint64_t free = 0;
  uint64_t reserved = 0;  // In a worker's reservation.
  uint64_t retired = 0;   // Removed directory entries, kept for listings in progress.
  uint64_t orphaned = 0;  // Owned by inodes without a name.
  uint64_t live = 0;
};

struct CheckReport {
  // False if hosts kept committing, so that only local invariants were checked.
  bool is_exact = false;
  std::vector<std::string> errors;  // Each names the damaged object.
  HeapAccount data_blocks;
  HeapAccount records;
  HeapAccount word_lines;
  HeapAccount listing_pages;
  uint64_t used_table_slots = 0;
  uint64_t inode_count = 0;  // In the overlay, with orphans.
  uint64_t name_count = 0;
  uint64_t orphan_count = 0;
};

// Completes transactions that are in flight, as any host would, and changes nothing else.
Result<CheckReport> check_pool(const std::shared_ptr<Pool>& pool);
// Also reads all file data outside the base image. Fails with ENOTSUP if the pool has no checksums.
Result<CheckReport> check_pool_and_data(const std::shared_ptr<Pool>& pool);
// Corrects each record with one flipped bit, and removes each file with damaged data. It joins as a
// host, and others may go on working. Returns a description of each change.
Result<std::vector<std::string>> repair_pool(const std::shared_ptr<Pool>& pool);

// Fails with EUCLEAN if `pool` is mapped, and was in use when it was copied or when its machine
// lost power. No host or server can use such a pool before accept_pool().
Result<void> check_clean_shutdown(const std::shared_ptr<Pool>& pool);

// Makes a mapped pool usable whatever its origin, after the caller has judged it by check_pool().
// Every host that it lists is declared dead, and fails with EIO if it reconnects. Fails with EBUSY
// while a host or server of this machine uses the pool. For a partitioned pool, call it on the file
// of every member.
Result<void> accept_pool(const std::shared_ptr<Pool>& pool);

struct FenceOptions {
  // The operator's promise that a host that maps the pool will never run again. If the host resumes
  // nevertheless, it corrupts the pool.
  bool is_powered_off = false;
};

enum class FenceOutcome {
  kRecovered,  // The host's record and space are free.
  kExpired,    // Its file locks are broken. It keeps its record and space, since it may be paused.
};

// Recovers a remote host, whose connections the memory server closes. Recovers a mapped host only
// if its process on this machine is gone, or with `options.is_powered_off`, and otherwise expires
// it. Fails with EBUSY while a mapped host is evidently running.
Result<FenceOutcome> fence_host(const std::shared_ptr<Pool>& pool, uint32_t host_index,
                                const FenceOptions& options = {});

struct UpgradeOptions {
  // The operator's promise that no host with a record in the pool will store to it again. Without
  // it, only hosts whose process on this machine is gone are recovered. A DAX device requires it,
  // since a mount on another machine may be paused before it has claimed its record.
  bool should_fence_hosts = false;
};

struct UpgradeReport {
  uint32_t previous_version = 0;  // Equal to `format_version` if there was nothing to do.
  uint32_t format_version = 0;
  uint64_t rewritten_name_count = 0;
};

// Converts the pool file or DAX device at `location` to the current format, in place. Fails with
// nothing changed if the pool may be in use (EBUSY), is damaged (EIO) or lacks space (ENOSPC).
// After an interruption, a further call completes it. Unlike the functions above, it takes a host
// record while it runs.
Result<UpgradeReport> upgrade_pool(const std::string& location, const UpgradeOptions& options = {});

// Computes checksums for a base image that has none, and stores them in the data heap. Returns
// false if there was nothing to do. It takes a host record. Hosts that join afterwards verify their
// reads.
Result<bool> add_image_checksums(const std::shared_ptr<Pool>& pool);

}  // namespace poolfs

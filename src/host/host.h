// One incarnation that owns a host record and its workers.
//
// Recovery is not a separate mechanism: whoever recovers a dead host joins as the next owner of its
// record, and leaves again. A recoverer that pauses or dies is a host that paused or died.
#pragma once

#include <functional>

#include "host/host_name.h"
#include "host/host_table.h"
#include "host/worker/worker_set.h"

namespace poolfs {

class Host {
 public:
  using BlockTransferHandler = std::function<Result<void>(Host&)>;

  // Claims a dead or free record, and skips those whose workers are damaged. If there is none, it
  // fences a remote host whose heartbeat is over a lease old. `connection` belongs to no host.
  static Result<std::unique_ptr<Host>> join(ReconnectingConnection& connection);
  // Frees what the host holds if it is dead. Returns false if it is not, or if another host was
  // first. Without `complete_block_transfer`, a host that has a BlockTransferRecord stays dead, for
  // a mount to recover.
  static Result<bool> recover(ReconnectingConnection& connection, HostIndex index,
                              const BlockTransferHandler& complete_block_transfer = {});

  Host(const ReconnectingConnection& connection, HostIndex index, uint64_t incarnation,
       std::unique_ptr<LivenessLock> liveness_lock);

  // Returns the host's space and frees its record. No worker may be in use.
  Result<void> leave();

  HostIndex get_index() const { return index_; }
  uint32_t get_id() const { return id_; }  // For Origin::host_id.
  PoolContext& get_pool_context() { return pool_context_; }
  uint64_t get_counter(Counter counter) const;

  WorkerSet& get_workers() { return workers_; }
  // For the heartbeat, which must not wait for a worker.
  // It must not access file data.
  ReconnectingConnection& get_monitor_connection() { return monitor_connection_; }

  Result<void> write_info(ReconnectingConnection& connection, std::string_view description);
  // R9: makes reclaimers scan the hazard slots up to and including `slot`.
  Result<void> raise_hazard_count(ReconnectingConnection& connection, PartitionIndex partition,
                                  uint32_t slot);

 private:
  // Returns null if another process has claimed the record. If a worker is damaged, logs the cause,
  // frees the record again, and fails with EUCLEAN.
  static Result<std::unique_ptr<Host>> claim(ReconnectingConnection& connection, HostIndex index,
                                             const Word& word, std::string_view description);
  Result<void> clear_hazards();
  Result<void> expire_own_record();

  const HostIndex index_;
  const std::string name_ = get_own_host_name();
  const uint32_t id_ = compute_host_id(name_);
  // Declared before the connections, so that it is released after them.
  const std::unique_ptr<LivenessLock> liveness_lock_;
  PoolContext pool_context_;
  ReconnectingConnection monitor_connection_;
  WorkerSet workers_;
  // By partition. Each is at most the count in the pool.
  std::array<std::atomic<uint32_t>, kMaxPartitionCount> hazard_counts_{};
};

}  // namespace poolfs

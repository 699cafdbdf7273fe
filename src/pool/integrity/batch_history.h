// Lets a client prove that a memory server's pool has everything that the client wrote or read.
//
// A run is the lifetime of one server process, and has a random ID. The position counts the batches
// of all runs. The pool has one word {last position, run ID} for each of the latest runs. A run
// gets its word when it admits its first client, so restarts without clients displace no earlier
// run.
//
// Invariants:
// 1. The server advances the position after it has executed a batch, and before it replies. A copy
//    that lacks anything that the batch wrote or read therefore has a lower position for that run.
//    Reads count too, which covers the commits of other hosts, also of mapped ones.
// 2. The word of a run never changes after the run, so later batches cannot hide a loss.
// 3. Once a client has accepted a run, it discards the replies of every other run.
#pragma once

#include <atomic>
#include <mutex>

#include "pool/mapped/pool_memory.h"

namespace poolfs {

inline constexpr PoolOffset kBatchHistoryOffset{2112};
inline constexpr size_t kBatchHistoryRunCount = 124;

// The server's side. Thread-safe.
class BatchHistory {
 public:
  // Selects the word of the oldest run in `memory`. Without this call, nothing is recorded.
  Result<void> begin_run(const PoolMemory& memory, uint64_t run_id);
  // Must precede the admission of each client. The first call replaces the oldest run, and returns
  // true.
  bool ensure_run_stored();
  bool is_run_stored() const { return is_run_stored_; }

  uint64_t get_run_id() const { return run_id_; }
  PoolOffset get_run_address() const { return address_; }
  Region get_run_region() const { return {address_, sizeof(Word)}; }
  uint64_t get_position() const { return position_; }
  // Returns 0 if the pool has no such run.
  Result<uint64_t> find_last_position(uint64_t run_id) const;
  // False, for good, once the word of the current run has been overwritten.
  bool is_intact();
  // Returns the new position. Fails with ESTALE unless the history is intact.
  Result<uint64_t> advance_position();

 private:
  bool load_current_word(Word& word);

  const PoolMemory* memory_ = nullptr;
  uint64_t run_id_ = 0;
  PoolOffset address_{};
  std::atomic<uint64_t> position_ = 0;  // At most the position in the pool.
  std::once_flag store_flag_;
  std::atomic<bool> is_run_stored_ = false;
  std::atomic<bool> is_overwritten_ = false;
};

// The highest position of any run, or 0 if `memory` ends before the history.
uint64_t load_latest_position(const PoolMemory& memory);
// Makes every earlier client fail. No server may be running.
Result<void> clear_batch_history(const PoolMemory& memory);

// The client's side: the latest reply that any of its connections has received. Thread-safe.
class ObservedHistory {
 public:
  HistoryPoint get_latest_point() const;
  // `retained_position` is the server's last position for the run of `sent_point`. Fails with
  // ESTALE if the pool has lost a batch, and with ECONNRESET if the handshake must be repeated.
  Result<void> accept_run(const HistoryPoint& sent_point, uint64_t run_id,
                          uint64_t retained_position);
  // Returns false if the reply must be discarded.
  bool record_reply(const HistoryPoint& point);

 private:
  mutable std::mutex mutex_;
  HistoryPoint latest_point_;
};

}  // namespace poolfs

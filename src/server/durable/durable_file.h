// Runs a RedoLog and a PageLoader on a real pool file, with threads.
#pragma once

#include "common/os/file_descriptor.h"
#include "common/os/zeroed_array.h"
#include "pool/mapped/mapped_pool.h"
#include "server/durable/disk_gate.h"

namespace poolfs {

uint64_t compute_log_capacity(uint64_t file_size);

// Must not outlive its pool.
class DurableFile {
 public:
  // Locks `pool` exclusively, and replaces its mapping by a private one, in which only
  // `paged_regions` are read on demand. `page_sums` is the storage in a replica's sums file, and
  // is otherwise empty. `replaceable_regions` is as in PageLoader. Fails like check_dirty_flag(),
  // or with EBUSY.
  static Result<std::unique_ptr<DurableFile>> start(MappedPool& pool,
                                                    std::vector<Region> paged_regions,
                                                    std::span<const uint64_t> page_sums = {},
                                                    std::vector<Region> replaceable_regions = {});

  DurableFile(const MappedPool& pool, std::vector<Region> paged_regions,
              std::span<const uint64_t> page_sums, DurableFiles files, uint64_t capacity,
              std::function<Result<void>()> check_log);
  DurableFile(const DurableFile&) = delete;
  DurableFile& operator=(const DurableFile&) = delete;
  // Leaves a file that needs no log, unless the disk has failed.
  ~DurableFile();

  DiskContext get_context() { return {&log_, &loader_, device_timeout_count_}; }
  // In place of the argument of start().
  std::span<uint64_t> get_page_sums() { return page_sums_.get_values(); }

 private:
  // Wakes one thread.
  class Signal {
   public:
    void send_signal();
    void wait_for_signal(const std::stop_token& stop_token);

   private:
    std::mutex mutex_;
    std::condition_variable_any signal_sent_;
    bool is_pending_ = false;
  };

  void run_flusher(const std::stop_token& stop_token);
  void run_checkpointer(const std::stop_token& stop_token);

  const std::string location_;
  std::atomic<uint64_t>* device_timeout_count_ = nullptr;
  ZeroedArray page_sums_;
  Signal flush_signal_;
  Signal checkpoint_signal_;
  RedoLog log_;
  PageLoader loader_;
  std::jthread flusher_;
  std::jthread checkpointer_;
};

}  // namespace poolfs

#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "poolfs/file_system.h"

namespace poolfs::fuse {

// An inode can be freed between the LOOKUP that returned it and the request that uses it. The
// kernel then repeats the system call, but only once. So after an ESTALE, the lookups of that
// thread open what they find, and this class keeps it open. Thread-safe.
class RetryInodeReferences {
 public:
  void begin_retry(uint32_t thread_id);
  bool is_retrying(uint32_t thread_id);
  void hold_file(uint32_t thread_id, File file);
  // Ends each retry at its kLifetimeTickCount-th call. Unlike a deadline, ticks stop while the
  // host is paused, and a pause is the usual cause of the race. They also stop for a thread for
  // which `has_stalled_request` is true.
  static constexpr int kLifetimeTickCount = 8;
  void advance_tick(const std::function<bool(uint32_t)>& has_stalled_request);

 private:
  // link() looks up the whole target path between the lookup of its source and the request.
  static constexpr size_t kMaxHeldFileCount = 32;

  struct Retry {
    int remaining_tick_count = 0;
    std::deque<File> files;
  };

  std::atomic<size_t> retry_count_ = 0;
  std::mutex mutex_;  // Never held while a file closes, which can wait for the network.
  std::map<uint32_t, Retry> retries_;
};

}  // namespace poolfs::fuse

#pragma once

#include <unordered_set>

#include "common/os/file_descriptor.h"
#include "common/thread/thread_group.h"
#include "frontend/fuse/uring/ring.h"

namespace poolfs::fuse {

// One thread that submits all entries which have no thread of their own, and passes their requests
// on. It runs no request, since a wait in one would block its other entries. Thread-safe.
class RingRelay {
 public:
  // Called on the relay's thread. It must not block.
  using RequestSink = std::function<void(RingEntry&)>;

  static Result<std::unique_ptr<RingRelay>> create(int device, RequestSink sink);

  Result<void> start_thread(ThreadGroup& threads);
  // Takes over `entry`, until the sink receives it with its next request.
  void post_entry(RingEntry& entry);
  // Returns once the kernel has the entries that were posted before, or the thread has ended.
  void wait_for_submission();
  // Returns the first registration error, if any.
  Result<void> get_registration_result();

 private:
  RingRelay(std::unique_ptr<Ring> ring, FileDescriptor event, RequestSink sink)
      : ring_(std::move(ring)), event_(std::move(event)), sink_(std::move(sink)) {}

  Result<void> relay_requests(const ThreadGroup& threads);
  Result<void> submit_posted_entries();

  const std::unique_ptr<Ring> ring_;
  const FileDescriptor event_;
  const RequestSink sink_;
  std::unordered_set<RingEntry*> submitted_entries_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable entries_submitted_;
  std::vector<RingEntry*> posted_entries_;
  uint64_t posted_count_ = 0;
  uint64_t submitted_count_ = 0;
  Result<void> registration_result_;
};

}  // namespace poolfs::fuse

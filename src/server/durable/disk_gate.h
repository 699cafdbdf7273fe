// Suspends one session of a durable server while it would wait for the disk, so that its event loop
// serves the others.
#pragma once

#include "pool/durable/page_loader.h"
#include "server/durable/redo_log.h"

namespace poolfs {

// All are null unless the server is durable. The simulator has only a `log`.
struct DiskContext {
  RedoLog* log = nullptr;
  PageLoader* loader = nullptr;
  // Rises while any file of this process on the same device is stalled beyond its timeout.
  std::atomic<uint64_t>* device_timeout_count = nullptr;
};

// If a function returns false, the waker runs when another call might not. After an error, close
// the connection.
class DiskGate {
 public:
  // `disk.log` is not null.
  DiskGate(const DiskContext& disk, Waker waker) : disk_(disk), waker_(std::move(waker)) {}
  DiskGate(const DiskGate&) = delete;
  DiskGate& operator=(const DiskGate&) = delete;
  ~DiskGate();

  RedoLog& get_log() const { return *disk_.log; }
  // Returns true once the session can access the result of `list_regions`. The calls until then
  // must be for the same access.
  Result<bool> prepare_access(bool can_write, const std::function<AccessedRegions()>& list_regions);
  // Returns true once `task` has run on a thread of the loader. The calls until then must be for
  // the same task, which may outlive the gate.
  Result<bool> run_task(const std::function<void(const DiskContext&)>& task);
  bool has_loader() const { return disk_.loader != nullptr; }
  Result<bool> is_durable(uint64_t position) { return disk_.log->is_durable(position, waker_); }

 private:
  struct PendingLoad {
    std::mutex mutex;
    const Waker* waker = nullptr;  // Null after the load, or after the gate's destruction.
  };

  // Returns true, once, if the pending load has ended.
  bool try_finish_load();
  void start_load(AccessedRegions regions, std::function<void()> task = {});

  const DiskContext disk_;
  const Waker waker_;
  std::shared_ptr<PendingLoad> load_;
};

}  // namespace poolfs

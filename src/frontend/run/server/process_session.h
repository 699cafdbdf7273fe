#pragma once

#include "frontend/run/authorization/quota.h"
#include "frontend/run/authorization/reachable_directories.h"
#include "frontend/run/client/shared_memory.h"
#include "frontend/run/server/call_counts.h"
#include "frontend/run/server/executor.h"

namespace poolfs::run {

// Returns 63 bits from the kernel's generator.
uint64_t generate_secret();

// A file that the daemon holds open for a process.
struct SessionFile {
  explicit SessionFile(Quota& quota) : charge(quota) {}

  QuotaCharge charge;
  InodeNumber inode{};
  std::array<InodeNumber, 3> ancestors{};   // Its parent, the start of its path, and the root.
  std::atomic<uint64_t> reopen_secret = 0;  // 0 for none.
  // Guards the members below. It stays set once the kernel has taken `file` over.
  std::atomic<bool> is_busy = false;
  std::optional<File> file;
};

// The daemon's state for one process, and the checks of its requests. Thread-safe, but calls of
// serve_request() must not overlap.
class ProcessSession {
 public:
  ProcessSession(FileSystem& file_system, KernelFiles& kernel, Caller caller, UserQuotas& quotas)
      : executor_(file_system, kernel, std::move(caller)),
        quotas_(quotas),
        directories_(file_system),
        buffer_charge_(quotas.buffer_bytes) {}

  const Caller& get_caller() const { return executor_.get_caller(); }
  // Until then, every call falls back.
  void grant_access() { is_granted_ = true; }

  // Runs the request in `slot`, and stores its result and its reply.
  void serve_request(Slot& slot);
  // Returns null unless kPrepareReopen has returned `secret`.
  std::shared_ptr<SessionFile> find_reopened_file(uint64_t secret);
  void add_call_counts(CallCounts& total) const;

 private:
  Result<void> decode_call(Slot& slot, RpcCall& call);
  Result<int64_t> run_path_call(RpcCall& call);
  Result<int64_t> run_handle_call(RpcCall& call);

  const Executor executor_;
  UserQuotas& quotas_;
  std::atomic<bool> is_granted_ = false;
  ReachableDirectories directories_;
  QuotaCharge buffer_charge_;
  std::array<std::atomic<uint64_t>, kOperationCount> served_counts_{};
  std::array<std::atomic<uint64_t>, kOperationCount> fallback_counts_{};
  std::mutex mutex_;  // Guards the members below.
  std::unordered_map<uint64_t, std::shared_ptr<SessionFile>> files_;
  uint64_t last_handle_id_ = 0;
};

}  // namespace poolfs::run

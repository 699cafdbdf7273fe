#pragma once

#include "direct/call_counts.h"
#include "direct/client/shared_memory.h"
#include "direct/executor.h"
#include "direct/grant_table.h"
#include "direct/quota.h"

namespace poolfs::direct {

// Returns 63 bits from the kernel's generator.
uint64_t generate_secret();

// A file that the daemon holds open for a process.
struct SessionFile {
  explicit SessionFile(Quota& quota) : charge(quota) {}

  QuotaCharge charge;
  InodeNumber inode{};
  InodeNumber start_directory{};
  uint32_t access_mode = 0;
  bool is_mount_writable = false;
  std::atomic<uint64_t> reopen_secret = 0;  // 0 for none.
  // Guards the members below. It stays set once the kernel has taken `file` over.
  std::atomic<bool> is_busy = false;
  std::optional<File> file;
  uint64_t written_size = 0;
};

// The daemon's state for one process, and the checks of its requests. Thread-safe, with one thread
// for each slot.
class Session {
 public:
  Session(FileSystem& file_system, fuse::KernelFiles& kernel, Caller caller, UserQuotas& quotas)
      : executor_(file_system, kernel, std::move(caller)), quotas_(quotas), grants_(file_system) {}

  const Caller& get_caller() const { return executor_.get_caller(); }
  GrantTable& get_grants() { return grants_; }

  // Runs the request in slot `index`, and stores its result and its reply.
  void serve_request(SharedMemory& memory, size_t index);
  // Returns null unless kPrepareReopen has returned `secret`.
  std::shared_ptr<SessionFile> find_reopened_file(uint64_t secret);
  void add_call_counts(CallCounts& total) const;

 private:
  bool charge_buffer(size_t index, size_t data_size);
  void add_content(Slot& slot, size_t index, Reply& reply);
  Result<void> decode_call(Slot& slot, size_t index, Call& call);
  Result<int64_t> run_path_call(Call& call);
  Result<int64_t> run_handle_call(const Call& call);

  const Executor executor_;
  UserQuotas& quotas_;
  GrantTable grants_;
  std::array<std::optional<QuotaCharge>, kSlotCount> buffer_charges_;
  std::array<std::atomic<uint64_t>, kOperationCount> served_counts_{};
  std::array<std::atomic<uint64_t>, kOperationCount> declined_counts_{};
  std::mutex mutex_;  // Guards the members below.
  std::unordered_map<uint64_t, std::shared_ptr<SessionFile>> files_;
  uint64_t last_handle_id_ = 0;
};

}  // namespace poolfs::direct

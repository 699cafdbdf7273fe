#pragma once

#include "direct/client/local_engine.h"
#include "direct/executor.h"
#include "fs/guest.h"

namespace poolfs::direct {

// The output of kDescribeHost. The path of the pool follows it.
struct HostDescription {
  HostSnapshot state;
  off_t loan_lock_byte = 0;
};

struct LocalFile {
  File file;
  LocalFile* next_closed_file = nullptr;
};

// Runs the daemon's Executor on a Guest. Whatever that declines goes to the daemon.
class GuestEngine final : public LocalEngine {
 public:
  static Result<std::unique_ptr<GuestEngine>> create(Connection& connection, PoolAccess access);
  GuestEngine(Connection& connection, std::unique_ptr<Guest> guest, Caller caller);

  int64_t run_call(Call& call, Handle* handle, bool may_allocate) noexcept override;
  void detach_pool(bool may_allocate) noexcept override;

 private:
  Result<void> borrow_worker();
  // Returns false, for good, once the daemon is gone or has lost the pool.
  bool follow_daemon();
  Result<int64_t> run_locally(Call& call, Handle* handle);
  Result<int64_t> open_file(Call& call, Handle& handle);
  Result<int64_t> read_daemon_file(const Call& call, Handle& handle);
  int64_t run_in_daemon(Call& call, Handle* handle);
  void defer_close(LocalFile* file);
  void close_deferred_files();

  Connection& connection_;
  const std::unique_ptr<Guest> guest_;
  fuse::KernelFiles no_kernel_files_;
  const Executor executor_;
  const pid_t owner_pid_ = getpid();
  bool has_worker_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<int64_t> next_follow_time_ = 0;
  std::atomic<LocalFile*> closed_files_ = nullptr;
};

}  // namespace poolfs::direct

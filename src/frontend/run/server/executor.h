#pragma once

#include "common/caller.h"
#include "frontend/kernel_files.h"
#include "frontend/run/server/path_walk.h"

namespace poolfs::run {

// Runs calls on a FileSystem as one user. It falls back for a call whose result depends on the
// kernel's state. Each path starts at `directory`.
class Executor {
 public:
  Executor(FileSystem& file_system, KernelFiles& kernel, Caller caller)
      : file_system_(file_system), kernel_(kernel), caller_(std::move(caller)) {}

  const Caller& get_caller() const { return caller_; }

  Result<int64_t> run_path_call(RpcCall& call, InodeNumber directory) const;

 private:
  Result<Attributes> load_status(const RpcCall& call, InodeNumber directory) const;
  Result<PathTarget> find_target(const RpcCall& call, InodeNumber directory,
                                 PathPurpose purpose) const;

  FileSystem& file_system_;
  KernelFiles& kernel_;
  const Caller caller_;
};

// Returns the result for the process. The kernel has a say in most errors, through capabilities and
// the order of its checks, so those become kFallback.
int64_t encode_result(const Result<int64_t>& result);

}  // namespace poolfs::run

#pragma once

#include "common/caller.h"
#include "direct/path_walk.h"
#include "fuse/kernel_files.h"

namespace poolfs::direct {

// Where each path of a call starts.
using StartDirectories = std::array<InodeNumber, 2>;

// Runs calls on a FileSystem as one user. It declines a call whose result depends on the kernel's
// state, or which would outdate that state. Thread-safe.
class Executor {
 public:
  Executor(FileSystem& file_system, fuse::KernelFiles& kernel, Caller caller)
      : file_system_(file_system), kernel_(kernel), caller_(std::move(caller)) {}

  const Caller& get_caller() const { return caller_; }

  // For every operation with a path but kOpen.
  Result<int64_t> run_path_call(const Call& call, const StartDirectories& directories) const;
  // Sets the reply, apart from its `handle_id`.
  Result<File> open_file(Call& call, InodeNumber directory) const;
  Result<int64_t> run_file_call(const Call& call, File& file) const;

 private:
  // Declines a file that has a writable mapping.
  Result<PathTarget> find_target(PathWalk& walk, PathPurpose purpose) const;
  Result<File> open_target(const Request& request, PathWalk& walk) const;
  Result<void> remove_name(const Call& call, const StartDirectories& directories) const;
  Result<int64_t> change_file(const Call& call, File& file) const;

  FileSystem& file_system_;
  fuse::KernelFiles& kernel_;
  const Caller caller_;
};

// Declines an alias node.
Result<StartDirectories> decode_start_directories(const Request& request);

// True if a read-only mount refuses `request`.
bool is_modifying(const Request& request);

// Returns the result for the process. The kernel has a say in most errors, through capabilities and
// the order of its checks, so those become kDeclined.
int64_t encode_result(const Result<int64_t>& result);

}  // namespace poolfs::direct

// Where `prune` and `origin` find their paths: on a mount, or with --pool in a pool that they join.
#pragma once

#include <thread>

#include "cli/command.h"
#include "poolfs/file_system.h"
#include "tools/prune/directory_handle.h"

namespace poolfs {

class DirectorySource {
 public:
  // Joins `pool` unless its location is empty. A termination signal then requests a stop, so that
  // the host can leave. Call before starting any thread.
  static Result<std::unique_ptr<DirectorySource>> open(const PoolArguments& pool,
                                                       bool is_read_only);

  // `flags` is as for open_mount_directory().
  Result<std::unique_ptr<prune::DirectoryHandle>> open_directory(const std::filesystem::path& path,
                                                                 int flags = 0) const;
  FileSystem* get_file_system() const { return file_system_.get(); }  // Null for a mount.
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  std::unique_ptr<FileSystem> file_system_;
  std::stop_source stop_source_;
  std::jthread signal_watcher_;
};

}  // namespace poolfs

#include "cli/directory_source.h"

#include "daemon/daemon_process.h"

namespace poolfs {

Result<std::unique_ptr<DirectorySource>> DirectorySource::open(const PoolArguments& pool,
                                                               bool is_read_only) {
  auto source = std::make_unique<DirectorySource>();
  if (pool.location.empty()) return source;
  prepare_daemon_process();
  const std::jthread join_watcher = exit_on_termination_signal(pool.location);
  source->file_system_ =
      TRY(FileSystem::join(TRY(open_pool_with_timeout(pool)), {.is_read_only = is_read_only}));
  source->signal_watcher_ = watch_termination_signals([&self = *source] {
    self.stop_source_.request_stop();
    self.file_system_->begin_leave();
  });
  return source;
}

Result<std::unique_ptr<prune::DirectoryHandle>> DirectorySource::open_directory(
    const std::filesystem::path& path, int flags) const {
  return file_system_ ? prune::open_pool_directory(*file_system_, path, get_stop_token())
                      : prune::open_mount_directory(path, flags);
}

}  // namespace poolfs

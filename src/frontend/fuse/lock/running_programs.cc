#include "frontend/fuse/lock/running_programs.h"

#include <fcntl.h>

namespace poolfs::fuse {

std::shared_ptr<File> mark_running(FileSystem& file_system, FileNode& file, const Caller& caller) {
  std::unique_lock lock(file.execution_mutex);
  std::shared_ptr<File> mark = file.execution_mark.lock();
  lock.unlock();
  // This fails for a mark from before the host was fenced.
  if (mark && mark->mark_running(caller)) return mark;
  // A handle with a lock fails after its host was fenced, so the program's own one takes none.
  Result<File> handle = file_system.open(caller, file.inode, O_PATH);
  if (!handle || !handle->mark_running(caller)) return nullptr;
  mark = std::make_shared<File>(std::move(*handle));
  lock.lock();
  file.execution_mark = mark;
  return mark;
}

}  // namespace poolfs::fuse

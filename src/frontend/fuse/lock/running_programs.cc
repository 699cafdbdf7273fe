#include "frontend/fuse/lock/running_programs.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace poolfs::fuse {
namespace {

// A handle with a lock fails after its host was fenced, so the program's own one takes none.
Result<std::shared_ptr<File>> create_mark(FileSystem& file_system, InodeNumber inode,
                                          const Caller& caller,
                                          Result<void> (File::*set_mark)(const Caller&)) {
  Result<File> handle = file_system.open(caller, inode, O_PATH);
  const Result<void> result = handle.and_then([&](File& file) { return (file.*set_mark)(caller); });
  if (result) return std::make_shared<File>(std::move(*handle));
  if (result.error().code != ETXTBSY && !result.error().is_outage) return nullptr;
  return tl::make_unexpected(result.error());
}

}  // namespace

Result<std::shared_ptr<File>> mark_running(FileSystem& file_system, FileNode& file,
                                           const Caller& caller) {
  std::unique_lock lock(file.execution_mutex);
  std::shared_ptr<File> mark = file.execution_mark.lock();
  lock.unlock();
  // This fails for a mark from before the host was fenced.
  if (mark && mark->mark_running(caller)) return mark;
  mark = TRY(create_mark(file_system, file.inode, caller, &File::mark_running));
  lock.lock();
  file.execution_mark = mark;
  return mark;
}

std::shared_ptr<WriterMark> WriterMark::create(FileSystem& file_system, const File& file,
                                               uint32_t flags) {
  const Attributes& attributes = file.get_initial_attributes();
  if ((flags & O_ACCMODE) == O_RDONLY || (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) {
    return nullptr;
  }
  return std::make_shared<WriterMark>(file_system, attributes.inode);
}

Result<void> WriterMark::set_mark(const Caller& caller) {
  if (is_set_) return {};
  auto mark = TRY(create_mark(file_system_, inode_, caller, &File::mark_writing));
  if (!is_set_.exchange(true)) mark_ = std::move(mark);
  return {};
}

Result<void> mark_writing(WriterMark* mark, const Caller& caller, const PrepareWait& prepare_wait) {
  if (mark == nullptr) return {};
  return retry_while_running(prepare_wait, [&] { return mark->set_mark(caller); });
}

}  // namespace poolfs::fuse

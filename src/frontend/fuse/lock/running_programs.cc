#include "frontend/fuse/lock/running_programs.h"

#include <fcntl.h>

#include "common/file_mode.h"
#include "common/thread/abortable_wait.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// A call goes on without its mark after any other error, such as a lack of space.
bool is_fatal_mark_error(const Error& error) { return error.code == ETXTBSY || error.is_outage; }

// A handle with a lock fails after its host was fenced, so the program's own one takes none.
Result<std::shared_ptr<File>> create_mark(FileSystem& file_system, InodeNumber inode,
                                          const Caller& caller,
                                          Result<void> (*set_mark)(File&, const Caller&)) {
  Result<File> handle = file_system.open(caller, inode, O_PATH);
  const Result<void> result = handle.and_then([&](File& file) { return set_mark(file, caller); });
  if (result) return std::make_shared<File>(std::move(*handle));
  if (!is_fatal_mark_error(result.error())) return nullptr;
  return tl::make_unexpected(result.error());
}

std::shared_ptr<File> copy_execution_mark(FileNode& file) {
  const std::scoped_lock lock(file.execution_mutex);
  return file.execution_mark.lock();
}

}  // namespace

Result<std::shared_ptr<File>> mark_running(FileSystem& file_system, FileNode& file,
                                           const Caller& caller) {
  std::shared_ptr<File> mark = copy_execution_mark(file);
  if (mark && MountSupport::mark_running(*mark, caller)) return mark;
  mark = TRY(create_mark(file_system, file.inode, caller, &MountSupport::mark_running));
  const std::scoped_lock lock(file.execution_mutex);
  // restore_marks() finds only one mark, so concurrent starts must share it.
  if (auto shared_mark = file.execution_mark.lock()) return shared_mark;
  file.execution_mark = mark;
  return mark;
}

std::shared_ptr<WriterMark> WriterMark::create(FileSystem& file_system, const File& file,
                                               uint32_t flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) return nullptr;
  const Attributes& attributes = file.get_initial_attributes();
  return std::make_shared<WriterMark>(file_system, attributes.inode,
                                      has_execute_bit(attributes.mode));
}

Result<void> WriterMark::set_mark(const Caller& caller) {
  latest_event_ = Event::kChange;
  return activate_mark(caller);
}

Result<void> WriterMark::record_fault(const Caller& caller) {
  has_fault_ = true;
  replace_event_after_close(Event::kFaultAfterClose);
  return activate_mark(caller);
}

bool WriterMark::replace_event_after_close(Event event) {
  Event latest_event = latest_event_;
  while (latest_event != Event::kChange) {
    if (latest_event_.compare_exchange_weak(latest_event, event)) return true;
  }
  return false;
}

Result<void> WriterMark::activate_mark(const Caller& caller) {
  has_changed_content_ = true;
  if (!is_program_) return {};
  if (const auto mark = copy_mark()) {
    TRY(restore_mark(TRY(MountSupport::get_incarnation(file_system_, caller)), caller));
    if (!is_closed_.exchange(false)) return {};
    const auto lock = TRY(lock_unless_aborted(announcement_mutex_));
    // After an error, the mark still holds for as long as this host sends heartbeats.
    std::ignore = MountSupport::set_closing(*mark, caller, false);
    return {};
  }
  auto mark = TRY(create_mark(file_system_, inode_, caller, &MountSupport::mark_writing));
  // If the pool has no space for the mark, the next change tries again.
  const std::scoped_lock lock(mutex_);
  if (!mark_) mark_ = std::move(mark);
  return {};
}

Result<void> WriterMark::restore_mark(uint64_t incarnation, const Caller& caller) {
  const auto mark = copy_mark();
  if (!mark || !MountSupport::has_lost_mark(*mark, incarnation)) return {};
  Result<void> result = MountSupport::mark_writing(*mark, caller);
  if (result) return announce_close(caller);
  return is_fatal_mark_error(result.error()) ? result : Result<void>();
}

bool WriterMark::record_close() {
  latest_event_ = Event::kClose;
  // The saving of a store revokes an announcement in the pool, even without a further fault.
  return copy_mark() && (!is_closed_.exchange(true) || has_fault_);
}

Result<void> WriterMark::announce_close(const Caller& caller) {
  const auto lock = TRY(lock_unless_aborted(announcement_mutex_));
  return is_closed_ ? MountSupport::set_closing(*copy_mark(), caller, true) : Result<void>();
}

Result<void> WriterMark::record_publication(const Caller& caller) {
  if (!replace_event_after_close(Event::kPublication) || !copy_mark()) return {};
  // Even if it is true already, since another thread's announcement may not have committed yet.
  is_closed_ = true;
  return announce_close(caller);
}

Result<void> WriterMark::record_execute_bit(const Caller& caller) {
  is_program_ = true;
  // A chmod() just after the last close() must not revoke its announcement.
  if (copy_mark() || !has_changed_content_) return {};
  TRY(activate_mark(caller));
  // An earlier FLUSH or rename had no mark to announce. Unlike a rename, a chmod() saves no stores,
  // and a store into a cached page sends no request.
  const Event event = latest_event_;
  const bool is_complete = event == Event::kPublication || (event == Event::kClose && !has_fault_);
  return is_complete ? record_publication(caller) : Result<void>();
}

void register_writer(FileNode& file, uint32_t thread_id, const std::shared_ptr<WriterMark>& mark,
                     const Caller& caller) {
  if (!mark) return;
  file.add_writer_mark(thread_id, mark);
  // The handle's next change reports the error.
  if (file.was_made_executable) std::ignore = mark->record_execute_bit(caller);
}

void mark_open_writers(FileNode& file, const Caller& caller) {
  file.was_made_executable = true;
  for (const auto& mark : file.copy_writer_marks(std::nullopt)) {
    // The handle's next change reports the error.
    std::ignore = mark->record_execute_bit(caller);
  }
}

Result<void> restore_marks(FileSystem& file_system, FileNode& file, const Caller& caller) {
  const uint64_t incarnation = TRY(MountSupport::get_incarnation(file_system, caller));
  if (const auto mark = copy_execution_mark(file);
      mark && MountSupport::has_lost_mark(*mark, incarnation)) {
    TRY(MountSupport::mark_running(*mark, caller));
  }
  for (const auto& mark : file.copy_writer_marks(std::nullopt))
    TRY(mark->restore_mark(incarnation, caller));
  return {};
}

Result<void> mark_writing(WriterMark* mark, const Caller& caller, const PrepareWait& prepare_wait) {
  if (mark == nullptr) return {};
  return retry_while_running(prepare_wait, [&] { return mark->set_mark(caller); });
}

}  // namespace poolfs::fuse

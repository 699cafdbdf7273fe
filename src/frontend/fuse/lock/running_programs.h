// The kernel refuses to write a program that runs on its own host, and to run one that is being
// written. Marks in the pool extend that ETXTBSY to the other hosts.
#pragma once

#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/page_cache/file_node.h"
#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// Returns the mark that all of this host's executions of `file` share. It is null if the pool has
// no space for it, which must not keep the program from running.
Result<std::shared_ptr<File>> mark_running(FileSystem& file_system, FileNode& file,
                                           const Caller& caller);

// The mark of a handle that can write. It lasts from the time when the handle has changed the
// content and the file has an execute bit, so that a paused host blocks no program that it has left
// intact. Thread-safe.
class WriterMark {
 public:
  // Returns null if an open of `file` with `flags` needs none.
  static std::shared_ptr<WriterMark> create(FileSystem& file_system, const File& file,
                                            uint32_t flags);
  WriterMark(FileSystem& file_system, InodeNumber inode, bool is_program)
      : file_system_(file_system), inode_(inode), is_program_(is_program) {}

  bool is_program() const { return is_program_; }
  // Precedes each change. Fails with ETXTBSY if another host runs the program.
  Result<void> set_mark(const Caller& caller);
  // Likewise for a page fault, which needs no descriptor.
  Result<void> record_fault(const Caller& caller);
  // Precedes a chmod() that sets an execute bit.
  Result<void> record_execute_bit(const Caller& caller);
  // For a FLUSH, which may be the last close(), and a RELEASE. This host can fail in between. If
  // record_close() returns true, announce_close() must follow, which may run in the background.
  bool record_close();
  Result<void> announce_close(const Caller& caller);
  // For a rename or link that has saved the file's stores. No FLUSH follows munmap(), so this
  // announces a close() again if only faults have followed it. If the handle has no mark yet, a
  // later record_execute_bit() makes the announcement.
  Result<void> record_publication(const Caller& caller);
  // Sets the mark again if it is not from `incarnation`.
  Result<void> restore_mark(uint64_t incarnation, const Caller& caller);

 private:
  enum class Event : uint8_t { kChange, kClose, kFaultAfterClose, kPublication };

  // Returns false, and has no effect, unless a close() has followed the latest change.
  bool replace_event_after_close(Event event);
  Result<void> activate_mark(const Caller& caller);
  std::shared_ptr<File> copy_mark() const {
    const std::scoped_lock lock(mutex_);
    return mark_;
  }

  FileSystem& file_system_;
  const InodeNumber inode_;
  // Each call sets one of these two and then loads the other, so at least one call sees both.
  std::atomic<bool> is_program_;
  std::atomic<bool> has_changed_content_ = false;
  std::atomic<Event> latest_event_ = Event::kChange;  // Recorded even without a mark.
  std::atomic<bool> has_fault_ = false;
  // An announcement has been requested, and no change or fault has followed. Implies a mark.
  std::atomic<bool> is_closed_ = false;
  std::timed_mutex announcement_mutex_;
  mutable std::mutex mutex_;
  std::shared_ptr<File> mark_;  // Set at most once.
};

// Adds `mark`, which may be null, to those of `file`. `thread_id` has opened its handle.
void register_writer(FileNode& file, uint32_t thread_id, const std::shared_ptr<WriterMark>& mark,
                     const Caller& caller);
// Calls record_execute_bit() for this host's present and future writers of `file`.
void mark_open_writers(FileNode& file, const Caller& caller);

// Sets those marks of `file` again that a fence has ended. A later call repeats what fails.
Result<void> restore_marks(FileSystem& file_system, FileNode& file, const Caller& caller);

// Sets `mark`, which may be null, with the retries of retry_while_running().
Result<void> mark_writing(WriterMark* mark, const Caller& caller, const PrepareWait& prepare_wait);

// Another host removes its mark only just after an exit or close(), so this repeats `operation`
// for about 2 s while it fails with ETXTBSY.
template <typename Operation>
auto retry_while_running(const PrepareWait& prepare_wait, const Operation& operation) {
  constexpr std::chrono::milliseconds kMaxWait{1024};
  auto result = operation();
  for (std::chrono::milliseconds wait{1};
       !result && result.error().code == ETXTBSY && wait <= kMaxWait; wait *= 2) {
    if (!sleep_unless_stopped(wait, prepare_wait())) break;
    result = operation();
  }
  return result;
}

}  // namespace poolfs::fuse

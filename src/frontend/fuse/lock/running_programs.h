// The kernel refuses to write a program that runs on its own host, and to run one that is open
// for writing. Marks in the pool extend that ETXTBSY to the other hosts.
#pragma once

#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/page_cache/file_cache.h"

namespace poolfs::fuse {

// Returns the mark that all of this host's executions of `file` share. It is null if the pool has
// no space for it, which must not keep the program from running.
Result<std::shared_ptr<File>> mark_running(FileSystem& file_system, FileNode& file,
                                           const Caller& caller);
// The same for one open with `flags`. Null unless that can write, and `file` has an execute bit.
Result<std::shared_ptr<File>> mark_writing(FileSystem& file_system, const File& file,
                                           uint32_t flags, const Caller& caller);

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

#pragma once

#include <unistd.h>

#include <utility>

#include "poolfs/file_system.h"

namespace poolfs::test {

enum class CallKind { kRead, kWrite };

// Runs `action` while `call_count` calls each occupy a worker of `file_system`. Each starts the
// next from within its permission check, which fails afterwards. So `directory` must belong to
// root, and have the mode 0770.
inline void run_with_busy_workers(FileSystem& file_system, InodeNumber directory, CallKind kind,
                                  size_t call_count, const std::function<void()>& action,
                                  const std::stop_token& stop_token = {}) {
  if (call_count == 0) return action();
  bool has_started_next = false;
  const auto start_next = [&](uint32_t) {
    if (!std::exchange(has_started_next, true)) {
      run_with_busy_workers(file_system, directory, kind, call_count - 1, action, stop_token);
    }
    return false;
  };
  const Caller caller{
      .uid = 4321, .gid = 4321, .has_supplementary_group = start_next, .stop_token = stop_token};
  if (kind == CallKind::kRead) {
    std::ignore = file_system.check_access(caller, directory, R_OK);
  } else {
    std::ignore = file_system.make_directory(caller, directory, "denied", 0);
  }
}

}  // namespace poolfs::test

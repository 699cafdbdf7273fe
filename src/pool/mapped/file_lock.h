// Open-file-description locks on a pool. They are visible only on one machine.
#pragma once

#include <fcntl.h>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

enum class LockByte : off_t {
  kMapping = 0,          // Shared by every MappedPool.
  kServer = 1,           // Held exclusively by the memory server.
  kDirtyFlag = 2,        // Shared by every DirtyFlag.
  kVersion12Server = 3,  // Version 1.2 uses this as kCurrentServer.
  kCurrentServer = 4,    // Shared by a server of version 1.3 or later, before it locks kServer.
};

inline struct flock make_file_lock(int16_t type, LockByte byte) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(byte),
          .l_len = 1,
          .l_pid = 0};
}

// Returns false if another open file description holds a conflicting lock.
inline Result<bool> try_set_file_lock(const FileDescriptor& file, int16_t type, LockByte byte) {
  struct flock lock = make_file_lock(type, byte);
  if (fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return true;
  if (errno == EAGAIN) return false;
  return make_system_error("cannot lock the pool");
}

inline Result<bool> is_locked_elsewhere(const FileDescriptor& file, LockByte byte) {
  struct flock lock = make_file_lock(F_WRLCK, byte);
  if (fcntl(file.get(), F_OFD_GETLK, &lock) != 0) return make_system_error("cannot test a lock");
  return lock.l_type != F_UNLCK;
}

}  // namespace poolfs

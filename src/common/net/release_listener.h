#pragma once

#include <fcntl.h>

#include "common/os/file_descriptor.h"

namespace poolfs {

// Drops this process's reference to the socket `listener`, which would keep its address in use. The
// result keeps the descriptor's number allocated, since another thread may still poll it.
inline FileDescriptor release_listener(int listener) {
  const FileDescriptor placeholder(open("/dev/null", O_RDONLY | O_CLOEXEC));
  dup3(placeholder.get(), listener, O_CLOEXEC);
  return FileDescriptor(listener);
}

}  // namespace poolfs

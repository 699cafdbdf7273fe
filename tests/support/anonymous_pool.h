#pragma once

#include <sys/mman.h>

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// Zero-filled, allocated on first touch, and shared with forked children.
inline Result<std::shared_ptr<MappedPool>> create_anonymous_pool(
    uint64_t size, const MappedPoolOptions& options = {}) {
  const FileDescriptor file(memfd_create("poolfs", MFD_CLOEXEC));
  if (!file.is_valid() || ftruncate(file.get(), static_cast<off_t>(size)) != 0) {
    return make_system_error("cannot create an anonymous pool");
  }
  return MappedPool::open_path(fmt::format("/proc/self/fd/{}", file.get()), options);
}

}  // namespace poolfs

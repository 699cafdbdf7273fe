#pragma once

#include <sys/resource.h>

#include "common/result.h"

namespace poolfs {

// Raises the soft limit of open descriptors, usually 1,024, to the hard limit.
inline Result<void> raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) return make_system_error("cannot raise RLIMIT_NOFILE");
  return {};
}

}  // namespace poolfs

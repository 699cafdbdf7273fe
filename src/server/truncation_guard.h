// Keeps a server running when its file is truncated, which is the first step of `cp OLD POOL`.
#pragma once

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// While it exists, a SIGBUS inside the mapping of `pool` is logged, and replaces the whole mapping
// by private zero pages. The dirty flag and the batch history then show an overwritten pool, and
// every batch checks one of them after its last access.
class TruncationGuard {
 public:
  explicit TruncationGuard(const MappedPool& pool);
  TruncationGuard(const TruncationGuard&) = delete;
  TruncationGuard& operator=(const TruncationGuard&) = delete;
  ~TruncationGuard();

  struct Registration;

 private:
  const std::string message_;
  Registration* registration_ = nullptr;
};

}  // namespace poolfs

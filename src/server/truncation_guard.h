// Keeps a server running when its file is truncated, which is the first step of `cp OLD POOL`.
#pragma once

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// While it exists, a SIGBUS inside `mapping` is logged, and replaces the whole mapping by private
// zero pages. The dirty flag and the batch history of a pool then show that it was overwritten, and
// every batch checks one of them after its last access.
class TruncationGuard {
 public:
  TruncationGuard(std::span<const std::byte> mapping, std::string_view file_name);
  TruncationGuard(const TruncationGuard&) = delete;
  TruncationGuard& operator=(const TruncationGuard&) = delete;
  ~TruncationGuard();

  struct Registration;

 private:
  const std::string message_;
  Registration* registration_ = nullptr;
};

}  // namespace poolfs

// Creating a distributed directory takes requests to every partition. If many hosts create the same
// one at once, one of them *claims* its name, and the others wait until that claim ends.
//
// Invariants:
// 1. No safety property depends on a claim. It is in no read set.
// 2. P3: a waiter takes over the claim of a dead or paused host after about a quarter of a second.
#pragma once

#include "fs/directory/names.h"

namespace poolfs {

// Belongs to one operation, and outlives its attempts.
class CreationClaim {
 public:
  // For an attempt that has found `name` absent. Fails with a conflict if that may have changed.
  // Returns without the claim if other hosts keep getting it.
  Result<void> acquire_name(Context& context, const Name& name);
  // Ignores errors, since the claim then ends by its timeout.
  void release_name(Volume& volume, const std::stop_token& stop_token);

 private:
  PoolOffset address_{};
  std::optional<Word> word_;  // Set while this operation has the claim.
  int wait_count_ = 0;
};

}  // namespace poolfs

// A kernel caches a pinned directory's name without a timeout, and no host can invalidate the cache
// of another. Invariants, none of which depends on a clock:
// 1. An unpin loads the pin word, then checks that no other host is joined, and commits with that
//    word in its write set.
// 2. A host that caches names gives that word a new transaction ID after it has claimed its record.
//    So a concurrent unpin either commits before the host's first lookup, or conflicts and then
//    sees the record.
// 3. Each unpin increments the word. A fenced host that has missed an increment never rejoins,
//    since its kernel may still have the name.
#pragma once

#include "host/host.h"

namespace poolfs {

// The value of the pin word with which this process's cached names are valid. Thread-safe.
class UnpinCounter {
 public:
  // Invariants 2 and 3, for each new incarnation before its first transaction.
  Result<void> register_host(Host& host);
  void count_own_unpin() { ++expected_value_; }

 private:
  std::atomic<bool> is_registered_ = false;
  std::atomic<uint64_t> expected_value_ = 0;
};

}  // namespace poolfs

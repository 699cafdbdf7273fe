// The latest snapshot of each directory that this host has listed recently. The next listing shares
// it if the directory is unchanged, and otherwise starts from it. Thread-safe.
#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "poolfs/directory_snapshot.h"

namespace poolfs {

class SnapshotCache {
 public:
  std::shared_ptr<const SnapshotState> find_snapshot(InodeNumber directory);
  // Caches `snapshot`, unless the cached snapshot of `directory` has the same or a later version.
  void store_snapshot(InodeNumber directory, std::shared_ptr<const SnapshotState> snapshot);
  // Called once a second. Drops the snapshots that nobody has held for several calls.
  void drop_idle_snapshots();

  // Lets one thread at a time build a snapshot of `directory`. Returns null while an earlier result
  // for that directory exists.
  std::shared_ptr<void> try_begin_update(InodeNumber directory);

 private:
  struct Element {
    std::shared_ptr<const SnapshotState> snapshot;
    int idle_seconds = 0;

    bool is_held() const { return snapshot.use_count() > 1; }
  };

  void drop_excess_snapshots();

  std::mutex mutex_;
  std::unordered_map<InodeNumber, Element> elements_;
  std::unordered_set<InodeNumber> updating_directories_;
  size_t added_weight_ = 0;  // Since drop_excess_snapshots().
};

}  // namespace poolfs

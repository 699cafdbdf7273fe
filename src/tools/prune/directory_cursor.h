// Opens the directories of a ScannedTree relative to their ancestors. The kernel sends a request
// for each component of a path, so opening each from the root would be quadratic in the depth.
#pragma once

#include <map>
#include <mutex>

#include "common/thread/parallel_tasks.h"
#include "tools/prune/scanned_tree.h"

namespace poolfs::prune {

// Used by one thread at a time. It holds O(log(depth)) handles.
class DirectoryCursor {
 public:
  explicit DirectoryCursor(const DirectoryHandle& root) : root_(root) {}

  // Returns a handle that is valid until the next call. Its cost grows with the distance from
  // the previous directory, so callers go in depth-first order. Fails with ENOENT if `directory` is
  // gone, or if a name on the way to it is now a symbolic link or a mount point.
  Result<DirectoryHandle*> open_directory(const CacheDirectory& directory);

 private:
  struct OpenDirectory {
    const CacheDirectory* directory = nullptr;
    std::unique_ptr<DirectoryHandle> handle{};
  };

  Result<std::unique_ptr<DirectoryHandle>> open_from_last_ancestor(const CacheDirectory& directory,
                                                                   int flags) const;
  void push_ancestor(OpenDirectory ancestor);

  const DirectoryHandle& root_;
  OpenDirectory current_;
  // O_PATH handles, which cost no request, of some directories on one path below the root.
  std::vector<OpenDirectory> ancestors_;
};

// Like run_parallel_tasks(), but calls `run_task(index, cursor)` with the cursor of its thread.
template <typename Task>
Result<void> run_tasks_with_cursors(const DirectoryHandle& root, size_t task_count,
                                    size_t thread_count, const Task& run_task) {
  std::mutex mutex;
  std::map<std::thread::id, DirectoryCursor> cursors;
  return run_parallel_tasks(task_count, thread_count, [&](size_t index) {
    std::unique_lock lock(mutex);
    DirectoryCursor& cursor = cursors.try_emplace(std::this_thread::get_id(), root).first->second;
    lock.unlock();
    return run_task(index, cursor);
  });
}

}  // namespace poolfs::prune

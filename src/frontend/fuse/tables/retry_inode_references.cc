#include "frontend/fuse/tables/retry_inode_references.h"

#include <optional>

namespace poolfs::fuse {

void RetryInodeReferences::begin_retry(uint32_t thread_id) {
  const std::scoped_lock lock(mutex_);
  retries_[thread_id].remaining_tick_count = kLifetimeTickCount;
  retry_count_ = retries_.size();
}

bool RetryInodeReferences::is_retrying(uint32_t thread_id) {
  if (retry_count_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  return retries_.contains(thread_id);
}

void RetryInodeReferences::hold_file(uint32_t thread_id, File file) {
  std::optional<File> displaced;
  const std::scoped_lock lock(mutex_);
  const auto position = retries_.find(thread_id);
  if (position == retries_.end()) return;
  std::deque<File>& files = position->second.files;
  files.push_back(std::move(file));
  if (files.size() > kMaxHeldFileCount) {
    displaced = std::move(files.front());
    files.pop_front();
  }
}

void RetryInodeReferences::advance_tick(const std::function<bool(uint32_t)>& has_stalled_request) {
  std::map<uint32_t, Retry> ended;
  const std::scoped_lock lock(mutex_);
  for (auto position = retries_.begin(); position != retries_.end();) {
    const auto current = position++;
    if (has_stalled_request(current->first)) continue;
    if (--current->second.remaining_tick_count == 0) ended.insert(retries_.extract(current));
  }
  retry_count_ = retries_.size();
}

}  // namespace poolfs::fuse

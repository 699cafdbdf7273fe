#include "frontend/fuse/lock/confirmed_locks.h"

#include <algorithm>

namespace poolfs::fuse {
namespace {

// Removes the range of `removed` from the elements of `locks` that have its owner and kind. Returns
// false if none overlaps it.
bool subtract_range(std::vector<FileLock>& locks, const FileLock& removed) {
  bool has_overlap = false;
  std::vector<FileLock> result;
  for (const FileLock& lock : locks) {
    if (lock.owner != removed.owner || lock.is_flock != removed.is_flock ||
        lock.last_byte < removed.first_byte || removed.last_byte < lock.first_byte) {
      result.push_back(lock);
      continue;
    }
    has_overlap = true;
    if (lock.first_byte < removed.first_byte) {
      result.emplace_back(lock).last_byte = removed.first_byte - 1;
    }
    if (lock.last_byte > removed.last_byte) {
      result.emplace_back(lock).first_byte = removed.last_byte + 1;
    }
  }
  locks = std::move(result);
  return has_overlap;
}

}  // namespace

bool ConfirmedLocks::record_request(InodeNumber inode, uint64_t handle_id,
                                    const FileLock& request) {
  const std::scoped_lock lock(mutex_);
  bool has_overlap = false;
  if (const auto position = locks_.find(inode); position != locks_.end()) {
    for (auto& [id, locks] : position->second) has_overlap |= subtract_range(locks, request);
  }
  if (request.type != LockType::kUnlock) locks_[inode][handle_id].push_back(request);
  return has_overlap;
}

bool ConfirmedLocks::remove_handle(InodeNumber inode, uint64_t handle_id) {
  const std::scoped_lock lock(mutex_);
  auto& handles = locks_[inode];
  const auto element = handles.extract(handle_id);
  if (handles.empty()) locks_.erase(inode);
  return !element.empty() && !element.mapped().empty();
}

std::vector<FileLock> ConfirmedLocks::make_rollback(InodeNumber inode, FileLock request) {
  request.type = LockType::kUnlock;
  std::vector<FileLock> unlocks{request};
  const std::scoped_lock lock(mutex_);
  for (const auto& [handle_id, locks] : locks_[inode]) {
    for (const FileLock& confirmed : locks) subtract_range(unlocks, confirmed);
  }
  return unlocks;
}

void ConfirmedLocks::visit_owner_handles(InodeNumber inode, uint64_t owner,
                                         const std::function<void(uint64_t handle_id)>& visit) {
  const auto is_of_owner = [&](const FileLock& held) {
    return held.owner == owner && !held.is_flock;
  };
  const std::scoped_lock lock(mutex_);
  const auto position = locks_.find(inode);
  if (position == locks_.end()) return;
  for (const auto& [id, locks] : position->second) {
    if (std::ranges::any_of(locks, is_of_owner)) visit(id);
  }
}

}  // namespace poolfs::fuse

#include "frontend/fuse/lock/directory_locks.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

namespace poolfs::fuse {
namespace {

constexpr std::chrono::milliseconds kWaitingPollInterval{10};
// A host keeps a lock that it has taken, and stays away from one that it has yielded, this long.
constexpr std::chrono::milliseconds kHoldTime{100};

}  // namespace

DirectoryLocks::DirectoryLocks(FileSystem& file_system, LoopbackClient& client,
                               DentryRevalidator& paths)
    : file_system_(file_system),
      client_(client),
      paths_(paths),
      polling_thread_([this](const std::stop_token& token) { run_polling(token); }) {}

Result<void> DirectoryLocks::add_handle(uint64_t node_id, InodeNumber inode, const Caller& caller,
                                        const PrepareWait& prepare_wait) {
  std::unique_lock table_lock(mutex_);
  std::shared_ptr<Directory>& element = directories_[node_id];
  if (!element) element.reset(new Directory{node_id});
  const std::shared_ptr<Directory> directory = element;
  ++directory->handle_count;
  table_lock.unlock();

  Result<void> result = lock_mutex(directory->mutex, prepare_wait).and_then([&](auto) {
    if (directory->file) return Result<void>();
    return start_locking(*directory, inode, {.stop_token = caller.stop_token}, prepare_wait);
  });
  if (!result) remove_handle(node_id, prepare_wait);
  return result;
}

Result<void> DirectoryLocks::start_locking(Directory& directory, InodeNumber inode,
                                           const Caller& caller, const PrepareWait& prepare_wait) {
  directory.file = TRY(file_system_.open(caller, inode, O_PATH));
  const FileLock pool_lock = directory.make_lock(LockType::kExclusive);
  const auto is_held = LockQueue::try_lock_in_order(*directory.file, pool_lock, caller.stop_token);
  if (!is_held && is_held.error().is_outage) {
    directory.file.reset();
    return tl::make_unexpected(is_held.error());
  }
  if (is_held.value_or(false)) {
    directory.record_pool_lock(true);
    return {};
  }
  // Listing a directory must not depend on a lock that few programs use.
  if (const auto result = take_proxy_lock(directory, {.stop_token = prepare_wait()});
      !result && result.error().code != ENOENT && result.error().code != ESTALE) {
    spdlog::warn("flock() on a directory does not exclude other hosts: {}",
                 describe_error(result.error()));
  }
  const std::scoped_lock lock(mutex_);
  has_new_proxy_lock_ = true;
  proxy_lock_added_.notify_one();
  return {};
}

void DirectoryLocks::remove_handle(uint64_t node_id, const PrepareWait& prepare_wait) {
  std::unique_lock table_lock(mutex_);
  const auto position = directories_.find(node_id);
  if (--position->second->handle_count > 0) return;
  const std::shared_ptr<Directory> directory = position->second;
  table_lock.unlock();

  // After an abort, the polling thread releases the directory.
  if (const auto lock = lock_mutex(directory->mutex, prepare_wait)) {
    release_if_unused(*directory, prepare_wait);
  }
}

void DirectoryLocks::release_if_unused(Directory& directory, const PrepareWait& prepare_wait) {
  // The entry stays until its locks are gone, so that a new handle does not conflict with them.
  const auto is_unused = [&] {
    const std::scoped_lock count_lock(mutex_);
    return directory.handle_count == 0;
  };
  if (!is_unused()) return;
  if (std::exchange(directory.has_descriptor, false)) {
    std::ignore = client_.close_directory(directory.get_key(), prepare_wait());
  }
  if (directory.queue) directory.queue->leave_queue({});
  directory.queue.reset();
  directory.file.reset();
  directory.has_pool_lock = false;
  const std::scoped_lock table_lock(mutex_);
  if (const auto current = directories_.find(directory.node_id);
      directory.handle_count == 0 && current != directories_.end() &&
      current->second.get() == &directory) {
    directories_.erase(current);
  }
}

Result<void> DirectoryLocks::take_proxy_lock(Directory& directory, const Caller& caller) {
  Result<void> result = client_.lock_directory(directory.get_key(), LOCK_EX, caller.stop_token);
  if (result || result.error().code != EBADF) return result;
  const DirectoryPath path = TRY(paths_.find_path(caller, directory.node_id));
  directory.has_descriptor = true;
  TRY(client_.open_directory(directory.get_key(), path, caller.stop_token));
  return client_.lock_directory(directory.get_key(), LOCK_EX, caller.stop_token);
}

void DirectoryLocks::Directory::record_pool_lock(bool is_held) {
  has_pool_lock = is_held;
  next_change_time = Clock::now() + kHoldTime;
}

Result<void> DirectoryLocks::yield_lock(Directory& directory, const Caller& caller) {
  if (!TRY(LockQueue::has_queued_waiter(*directory.file, caller.stop_token))) return {};
  TRY(take_proxy_lock(directory, caller));
  // After an outage the release takes effect later, and the proxy lock makes either outcome safe.
  directory.record_pool_lock(false);
  return directory.file->set_lock(caller, directory.make_lock(LockType::kUnlock), false);
}

Result<void> DirectoryLocks::take_lock(Directory& directory, const Caller& caller) {
  if (directory.queue) {
    LockQueue::poll_queues(std::array{&*directory.queue}, caller.stop_token);
  } else {
    directory.queue.emplace(*directory.file)
        .add_waiter(0, *directory.file, directory.make_lock(LockType::kExclusive));
  }
  if (!directory.queue->needs_advance()) return {};
  LockQueue::FinishedWaiters finished = directory.queue->advance_waiters(caller.stop_token);
  if (finished.empty()) return {};
  directory.queue.reset();
  TRY(std::move(finished.front().second));
  directory.record_pool_lock(true);
  return client_.lock_directory(directory.get_key(), LOCK_UN, caller.stop_token);
}

void DirectoryLocks::run_polling(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-flock");
  const Caller caller{.stop_token = stop_token};
  for (bool is_waiting = false; !stop_token.stop_requested();) {
    std::unique_lock table_lock(mutex_);
    proxy_lock_added_.wait_for(table_lock, stop_token,
                               is_waiting ? kWaitingPollInterval : kHoldTime,
                               [this] { return std::exchange(has_new_proxy_lock_, false); });
    const std::vector<std::pair<uint64_t, std::shared_ptr<Directory>>> directories(
        directories_.begin(), directories_.end());
    table_lock.unlock();
    is_waiting = false;
    for (const auto& [node_id, directory] : directories) {
      const std::scoped_lock lock(directory->mutex);
      release_if_unused(*directory, [&] { return stop_token; });
      if (!directory->file || Clock::now() < directory->next_change_time) continue;
      // A failure changes nothing, and the next poll tries again.
      std::ignore =
          directory->has_pool_lock ? yield_lock(*directory, caller) : take_lock(*directory, caller);
      is_waiting = is_waiting || !directory->has_pool_lock;
    }
  }
}

}  // namespace poolfs::fuse

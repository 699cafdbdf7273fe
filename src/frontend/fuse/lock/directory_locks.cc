#include "frontend/fuse/lock/directory_locks.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

using enum ProxyLock::Reason;

constexpr std::chrono::milliseconds kWaitingPollInterval{10};
// A host keeps a lock that it has taken, and stays away from one that it has yielded, this long.
constexpr std::chrono::milliseconds kHoldTime{100};
constexpr int kMaxOpenAttemptCount = 64;
// Limits an open's wait for the pool lock, which a program or a paused host can keep for long.
constexpr std::chrono::seconds kPoolLockTimeout{2};

bool is_transient(const Error& error) {
  return error.is_outage || error.code == EINTR || error.code == ETIMEDOUT || error.code == ESTALE;
}

Result<void> refuse_open(InodeNumber inode, const Error& error) {
  spdlog::warn(
      "the open of directory {} fails, since its flock() would not exclude other hosts: {}",
      to_integer(inode), describe_error(error));
  return make_error(ENOLCK);
}

DirectoryPath make_path(std::span<const DentryMirror::Link> chain) {
  DirectoryPath path;
  for (const DentryMirror::Link& link : chain) {
    if (link.node_id != FUSE_ROOT_ID) path.insert(path.begin(), link.name);
  }
  return path;
}

// Sets `flag` until the result is destroyed.
auto set_scoped_flag(std::atomic<bool>& flag) {
  flag = true;
  const auto clear_flag = [](std::atomic<bool>* pointer) { *pointer = false; };
  return std::unique_ptr<std::atomic<bool>, decltype(clear_flag)>(&flag);
}

}  // namespace

DirectoryLocks::DirectoryLocks(FileSystem& file_system, LoopbackClient& client,
                               DentryMirror& mirror, DentryRevalidator& paths,
                               FileCache& file_cache)
    : file_system_(file_system),
      client_(client),
      mirror_(mirror),
      paths_(paths),
      file_cache_(file_cache),
      polling_thread_([this](const std::stop_token& token) { run_polling(token); }) {
  // After a failure, the next close tries again.
  std::ignore = descriptor_closer_.reserve_threads(1);
  if (file_system_.is_remote()) {
    outage_thread_ =
        std::jthread([this](const std::stop_token& token) { run_outage_locking(token); });
  }
}

Result<void> DirectoryLocks::add_handle(uint64_t node_id, InodeNumber inode, uint32_t thread_id,
                                        const Caller& caller, const PrepareWait& prepare_wait) {
  std::unique_lock table_lock(mutex_);
  std::shared_ptr<Directory>& element = directories_[node_id];
  if (!element) element.reset(new Directory{node_id});
  const std::shared_ptr<Directory> directory = element;
  ++directory->handle_count;
  table_lock.unlock();

  const auto attempt_open = [&] {
    return lock_mutex(directory->mutex, prepare_wait).and_then([&](auto) {
      directory->opener_thread_id = thread_id;
      return prepare_for_open(*directory, inode, {.stop_token = caller.stop_token}, prepare_wait);
    });
  };
  Result<void> result = attempt_open();
  // With EPERM the path leads to another node by now. This one needs no proxy lock once the polling
  // thread has its pool lock. ESTALE comes last, since the kernel repeats a call only once.
  const Clock::time_point deadline = Clock::now() + kPoolLockTimeout;
  while (!result && result.error().code == EPERM) {
    const bool should_retry =
        Clock::now() < deadline && sleep_unless_stopped(kWaitingPollInterval, prepare_wait());
    result = should_retry ? attempt_open() : make_error(ESTALE);
  }
  if (!result) remove_handle(node_id, prepare_wait);
  return result;
}

Result<void> DirectoryLocks::prepare_for_open(Directory& directory, InodeNumber inode,
                                              const Caller& caller,
                                              const PrepareWait& prepare_wait) {
  if (!directory.has_proxy_lock) directory.is_releasing = false;
  if (!directory.file) directory.file = TRY(file_system_.open(caller, inode, O_PATH));
  if (directory.has_proxy_lock) return {};
  TRY(reopen_if_broken(directory, caller));
  if (opens_every_directory(file_system_) && !directory.proxy_lock.has_descriptor())
    TRY(open_before_reply(directory, {.stop_token = prepare_wait()}));
  if (!directory.has_pool_lock && !directory.queue) {
    const Clock::time_point lease_start = get_lease_start();
    const auto is_held = LockQueue::try_lock_in_order(
        *directory.file, directory.make_lock(LockType::kExclusive), caller.stop_token);
    if (!is_held && is_held.error().is_outage) return tl::make_unexpected(is_held.error());
    if (is_held.value_or(false)) {
      directory.record_pool_lock(true);
      directory.is_lockable = synchronize_pages(directory, prepare_wait).has_value();
      if (is_older_than_half_lease(lease_start)) {
        directory.is_lease_unconfirmed = true;
        directory.is_lockable = false;
      }
    }
  }
  if (directory.is_lockable) return {};
  Result<void> result = take_proxy_lock(directory, {.stop_token = prepare_wait()});
  wake_polling_thread();
  if (result || is_transient(result.error())) return result;
  // With ENOENT the directory has been removed. With EWOULDBLOCK a program has locked it.
  if (directory.has_pool_lock || result.error().code == ENOENT ||
      result.error().code == EWOULDBLOCK) {
    return {};
  }
  if (result.error().code == EPERM) return result;
  return refuse_open(inode, result.error());
}

DirectoryLocks::Clock::time_point DirectoryLocks::get_lease_start() const {
  if (may_be_expiring_) return Clock::time_point::min();
  return Clock::now() - MountSupport::get_heartbeat_age(file_system_);
}

bool DirectoryLocks::is_older_than_half_lease(Clock::time_point time) const {
  return time <= Clock::now() - MountSupport::get_lease(file_system_) / 2;
}

void DirectoryLocks::wake_polling_thread() {
  const std::scoped_lock lock(mutex_);
  is_poll_requested_ = true;
  poll_requested_.notify_one();
}

void DirectoryLocks::remove_handle(uint64_t node_id, const PrepareWait& prepare_wait) {
  std::unique_lock table_lock(mutex_);
  const auto position = directories_.find(node_id);
  if (--position->second->handle_count > 0) return;
  const std::shared_ptr<Directory> directory = position->second;
  table_lock.unlock();

  // A RELEASEDIR must not wait for a write-back, since it occupies one of the slots that WRITEs
  // need. Nor may it wait for the LoopbackClient, whose request can be queued behind its io_uring
  // entry. The polling thread releases such a directory.
  std::unique_lock lock(directory->mutex, std::try_to_lock);
  while (!lock && !directory->is_waiting_for_kernel && !is_stopped_or_aborted(prepare_wait())) {
    // ThreadSanitizer of GCC 12 does not intercept a timed lock on the steady clock.
    std::ignore =
        lock.try_lock_until(std::chrono::system_clock::now() + std::chrono::milliseconds(1));
  }
  if (!lock || (directory->has_pool_lock && file_cache_.has_mappings()))
    return wake_polling_thread();
  release_if_unused(*directory);
}

bool DirectoryLocks::is_unused(const Directory& directory) {
  const std::scoped_lock lock(mutex_);
  return directory.handle_count == 0;
}

// The entry stays until its locks are gone, so that a new handle does not conflict with them.
void DirectoryLocks::release_if_unused(Directory& directory) {
  if (!is_unused(directory)) return;
  if (FileDescriptor descriptor = directory.proxy_lock.take_descriptor(); descriptor.is_valid()) {
    descriptor_closer_.post_task(
        [owner = std::make_shared<FileDescriptor>(std::move(descriptor))] { owner->reset(); });
  }
  directory.has_proxy_lock = false;
  directory.close_file();
  const std::scoped_lock table_lock(mutex_);
  if (const auto current = directories_.find(directory.node_id);
      directory.handle_count == 0 && current != directories_.end() &&
      current->second.get() == &directory) {
    directories_.erase(current);
  }
}

void DirectoryLocks::Directory::close_file() {
  if (queue) queue->leave_queue({});
  queue.reset();
  file.reset();
  has_pool_lock = is_lockable = is_releasing = false;
}

void DirectoryLocks::Directory::release_proxy_lock() {
  has_proxy_lock = false;
  proxy_lock.unlock(kNoPoolLock);
}

void DirectoryLocks::Directory::record_pool_lock(bool is_held) {
  has_pool_lock = is_held;
  next_change_time = Clock::now() + kHoldTime;
}

// A handle can set no lock once one was broken, or its host was fenced.
Result<void> DirectoryLocks::reopen_if_broken(Directory& directory, const Caller& caller) {
  if (TRY(MountSupport::has_intact_locks(*directory.file, caller))) return {};
  File file =
      TRY(file_system_.open(caller, directory.file->get_initial_attributes().inode, O_PATH));
  directory.close_file();
  directory.file = std::move(file);
  return {};
}

Result<void> DirectoryLocks::open_at_path(Directory& directory, const DirectoryPath& path,
                                          const Caller& caller) {
  const auto waiting_scope = set_scoped_flag(directory.is_waiting_for_kernel);
  const Attributes& attributes = directory.file->get_initial_attributes();
  const DirectoryOpener::Target target{directory.node_id, attributes.serial_number,
                                       attributes.is_pinned, directory.opener_thread_id};
  DeadlockTimer timer = client_.start_timer(caller.stop_token);
  directory.proxy_lock.set_descriptor(
      TRY(client_.get_directory_opener().open_directory(target, path, timer)));
  return {};
}

// Fails with ENOENT only if no path leads to the directory.
Result<void> DirectoryLocks::open_proxy_descriptor(Directory& directory, const Caller& caller) {
  const auto open_path = [&](const DirectoryPath& path) {
    return open_at_path(directory, path, caller);
  };
  if (DirectoryOpener::can_open_any_node()) return open_path({});
  for (int attempt_count = 0; attempt_count < kMaxOpenAttemptCount; ++attempt_count) {
    const uint64_t version = TRY(MountSupport::get_directory_rename_version(file_system_, caller));
    const Result<DirectoryPath> path = paths_.find_path(caller, directory.node_id);
    // A removed directory can still be a working directory, or open.
    if (!path && path.error().code == ENOENT && open_path({})) return {};
    Result<void> result = path.and_then(open_path);
    if (result || result.error().is_outage || result.error().code == ETIMEDOUT) return result;
    // With ENOTDIR, a file has replaced a directory of the path since find_path().
    if (result.error().code != ESTALE && result.error().code != ENOTDIR &&
        TRY(MountSupport::get_directory_rename_version(file_system_, caller)) == version) {
      return result;
    }
  }
  return make_error(ESTALE, "a directory was moved during {} attempts to open it",
                    kMaxOpenAttemptCount);
}

Result<void> DirectoryLocks::open_removed_directory(Directory& directory, const Caller& caller) {
  const std::vector<DentryMirror::Link> chain = mirror_.copy_chain(directory.node_id);
  if (chain.empty()) return make_error(ENOENT);
  const auto waiting_scope = set_scoped_flag(directory.is_waiting_for_kernel);
  DeadlockTimer timer = client_.start_timer(caller.stop_token);
  directory.expected_lookup_parent_id = chain.front().parent_id;
  Result<FileDescriptor> descriptor = client_.get_directory_opener().open_removed_directory(
      directory.node_id, make_path(std::span(chain).subspan(1)), timer);
  directory.expected_lookup_parent_id = 0;
  directory.proxy_lock.set_descriptor(TRY(std::move(descriptor)));
  return {};
}

bool DirectoryLocks::take_expected_lookup(uint64_t node_id, uint64_t parent_id) {
  const std::scoped_lock lock(mutex_);
  const auto position = directories_.find(node_id);
  return position != directories_.end() &&
         position->second->expected_lookup_parent_id.exchange(0) == parent_id;
}

// The OPENDIR has just verified the names in the mirror, which saves the accesses of find_path().
Result<void> DirectoryLocks::open_before_reply(Directory& directory, const Caller& caller) {
  const DirectoryPath path = make_path(mirror_.copy_chain(directory.node_id));
  Result<void> result = open_at_path(directory, path, caller);
  if (!result && !is_wait_error(result.error())) result = open_proxy_descriptor(directory, caller);
  // A mapped pool has no outage, so its lock is sufficient.
  if (result || !file_system_.is_remote()) return {};
  if (is_transient(result.error())) return result;
  if (result.error().code == ENOENT && open_removed_directory(directory, caller)) return {};
  // The parent has lost its path too, or the path leads to another node. The kernel repeats the
  // call.
  if (result.error().code == ENOENT || result.error().code == EPERM) return make_error(ESTALE);
  return refuse_open(directory.file->get_initial_attributes().inode, result.error());
}

Result<void> DirectoryLocks::take_proxy_lock(Directory& directory, const Caller& caller) {
  if (directory.has_proxy_lock) return {};
  if (!directory.proxy_lock.has_descriptor()) TRY(open_proxy_descriptor(directory, caller));
  TRY(directory.proxy_lock.try_lock(kNoPoolLock));
  directory.has_proxy_lock = true;
  directory.is_lockable = false;
  return {};
}

Result<void> DirectoryLocks::synchronize_pages(Directory& directory,
                                               const PrepareWait& prepare_wait) {
  const auto waiting_scope = set_scoped_flag(directory.is_waiting_for_kernel);
  return file_cache_.synchronize_all_pages(prepare_wait);
}

Result<void> DirectoryLocks::poll_pool_lock(Directory& directory, const Caller& caller) {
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
  directory.has_pool_lock = true;
  return {};
}

Result<void> DirectoryLocks::poll_directory(Directory& directory, const Caller& caller) {
  const PrepareWait prepare_wait = [&] { return caller.stop_token; };
  directory.is_releasing = directory.has_pool_lock && is_unused(directory);
  if (!directory.has_pool_lock) release_if_unused(directory);
  if (directory.is_releasing || !directory.file || Clock::now() < directory.next_change_time)
    return {};
  const Clock::time_point start_time = Clock::now();
  if (!directory.queue) {
    const Result<void> result = reopen_if_broken(directory, caller);
    // The directory was freed while this host was fenced, so no other host has it open.
    if (!result && result.error().code == ESTALE) {
      directory.confirmation_time = start_time;
      directory.release_proxy_lock();
      directory.proxy_lock.unlock(kOutage);
    }
    TRY(result);
    directory.confirmation_time = start_time;
  }
  if (!directory.has_pool_lock) {
    // Without it, the lock in the pool is needed all the more.
    std::ignore = take_proxy_lock(directory, caller);
    TRY(poll_pool_lock(directory, caller));
    directory.confirmation_time = start_time;
    if (!directory.has_pool_lock) return {};
  } else if (!TRY(LockQueue::has_queued_waiter(*directory.file, caller.stop_token))) {
    // No other host waits any more, so this ends a wait in the kernel's queue.
    if (directory.is_lockable) directory.release_proxy_lock();
  } else if (take_proxy_lock(directory, caller)) {
    directory.is_releasing = true;
    return {};
  }
  if (directory.proxy_lock.has_reason(kOutage)) directory.is_lockable = false;
  if (directory.is_lockable) return {};
  TRY(synchronize_pages(directory, prepare_wait));
  // An outage or a pause before or during this poll may have outlasted the lease.
  if (const Clock::time_point check_time = Clock::now();
      directory.is_lease_unconfirmed.exchange(false) ||
      is_older_than_half_lease(std::min(start_time, get_lease_start()))) {
    if (!MountSupport::confirm_lease(file_system_, caller).value_or(false)) {
      directory.is_lease_unconfirmed = true;
      return {};
    }
    TRY(reopen_if_broken(directory, caller));
    if (!directory.has_pool_lock) return {};
    directory.confirmation_time = check_time;
  }
  directory.release_proxy_lock();
  directory.proxy_lock.unlock(kOutage);
  directory.is_lockable = true;
  directory.record_pool_lock(true);
  return {};
}

void DirectoryLocks::finish_release(Directory& directory, const Caller& caller) {
  if (!directory.is_releasing) return;
  release_if_unused(directory);
  if (!directory.has_proxy_lock) return;
  // After an outage the release takes effect later, and the proxy lock makes either outcome safe.
  directory.record_pool_lock(false);
  std::ignore = directory.file->set_lock(caller, directory.make_lock(LockType::kUnlock), false);
}

DirectoryLocks::DirectoryList DirectoryLocks::copy_directories() {
  DirectoryList directories;
  const std::scoped_lock lock(mutex_);
  for (const auto& [node_id, directory] : directories_) directories.push_back(directory);
  return directories;
}

// The table's mutex keeps a lock from outlasting release_if_unused().
void DirectoryLocks::take_outage_lock(Directory& directory) {
  const std::scoped_lock lock(mutex_);
  if (directory.handle_count == 0) return;
  // After a failure, the next round tries again.
  std::ignore = directory.proxy_lock.try_lock(kOutage);
}

void DirectoryLocks::run_outage_locking(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-outage");
  while (sleep_unless_stopped(kHoldTime, stop_token)) {
    const Clock::time_point heartbeat_time =
        Clock::now() - MountSupport::get_heartbeat_age(file_system_);
    if (is_older_than_half_lease(heartbeat_time)) may_be_expiring_ = true;
    for (const auto& directory : copy_directories()) {
      if (!is_older_than_half_lease(std::min(heartbeat_time, directory->confirmation_time.load())))
        continue;
      directory->is_lease_unconfirmed = true;
      take_outage_lock(*directory);
    }
  }
}

void DirectoryLocks::run_polling(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "fuse-flock");
  const Caller caller{.stop_token = stop_token};
  for (bool is_waiting = false; !stop_token.stop_requested();) {
    std::unique_lock table_lock(mutex_);
    poll_requested_.wait_for(table_lock, stop_token, is_waiting ? kWaitingPollInterval : kHoldTime,
                             [this] { return std::exchange(is_poll_requested_, false); });
    table_lock.unlock();
    if (may_be_expiring_ && MountSupport::confirm_lease(file_system_, caller).value_or(false))
      may_be_expiring_ = false;
    const DirectoryList directories = copy_directories();
    is_waiting = false;
    std::vector<Directory*> releasing_directories;
    for (const auto& directory : directories) {
      const std::scoped_lock lock(directory->mutex);
      // After a failure, the next poll tries again.
      std::ignore = poll_directory(*directory, caller);
      if (directory->is_releasing) releasing_directories.push_back(directory.get());
      is_waiting = is_waiting || !directory->is_lockable;
    }
    if (releasing_directories.empty() || !file_cache_.save_all_stores([&] { return stop_token; })) {
      continue;
    }
    for (Directory* directory : releasing_directories) {
      const std::scoped_lock lock(directory->mutex);
      finish_release(*directory, caller);
    }
  }
}

}  // namespace poolfs::fuse

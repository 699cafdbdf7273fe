// The size and permissions that the kernel caches. journal/mount/cached-size.md has its rules:
// 1. It drops the attributes of a LOOKUP or GETATTR if anything else has updated the inode since
//    the request began, and during a truncation, fallocate() or copy. So a refresh reads the result
//    of its lookup back, and repeats it while the other replies and the inode's lock are held.
// 2. It applies those of a SETATTR or LINK in any case. So a refresh first waits for that.
// 3. With FUSE_EXPLICIT_INVAL_DATA, a new size drops only the pages beyond it. The page at the old
//    or new end of the file then has zeros in place of data, so while a file is open for reading,
//    only a refresh or a truncation changes its size.
// 4. It truncates the pages at any new size, also a larger one, and does so after it has set that
//    size, without the inode's lock. So a local extension waits for the lookup of a refresh.
// 5. That truncation waits for the page of a READ, which may wait for a paused host. So such a file
//    grows by a notification, which truncates nothing, and a local shrink waits for the READ.
// 6. The daemon does not learn when the truncation for another LOOKUP has ended, and even a closed
//    file can be mapped by then. So such a reply repeats the kernel's size, or is discarded if
//    that size is unknown.
// 7. An append holds the inode's lock, and a positioned write can have the same request. So the
//    refresh of an open file first tries for that lock, and with it forgets the former sizes.
#include "common/bits.h"
#include "common/exponential_backoff.h"
#include "common/thread/interruptible_sleep.h"
#include "frontend/caller/thread_status.h"
#include "frontend/file_status.h"
#include "frontend/fuse/page_cache/file_cache.h"
#include "frontend/fuse/protocol/notification.h"

namespace poolfs::fuse {
namespace {

using namespace std::chrono_literals;

// A refresh waits for the request that holds the inode's lock, which can be a long copy.
constexpr std::chrono::seconds kRefreshTimeout{60};

// The page of a READ that waits for the mapping lock counts too, even before that READ has arrived.
bool has_open_pages(const FileNode& file) {
  return (file.handle_count > 0 && file.has_pages()) ||
         (file.read_write_handle_count > 0 && file.was_paged) || file.waiting_read_count > 0;
}

Result<std::unique_lock<std::timed_mutex>> lock_until_expiry(std::timed_mutex& mutex,
                                                             DeadlockTimer& timer) {
  std::unique_lock lock(mutex, std::try_to_lock);
  // ThreadSanitizer does not intercept the function that waits on the steady clock.
  while (!lock && !lock.try_lock_until(std::chrono::system_clock::now() + DeadlockTimer::kInterval))
    TRY(timer.check_expiry());
  return lock;
}

bool is_status_equal(const CachedStatus& cached, const Attributes& attributes) {
  const struct stat expected = make_file_status(attributes);
  return cached.size == attributes.size && cached.mode == expected.st_mode &&
         cached.change_time.tv_sec == expected.st_ctim.tv_sec &&
         cached.change_time.tv_nsec == expected.st_ctim.tv_nsec;
}

// Returns once `call` has the inode's lock, waits for it or has ended.
Result<void> wait_for_lock_attempt(const FileNode& file, const InodeLockCall& call,
                                   DeadlockTimer& timer) {
  for (ExponentialBackoff<std::chrono::microseconds> backoff(20us, 1ms);
       call.result.valid() &&
       call.result.wait_for(backoff.take_delay()) != std::future_status::ready &&
       file.idle_inode_lock_count == 0 && !is_thread_sleeping_uninterruptibly(call.thread_id);) {
    TRY(timer.check_expiry());
  }
  return {};
}

ByteRange include_size(ByteRange sizes, uint64_t size) {
  const uint64_t start = std::min(sizes.offset, size);
  return {start, std::max(sizes.get_end(), size) - start};
}

}  // namespace

uint64_t FileCache::report_attributes(FileNode& file, Attributes attributes, uint32_t thread_id,
                                      TimePoint start_time, const PrepareWait& prepare_wait,
                                      bool is_size_unused) {
  // This makes the kernel pass the reply to the caller without caching it.
  const auto discard_reply = [&] {
    return invalidate_attributes(device_, file.node_id).has_value();
  };
  // A refresh may depend on the daemon's other lookups. They, and a request whose wait has been
  // aborted, can only make it repeat its own.
  Result<std::unique_lock<std::timed_mutex>> lock;
  if (!client_.is_own_thread(thread_id)) lock = lock_mutex(file.reply_mutex, prepare_wait);
  // The first READ may be on its way.
  // link() and unlink() check the permissions of a LOOKUP, so new ones must reach the kernel.
  const bool may_have_pages =
      has_open_pages(file) || (file.handle_count > 0 && file.was_opened_for_reading &&
                               file.has_known_permissions(attributes));
  const CachedSize cached = file.copy_size();
  const bool may_resize = !cached.is_exactly(attributes.size) || cached.has_pending_extension();
  // The call that takes the inode's lock for a refresh first looks the file up.
  const bool may_precede_inode_lock = file.handle_count > 0 && client_.is_own_thread(thread_id);
  if (may_resize && (may_have_pages || may_precede_inode_lock) &&
      file.refresh_thread_id.load() != thread_id && discard_reply()) {
    return attributes.size;
  }
  // The refresh repeats its lookup, as after any overlap with a write.
  if (file.refresh_thread_id.load() == thread_id && file.uninvalidated_extension_count > 0 &&
      file.has_pages()) {
    discard_reply();
  }
  // An immutable file takes no store, and its readers depend on the size of each reply.
  const bool should_keep_size = may_resize && is_size_unused && !attributes.is_immutable &&
                                file.refresh_thread_id.load() != thread_id;
  // Without `lock`, a refresh could take the old size for a later one.
  if (should_keep_size && cached.is_known() && lock && lock->owns_lock()) {
    attributes.size = cached.get_latest();
  } else if (should_keep_size) {
    // The size is recorded even so: a kernel that evicts the inode meanwhile takes any reply.
    discard_reply();
  }
  file.set_attributes(attributes);
  file.update_size([&](CachedSize& size) { size.add_report(attributes.size, start_time); });
  return attributes.size;
}

bool FileCache::would_withhold_permissions(FileNode& file, const Attributes& attributes) {
  return !file.copy_size().is_known() && !has_open_pages(file) &&
         (!file.has_known_permissions(attributes) || attributes.link_count > 1 ||
          file.has_had_several_links());
}

Result<void> FileCache::wait_for_blocked_read(FileNode& file, uint64_t size,
                                              const PrepareWait& prepare_wait) {
  if (!file.is_awaiting_mapping_lock || size >= file.copy_size().get_current_lower_bound())
    return {};
  const std::stop_token stop_token = prepare_wait();
  const IdleInodeLock inode_lock(file);
  while (file.is_awaiting_mapping_lock) {
    if (is_stopped_or_aborted(stop_token)) return make_error(EINTR);
    sleep_unless_stopped(1ms, stop_token);
  }
  return {};
}

Result<Attributes> FileCache::run_forced_change(FileNode& file, const Request& request,
                                                bool is_truncation,
                                                const std::function<Result<Attributes>()>& change) {
  file.confirm_all_replies();
  file.set_pending_unlink(std::nullopt);
  if (is_truncation) TRY(check_remote_extension(file, request.prepare_wait));
  const LocalChange local_change(file, {is_truncation ? kWholeFile.get_end() : 0, 0});
  if (const CachedSize size = file.copy_size();
      !is_truncation && has_open_pages(file) && !size.is_exactly(size.get_latest())) {
    TRY(run_refresh(file, std::nullopt, request.prepare_wait(), kRefreshTimeout));
  }
  {
    // The kernel applies no lookup during a truncation.
    Result<std::unique_lock<std::timed_mutex>> lock;
    if (!is_truncation) lock = TRY(lock_mutex(file.reply_mutex, request.prepare_wait));
    file.set_forced_reply({request.header.pid});
  }
  Result<Attributes> attributes = change();
  if (!attributes) {
    file.set_forced_reply({.is_running = false});
    file.confirm_all_replies();
    return attributes;
  }
  if (is_truncation) file.set_zeroed_tail(attributes->size, request.header.pid);
  if (is_truncation) file.record_size_source(*attributes);
  // No caller sees the size of this reply.
  if (const CachedSize size = file.copy_size(); !is_truncation && has_open_pages(file)) {
    attributes->size = size.is_exactly(size.get_latest())
                           ? size.get_latest()
                           : std::min(attributes->size, size.get_upper_bound());
  }
  const bool is_change = !file.has_current_attributes(*attributes);
  file.set_forced_reply({request.header.pid, true, is_change});
  file.set_attributes(*attributes);
  file.confirm_permissions(*attributes);
  file.update_size([&](CachedSize& size) { size.truncate_to(attributes->size, false); });
  file.set_forced_reply({request.header.pid, false, is_change});
  return attributes;
}

Result<bool> FileCache::refresh_attributes(FileNode& file, const Attributes& attributes,
                                           const PrepareWait& prepare_wait) {
  if (file.has_current_attributes(attributes)) return true;
  return run_refresh(file, attributes, prepare_wait(), kRefreshTimeout);
}

Result<void> FileCache::synchronize_size(FileNode& file, const Attributes& attributes,
                                         const PrepareWait& prepare_wait) {
  const bool had_size = file.copy_size().is_exactly(attributes.size);
  if (TRY(refresh_attributes(file, attributes, prepare_wait)) || had_size) return {};
  return make_error(ESTALE, kNoPathMessage);
}

bool FileCache::has_applied_anonymous_reply(FileNode& file, const Attributes& attributes,
                                            const PrepareWait& prepare_wait) {
  const auto is_reply_current = [&] {
    const std::optional<FileNode::ForcedReply> reply = file.copy_forced_reply();
    const CachedSize size = file.copy_size();
    return reply && reply->thread_id == 0 && !reply->is_running && !file.has_pages() &&
           size.is_exactly(attributes.size) && !size.has_pending_extension() &&
           file.has_known_permissions(attributes);
  };
  if (!is_reply_current()) return false;
  const std::stop_token stop_token = prepare_wait();
  DeadlockTimer timer = client_.start_timer(stop_token);
  const Result<CachedStatus> cached =
      client_.open_node_directory(stop_token).and_then([&](const auto& directory) {
        return directory->look_up_node(file.node_id, timer);
      });
  return cached && is_status_equal(*cached, attributes) && is_reply_current();
}

// The lookup can wait for a READ, and asynchronous WRITEs can occupy every slot that a READ needs.
Result<void> FileCache::refresh_size(FileNode& file, const PrepareWait& prepare_wait) {
  file.confirm_all_replies();
  if (TRY(run_refresh(file, std::nullopt, prepare_wait(), LoopbackClient::kTimeout))) return {};
  return make_error(ESTALE, kNoPathMessage);
}

// Asynchronous READs can occupy every slot that the refresh needs. Their data is right without it.
void FileCache::extend_mapped_size(FileNode& file, uint64_t end, const PrepareWait& prepare_wait) {
  if (!file.has_mapping || end <= file.copy_size().get_upper_bound()) return;
  std::ignore = run_refresh(file, std::nullopt, prepare_wait(), LoopbackClient::kTimeout);
  std::ignore = wait_for_invalidations(file, prepare_wait, LoopbackClient::kTimeout);
}

Result<void> FileCache::check_remote_extension(FileNode& file, const PrepareWait& prepare_wait) {
  const uint64_t cached_size = file.copy_size().get_upper_bound();
  if (!file.has_mapping || cached_size % kBlockSize == 0) return {};
  const Caller caller{.stop_token = prepare_wait()};
  if (TRY(file_system_.get_attributes(caller, file.inode)).size <= cached_size) return {};
  const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  if (!file.mapping) return {};
  file.mapping->mark_remote_extension(cached_size);
  start_invalidation(file, {cached_size, 1});
  return {};
}

void FileCache::wait_for_smaller_refresh(FileNode& file, uint64_t end,
                                         const PrepareWait& prepare_wait) {
  if (end <= file.min_refresh_size) return;
  std::ignore =
      wait_for_background_requests(prepare_wait(), [&](DeadlockTimer& timer) -> Result<void> {
        for (ExponentialBackoff<std::chrono::microseconds> backoff(20us, 1ms);
             end > file.min_refresh_size;) {
          TRY(timer.check_expiry());
          sleep_unless_stopped(backoff.take_delay(), timer.get_stop_token());
        }
        return {};
      });
}

Reply FileCache::hold_inode_lock(FileNode& file, const PrepareWait& prepare_wait) {
  const IdleInodeLock inode_lock(file);
  file.set_zeroed_range({}, 0);
  file.update_size([](CachedSize& size) { size.forget_superseded_sizes(); });
  TRY(lock_mutex(file.refresh_mutex, prepare_wait));
  return make_error(ENODATA);
}

Result<bool> FileCache::run_refresh(FileNode& file, const std::optional<Attributes>& expected,
                                    const std::stop_token& stop_token,
                                    std::chrono::milliseconds timeout) {
  DeadlockTimer timer = client_.start_timer(stop_token, timeout);
  const Result<void> result = [&]() -> Result<void> {
    const auto lock = TRY(lock_until_expiry(file.refresh_mutex, timer));
    if (expected && file.has_current_attributes(*expected)) return {};
    const auto directory = client_.open_node_directory(stop_token);
    if (!directory) return tl::make_unexpected(directory.error());
    const bool may_resize = !expected || !file.copy_size().is_exactly(expected->size);
    return repeat_lookup(file, **directory, may_resize, timer);
  }();
  if (result || !is_wait_error(result.error())) return result.has_value();
  if (result.error().code != ETIMEDOUT) return tl::make_unexpected(result.error());
  return make_error(ESTALE, "cannot give the kernel a file's new size: {}",
                    describe_error(result.error()));
}

// The inode's lock keeps out the writes, truncations and links that would overlap the next lookup.
// The refresh does not wait for that lock, since a request that needs the refresh may hold it.
Result<void> FileCache::repeat_lookup(FileNode& file, NodeDirectory& directory, bool may_resize,
                                      DeadlockTimer& timer) {
  const std::stop_token& stop_token = timer.get_stop_token();
  const CachedSize old_size = file.copy_size();
  const uint64_t old_end = old_size.get_current_lower_bound();
  ByteRange old_sizes{old_end, old_size.get_upper_bound() - old_end};
  InodeLockCall inode_lock;
  const auto start_locking = [&] {
    if (!inode_lock.result.valid()) inode_lock = client_.start_locking_inode(file.node_id);
  };
  if (may_resize && file.handle_count > 0 && file.idle_inode_lock_count == 0) {
    start_locking();
    TRY(wait_for_lock_attempt(file, inode_lock, timer));
  }
  DeadlockTimer lock_timer = client_.start_timer(stop_token);
  for (ExponentialBackoff<std::chrono::microseconds> backoff(50us, 10ms);
       !TRY(attempt_lookup(file, directory, timer, old_sizes));) {
    start_locking();
    sleep_unless_stopped(backoff.take_delay(), stop_token);
    TRY(timer.check_expiry());
    // If that call has ended or stays blocked, another than the forced reply's has had the lock.
    if (const Result<void> wait = lock_timer.check_expiry();
        (!wait && wait.error().code == ETIMEDOUT) ||
        (inode_lock.result.valid() &&
         inode_lock.result.wait_for(0s) == std::future_status::ready)) {
      file.confirm_all_replies();
    }
  }
  return {};
}

// The cached page at the end of the file is padded with zeros, which a larger size would show to
// every reader at once. Returns a size up to which all remaining and later pages have data.
Result<uint64_t> FileCache::drop_padded_pages(FileNode& file, ByteRange old_sizes,
                                              DeadlockTimer& timer) {
  if (!file.was_opened_for_reading) return UINT64_MAX;
  const std::stop_token& stop_token = timer.get_stop_token();
  const Attributes attributes =
      TRY(file_system_.get_attributes({.stop_token = stop_token}, file.inode));
  file.record_size_source(attributes);
  const uint64_t size = attributes.size;
  const uint64_t start = old_sizes.offset - old_sizes.offset % kBlockSize;
  const uint64_t end = std::max(old_sizes.get_end(), file.copy_size().get_upper_bound());
  if (size <= old_sizes.offset || start == end || !file.has_pages()) return size;
  {
    const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
    start_invalidation(file, {start, end - start});
  }
  TRY(wait_for_invalidations(file, timer));
  return size;
}

// Returns true if the kernel has the attributes of this lookup, or of a later reply.
Result<bool> FileCache::attempt_lookup(FileNode& file, NodeDirectory& directory,
                                       DeadlockTimer& timer, ByteRange& old_sizes) {
  if (file.is_forgotten) return true;
  const auto reply_lock = TRY(lock_until_expiry(file.reply_mutex, timer));
  if (file.copy_forced_reply()) return false;
  const CachedSize initial_size = file.copy_size();
  file.max_refresh_size = TRY(drop_padded_pages(file, old_sizes, timer));
  // The replies that are on their way must not follow that of the lookup. Without a handle, the
  // kernel may evict the inode, and then takes any reply.
  const TimePoint start_time = CachedSize::Clock::now();
  if (invalidate_attributes(device_, file.node_id) && file.handle_count > 0) {
    file.update_size([&](CachedSize& size) { size.ignore_reports_before(start_time); });
  }
  if (file.is_awaiting_mapping_lock && file.max_refresh_size > initial_size.get_upper_bound() &&
      (file.idle_inode_lock_count > 0 ||
       invalidator_.has_waiting_page(file.node_id, file.max_refresh_size))) {
    return attempt_extension(file, directory, timer, old_sizes, initial_size.get_change_count());
  }
  const uint64_t change_count = file.copy_size().get_change_count();
  const auto excludes_appends = [&] {
    return file.idle_inode_lock_count > 0 || file.handle_count == 0;
  };
  const bool excluded_appends = excludes_appends();
  uint64_t min_size = 0;
  file.update_size([&](const CachedSize& size) {
    min_size = std::max(file.max_refresh_size.load(), size.get_current_lower_bound());
    file.min_refresh_size = min_size;
  });
  file.refresh_thread_id = directory.get_thread_id();
  const auto truncation_size = std::make_shared<uint64_t>();
  const Result<CachedStatus> lookup = directory.look_up_node(file.node_id, timer, truncation_size);
  file.refresh_thread_id = std::nullopt;
  *truncation_size = min_size = file.min_refresh_size;
  if (!lookup) file.add_abandoned_lookup(truncation_size);
  {
    // The truncation may have zeroed the data of a local extension.
    Result<MutexLock> lock;
    if (file.has_pages() && file.copy_size().get_upper_bound() > min_size) {
      lock = lock_unless_aborted(file.mapping_mutex);
      if (lock) invalidate_extension(file, min_size);
    }
    file.min_refresh_size = UINT64_MAX;
  }
  const CachedStatus cached = TRY(lookup);
  const Attributes reported = file.copy_attributes();
  if (!is_status_equal(cached, reported) || file.copy_forced_reply() ||
      file.has_lookup_outdated_size) {
    old_sizes = include_size(old_sizes, cached.size);
    return false;
  }
  TRY(invalidate_old_ends(file, old_sizes, cached.size));
  file.confirm_permissions(reported);
  file.update_size([&](CachedSize& size) {
    // The lookup of the refresh is one change.
    if (size.get_change_count() != change_count + 1) return;
    size.supersede(cached.size);
    if (excluded_appends && excludes_appends()) size.forget_superseded_sizes();
  });
  return true;
}

// This precedes supersede(), after which other requests take the size for current.
Result<void> FileCache::invalidate_old_ends(FileNode& file, ByteRange old_sizes, uint64_t size) {
  if (!file.has_pages() || old_sizes == ByteRange{size, 0}) return {};
  const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  const uint64_t start = std::min(old_sizes.offset, size);
  const uint64_t page_start = start - start % kBlockSize;
  const uint64_t end = std::min(old_sizes.get_end(), size);
  if (page_start < end) start_invalidation(file, {page_start, end - page_start});
  return {};
}

Result<bool> FileCache::attempt_extension(FileNode& file, NodeDirectory& directory,
                                          DeadlockTimer& timer, ByteRange& old_sizes,
                                          uint64_t change_count) {
  if (file.idle_inode_lock_count == 0) return false;
  const uint64_t size = file.max_refresh_size;
  const Attributes attributes =
      TRY(file_system_.get_attributes({.stop_token = timer.get_stop_token()}, file.inode));
  std::unique_lock lock(file.extension_mutex);
  if (file.idle_inode_lock_count == 0 || !file.is_awaiting_mapping_lock || attributes.size < size ||
      file.copy_size().get_change_count() != change_count) {
    return false;
  }
  // While the size is not exact, report_attributes() has the kernel drop each reply.
  file.update_size([&](CachedSize& cached) { cached.add_report(size, CachedSize::Clock::now()); });
  bool is_extended = false;
  const auto check_extension = [&] {
    const Result<CachedStatus> cached = directory.look_up_node(file.node_id, timer);
    return is_extended = cached && cached->size == size;
  };
  invalidator_.extend_cached_size(file.node_id, size, client_.make_mount_opener(), check_extension);
  if (!is_extended && !check_extension()) return false;
  const ByteRange padded_sizes = std::exchange(old_sizes, include_size(old_sizes, size));
  lock.unlock();
  TRY(invalidate_old_ends(file, padded_sizes, size));
  bool is_exact = false;
  file.update_size([&](CachedSize& cached) {
    is_exact = cached.get_change_count() == change_count + 1;
    if (is_exact) cached.supersede(size);
  });
  // Otherwise a lookup follows, which truncates no page if it repeats the size.
  return is_exact && file.has_current_permissions(attributes);
}

// This does not use cache_node_name(), whose thread may be waiting for a page of this READ.
FileCache::InitialSize FileCache::read_initial_size(FileNode& file, ByteRange range,
                                                    const std::stop_token& stop_token) {
  const CachedSize size = file.copy_size();
  InitialSize initial{size.get_current_lower_bound(), size.get_upper_bound(),
                      size.get_upper_bound()};
  if (file.read_write_handle_count == 0 || !LoopbackClient::may_zero_written_pages() ||
      std::max(range.offset, size.get_applied_lower_bound()) >=
          std::min(range.get_end(), initial.upper_bound)) {
    return initial;
  }
  DeadlockTimer timer = client_.start_timer(stop_token);
  const Result<CachedStatus> status =
      client_.open_node_directory(stop_token).and_then([&](const auto& directory) {
        return directory->look_up_node(file.node_id, timer);
      });
  if (!status) return initial;
  initial.applied = std::min(status->size, initial.upper_bound);
  file.update_size([&](CachedSize& current) {
    if (current.get_change_count() == size.get_change_count() && current.is_exactly(status->size)) {
      current.confirm_extension();
    }
  });
  return initial;
}

// An exact size lets refresh_size() invalidate a single page.
void FileCache::prepare_client(FileNode& file, const std::stop_token& stop_token) {
  const uint64_t change_count = file.copy_size().get_change_count();
  const Result<uint64_t> kernel_size = client_.cache_node_name(file.node_id, stop_token);
  file.update_size([&](CachedSize& size) {
    if (size.get_change_count() == change_count && kernel_size == size.get_upper_bound()) {
      size.supersede(size.get_upper_bound());
    }
  });
}

}  // namespace poolfs::fuse

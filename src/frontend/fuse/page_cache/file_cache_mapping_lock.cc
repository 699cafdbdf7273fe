// Moves a file's mapping lock between hosts, so that only one has pages that can take stores.
//
// 1. A READ of such a page waits until its host has the lock, and requests it from the holder.
// 2. The holder stops serving READs, has the kernel write back and drop every page, and releases
//    the lock. The next access to a page is a READ again.
// 3. A waiting READ keeps its pages locked. So a handover uses no thread that another file's page
//    can block, and waits for no page of a READ that it delays, except until a timeout. After that
//    the host serves its READs and tries again.
// 4. The holder may be paused, so no invalidation waits for such a page.
// 5. A host loses the lock by a fence, or if another host takes it after the lease. Its stores are
//    then saved if and only if it gets the lock again at FileNode::locked_version. A version never
//    repeats, so no other host has changed the file meanwhile. A host that finds its lock lost
//    goes through step 2, so that no later store is made without the lock.
#include <fcntl.h>

#include <thread>

#include "common/bits.h"
#include "frontend/fuse/loopback/timed_task.h"
#include "frontend/fuse/page_cache/file_cache.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

constexpr std::chrono::milliseconds kPollInterval{1};
// Each failed handover of a file doubles it.
constexpr std::chrono::milliseconds kMinHandoverTimeout{200};
constexpr uint32_t kMaxDoublingCount = 8;

// A READ of several pages is a readahead. It occupies one of the slots that WRITEs need, and after
// its failure the kernel reads the needed page without a slot. A readahead of one page cannot
// be distinguished from that READ.
bool may_wait(ByteRange range) { return range.size <= kBlockSize; }

auto run_unlocked(std::unique_lock<std::timed_mutex>& lock, const auto& action) {
  lock.unlock();
  auto result = action();
  lock.lock();
  return result;
}

Result<void> sleep_until_next_poll(DeadlockTimer& timer) {
  std::this_thread::sleep_for(kPollInterval);
  return timer.check_expiry();
}

}  // namespace

// The scope of a READ's wait for the mapping lock of `file`.
class FileCache::WaitingRead {
 public:
  WaitingRead(FileCache& cache, FileNode& file, ByteRange range)
      : cache_(cache), file_(file), offset_(range.offset), waiter_(cache.background_limit_) {
    ++file_.waiting_read_count;
    cache_.invalidator_.add_waiting_page(file_.node_id, offset_);
  }
  WaitingRead(const WaitingRead&) = delete;
  WaitingRead& operator=(const WaitingRead&) = delete;
  ~WaitingRead() {
    cache_.invalidator_.remove_waiting_page(file_.node_id, offset_);
    --file_.waiting_read_count;
  }

 private:
  FileCache& cache_;
  FileNode& file_;
  const uint64_t offset_;
  const BackgroundLimit::Waiter waiter_;
};

Result<void> FileCache::wait_for_stable_mapping_lock(FileNode& file, ByteRange range,
                                                     MutexLock& lock,
                                                     const std::stop_token& stop_token) {
  std::optional<WaitingRead> waiting_read;
  while (file.is_mapping_lock_changing) {
    file.forget_absent_pages(range);
    if (!may_wait(range)) return make_error(EBUSY);
    if (is_stopped_or_aborted(stop_token)) return make_error(EINTR);
    if (!waiting_read) waiting_read.emplace(*this, file, range);
    lock.unlock();
    std::this_thread::sleep_for(kPollInterval);
    lock = TRY(lock_unless_aborted(file.mapping_mutex));
  }
  return {};
}

Result<void> FileCache::run_blocking_read(FileNode& file, ByteRange range, MutexLock& lock,
                                          const std::function<Result<void>()>& wait) {
  const WaitingRead waiting_read(*this, file, range);
  file.forget_absent_pages(range);
  file.is_mapping_lock_changing = true;
  file.is_awaiting_mapping_lock = !file.mapping;
  Result<void> result = run_unlocked(lock, wait);
  file.is_awaiting_mapping_lock = false;
  file.is_mapping_lock_changing = false;
  return result;
}

// A mapping can hold a mutex or a counter that protects other files, as with LMDB. The faulting
// thread may hold a kernel lock that a refresh needs, and an error would raise SIGBUS. So the READ
// goes on after a timeout. The refresh must not end then, since it tracks the kernel's late
// truncation.
Result<void> FileCache::synchronize_other_files(FileNode& file, ByteRange range, MutexLock& lock,
                                                const Caller& caller) {
  const FileList files = TRY(list_outdated_files(caller, &file));
  if (files.empty()) return {};
  if (!may_wait(range)) return make_error(EBUSY);
  if (!refresh_tasks_.reserve_threads(1)) return {};
  const Result<void> wait = run_blocking_read(file, range, lock, [&]() -> Result<void> {
    std::vector<std::future<void>> results;
    for (const auto& other_file : files) {
      const auto promise = std::make_shared<std::promise<void>>();
      results.push_back(promise->get_future());
      refresh_tasks_.post_task([this, other_file, promise] {
        std::ignore = synchronize_outdated_file(
            *other_file, [this] { return refresh_stop_source_.get_token(); });
        promise->set_value();
      });
    }
    DeadlockTimer timer = client_.start_timer(caller.stop_token);
    for (const auto& result : results) TRY(wait_for_task(result, timer));
    return {};
  });
  return !wait && wait.error().code == ETIMEDOUT ? Result<void>() : wait;
}

Result<bool> FileCache::take_mapping_lock(FileNode& file, ByteRange range, MutexLock& lock,
                                          const Caller& caller) {
  Result<File> writer = file_system_.open(caller, file.inode, O_RDWR | FileSystem::kOpenForMapping);
  // The file has become immutable. Loads still work, and a write-back fails.
  if (!writer && writer.error().code == EPERM) return false;
  if (!writer) return tl::make_unexpected(writer.error());
  Result<void> claim = MountSupport::claim_mapping(*writer, caller);
  if (!claim && claim.error().code == EBUSY && may_wait(range)) {
    claim = run_blocking_read(file, range, lock,
                              [&] { return MountSupport::claim_mapping(*writer, caller, true); });
  }
  TRY(claim);
  TRY(synchronize_other_files(file, range, lock, caller));
  if (file.read_write_handle_count == 0) return false;
  const uint64_t version = TRY(load_content_version(file, caller));
  const bool is_changed = file.locked_version.exchange(version) != version;
  file.track_versions(*writer);
  if (file.mapping) {
    file.mapping->replace_file(std::move(*writer));
    if (is_changed) {
      file.mapping->discard_all_pages();
      start_invalidation(file, kWholeFile);
    }
    return true;
  }
  if (!file.has_uncopied_pages) file.content_version = version;
  file.mapping = std::make_unique<WritableMapping>(
      std::move(*writer),
      WritableMapping::Callbacks{
          .list_local_changes = [&file] { return file.copy_local_changes(); },
          .get_local_size = [&file] { return file.get_local_size(); },
          .reclaim_lock = std::bind_front(&FileCache::reclaim_mapping_lock, this, std::ref(file))});
  file.unlock_count = 0;
  file.failed_handover_count = 0;
  file.has_mapping = true;
  if (!std::exchange(file.was_mapped, true)) ++mapped_file_count_;
  return true;
}

Result<std::optional<File>> FileCache::reclaim_mapping_lock(FileNode& file, const Caller& caller) {
  const auto is_changed = [&]() -> Result<bool> {
    const uint64_t version = TRY(load_content_version(file, caller));
    return version != file.locked_version;
  };
  // This comparison only saves the commits of a useless claim.
  if (TRY(is_changed())) return std::nullopt;
  File writer = TRY(file_system_.open(caller, file.inode, O_RDWR | FileSystem::kOpenForMapping));
  const Result<void> claim = MountSupport::claim_mapping(writer, caller);
  if (!claim && claim.error().code == EBUSY) return std::nullopt;
  TRY(claim);
  if (TRY(is_changed())) return std::nullopt;
  file.track_versions(writer);
  return writer;
}

Result<bool> FileCache::confirm_mapping_lock(FileNode& file, const PrepareWait& prepare_wait) {
  if (!file.has_mapping) return true;
  const Caller caller{.stop_token = prepare_wait()};
  const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  if (!file.mapping || file.is_mapping_lock_changing) return true;
  uint64_t old_version = file.locked_version;
  const uint64_t version = TRY(load_content_version(file, caller));
  if (!TRY(file.mapping->has_lost_mapping_lock(caller))) {
    file.locked_version.compare_exchange_strong(old_version, version);
  } else if (!TRY(file.mapping->reclaim_lock(caller))) {
    return false;
  }
  return true;
}

Result<void> FileCache::yield_mapping_locks(const PrepareWait& prepare_wait) {
  const FileList files = list_mapped_files();
  if (files.empty()) return {};
  std::vector<ContentState> states(files.size());
  std::ranges::transform(files, states.begin(), &FileNode::copy_content_state);
  TRY(MountSupport::update_content_states(file_system_, {.stop_token = prepare_wait()}, states));
  const uint64_t incarnation =
      TRY(MountSupport::get_incarnation(file_system_, {.stop_token = prepare_wait()}));
  for (size_t index = 0; index < files.size(); ++index) {
    FileNode& file = *files[index];
    file.record_content_state(states[index]);
    const std::optional<uint64_t> version = states[index].content_version;
    // After a failure, the next call tries again.
    if (version && *version != file.unrequested_version) {
      std::ignore = yield_mapping_lock(file, *version, prepare_wait());
    }
    if (!version) continue;
    if (incarnation != file.confirmed_incarnation ||
        (*version != file.locked_version &&
         !confirm_mapping_lock(file, prepare_wait).value_or(true))) {
      std::ignore = abandon_lost_mapping(file, prepare_wait());
    }
  }
  return {};
}

Result<void> FileCache::yield_mapping_lock(FileNode& file, uint64_t content_version,
                                           const std::stop_token& stop_token) {
  MutexLock lock(file.mapping_mutex);
  if (!file.mapping || file.is_mapping_lock_changing) return {};
  if (!TRY(file.mapping->is_requested({.stop_token = stop_token}))) {
    file.unrequested_version = content_version;
    return {};
  }
  return release_mapping_lock(file, lock, stop_token);
}

Result<void> FileCache::abandon_lost_mapping(FileNode& file, const std::stop_token& stop_token) {
  const auto lock_holders = file.copy_lock_holders();
  MutexLock lock(file.mapping_mutex);
  if (!file.mapping || file.is_mapping_lock_changing) return {};
  const Caller caller{.stop_token = stop_token};
  const uint64_t incarnation = TRY(MountSupport::get_incarnation(file_system_, caller));
  if (!TRY(file.mapping->has_lost_mapping_lock(caller))) {
    file.confirmed_incarnation = incarnation;
    return {};
  }
  // A fault through a handle with a broken lock raises SIGBUS, so the pages stay until that handle
  // is closed. No store is saved meanwhile.
  for (const auto& holder : lock_holders) {
    if (!TRY(MountSupport::has_intact_locks(*holder, caller))) return {};
  }
  return release_mapping_lock(file, lock, stop_token);
}

Result<void> FileCache::release_mapping_lock(FileNode& file, MutexLock& lock,
                                             const std::stop_token& stop_token) {
  file.is_mapping_lock_changing = true;
  const Result<void> result = drop_mapped_pages(file, lock, stop_token);
  file.is_mapping_lock_changing = false;
  if (!result) ++file.failed_handover_count;
  TRY(result);
  if (file.mapping) end_mapping(file);
  return {};
}

Result<FileCache::OffsetRanges> FileCache::invalidate_mapped_pages(FileNode& file, MutexLock& lock,
                                                                   DeadlockTimer& timer) {
  OffsetRanges ranges;
  for (uint64_t offset = 0; const auto range = file.find_mapped_range(offset);) {
    offset = range->get_end();
    ranges.emplace_back(range->offset, offset);
    TRY(run_unlocked(lock, [&] {
      return invalidator_.invalidate_for_handover(file.node_id, range->offset, range->size, timer);
    }));
  }
  return ranges;
}

// An invalidation reports no failure, and before Linux 6.16 it does not wait for every WRITE. So a
// page counts as dropped only once the kernel has sent another READ of it.
Result<void> FileCache::drop_mapped_pages(FileNode& file, MutexLock& lock,
                                          const std::stop_token& stop_token) {
  const auto timeout =
      kMinHandoverTimeout * (1 << std::min(file.failed_handover_count, kMaxDoublingCount));
  const auto opened = run_unlocked(lock, [&] { return client_.open_node_directory(stop_token); });
  DeadlockTimer timer = client_.start_timer(stop_token, timeout);
  const Result<void> opening = opened.and_then([&](const auto& directory) {
    return run_unlocked(lock, [&] { return directory->open_file(file.node_id, timer); });
  });
  if (!opening && !is_wait_error(opening.error()) && LoopbackClient::may_zero_written_pages()) {
    // The daemon has no path or no permission. This kernel drops a page only after its WRITE.
    TRY(invalidate_mapped_pages(file, lock, timer));
    file.forget_absent_pages(kWholeFile);
    return file.find_mapped_range(0) ? make_error(EAGAIN) : Result<void>();
  }
  TRY(opening);
  const auto& directory = *opened;
  // The invalidation would write one page at a time.
  TRY(run_unlocked(lock, [&] { return directory->start_write_back(timer); }));
  const OffsetRanges ranges = TRY(invalidate_mapped_pages(file, lock, timer));
  const uint64_t size =
      TRY(run_unlocked(lock, [&] { return directory->start_readahead(ranges, timer); }));
  const uint64_t end = round_up(size, kBlockSize);
  file.forget_absent_pages({end, kWholeFile.size - end});
  while (file.find_mapped_range(0)) {
    TRY(run_unlocked(lock, [&] { return sleep_until_next_poll(timer); }));
  }
  // The refused READs leave empty pages, which later faults would read one at a time.
  std::ignore = run_unlocked(lock, [&] { return directory->evict_unused_pages(timer); });
  return {};
}

}  // namespace poolfs::fuse

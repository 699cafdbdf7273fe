// Saving the stores through writable mappings.
#include "common/bits.h"
#include "common/exponential_backoff.h"
#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/page_cache/file_cache.h"

namespace poolfs::fuse {
namespace {

// The eviction of a page that is still mapped waits for every CPU (lru_add_drain_all). So only the
// first unlocks of a mapping attempt it, for the files with the latest faults.
constexpr uint64_t kMaxEvictingUnlockCount = 2;
constexpr size_t kMaxEvictedFileCount = 4;

}  // namespace

void FileCache::write_pages(FileNode& file, uint64_t offset, std::span<const std::byte> data,
                            const PrepareWait& prepare_wait) {
  const AbortScope unabortable_scope({});
  const Caller caller{.stop_token = prepare_wait()};
  // A RELEASE can arrive during the wait for the mutex.
  const auto lock_holders = file.copy_lock_holders();
  dropped_pages_.record_write(file, {offset, data.size()});
  std::unique_lock lock(file.mapping_mutex);
  if (!file.mapping) {
    start_invalidation(file, {offset, data.size()});
    return record_loss(file, {EPERM, "the file was immutable at the fault of a dirty page"});
  }
  std::optional<size_t> index = file.mapping->find_unchanged_page(offset, data);
  // On other kernels, the sample of each page that is being dropped would time out.
  if (!index && LoopbackClient::keeps_pages_during_write()) index = 0;
  for (const ByteRange range : file.mapping->find_zeroable_ranges({offset, data.size()})) {
    start_invalidation(file, range);
  }
  std::ignore = file.mapping->write_pages(caller, offset, data, lock_holders);
  record_saving_outcome(file);
  // A write-back through iomap zeroes the page beyond the kernel's size, where the WRITE ends.
  const uint64_t end = offset + data.size();
  if (const ByteRange tail{end, round_up(end, kBlockSize) - end};
      LoopbackClient::may_zero_written_pages() && file.mapping &&
      file.mapping->mark_zeroable(tail) && end < file.copy_size().get_upper_bound()) {
    start_invalidation(file, tail);
  }
  lock.unlock();
  if (!index) return;
  dropped_pages_.add_sample(
      file, offset + *index,
      data.subspan(*index, std::min<size_t>(data.size() - *index, kBlockSize)), caller.stop_token);
  close_if_unmapped(file);
}

// A store waits for the write-back of its page (fuse_page_mkwrite). So a WRITE that arrives later
// never has older content than a snapshot, and one that arrives during this call has every store
// that preceded the call.
Result<void> FileCache::flush_dirty_pages(FileNode& file, const PrepareWait& prepare_wait) {
  TRY(save_retained_stores(file.inode, prepare_wait));
  if (!file.has_mapping) return {};
  const Caller caller{.stop_token = prepare_wait()};
  auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  const uint64_t update_count = WritableMapping::get_update_count();
  for (uint64_t offset = 0; const auto range = file.find_mapped_range(offset);) {
    lock.unlock();
    const auto snapshot = read_cached_pages(file, *range, false, caller.stop_token);
    if (!snapshot && snapshot.error().code == EINTR) return make_error(EINTR);
    lock = TRY(lock_unless_aborted(file.mapping_mutex));
    // A notification works even if no path leads to the mount.
    if (!snapshot) start_invalidation(file, kWholeFile);
    if (!snapshot || !file.mapping) break;
    TRY(write_retained_pages(file, caller));
    const Result<void> result = file.mapping->write_snapshot(
        caller, range->offset, *snapshot, update_count, file.copy_lock_holders());
    record_saving_outcome(file);
    TRY(result);
    offset = range->offset + std::max<uint64_t>(snapshot->size(), 1);
  }
  lock.unlock();
  TRY(wait_for_pending_writes(file, caller.stop_token));
  TRY(wait_for_invalidations(file, prepare_wait));
  return save_retained_stores(file.inode, prepare_wait);
}

// A page that stayed dirty would count as a conflict with another host's later write. The timeout
// is for a request during which the kernel sends no WRITE; the stores are saved in any case.
Result<void> FileCache::wait_for_pending_writes(FileNode& file, const std::stop_token& stop_token) {
  DeadlockTimer timer = client_.start_timer(stop_token);
  ExponentialBackoff<std::chrono::microseconds> backoff(std::chrono::microseconds(100),
                                                        std::chrono::milliseconds(50));
  for (bool can_wait = true;;) {
    auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
    if (file.mapping && !can_wait) file.mapping->forget_pending_writes(kWholeFile);
    if (!file.mapping || !file.mapping->has_pending_writes()) return {};
    lock.unlock();
    // A congested kernel ignores this call.
    can_wait = client_.start_write_back(file.node_id, stop_token) && timer.check_expiry();
    close_if_unmapped(file);
    sleep_unless_stopped(backoff.take_delay(), stop_token);
  }
}

// Once every page has been absent since the latest READ, the next store needs another READ.
Result<void> FileCache::end_unused_mapping(FileNode& file, const PrepareWait& prepare_wait) {
  if (!file.has_mapping) return {};
  const std::stop_token stop_token = prepare_wait();
  check_dropped_pages(file, prepare_wait);
  dropped_pages_.remove_samples(&file);
  auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  const uint64_t fault_index = file.fault_index;
  for (uint64_t offset = 0; const auto range = file.find_mapped_range(offset);) {
    offset = range->offset + 1;
    lock.unlock();
    if (!TRY(read_cached_pages(file, *range, true, stop_token)).empty()) return {};
    lock = TRY(lock_unless_aborted(file.mapping_mutex));
    if (file.fault_index != fault_index) return {};
  }
  if (file.mapping && !file.mapping->has_retained_pages()) {
    end_mapping(file);
  }
  return {};
}

Result<std::vector<std::byte>> FileCache::read_cached_pages(FileNode& file, ByteRange range,
                                                            bool should_evict,
                                                            const std::stop_token& stop_token) {
  auto content =
      (should_evict ? client_.evict_pages(file.node_id, range.offset, range.size, stop_token)
                    : Result<void>())
          .and_then([&] {
            return client_.read_cached_pages(file.node_id, range.offset, range.size, stop_token);
          });
  close_if_unmapped(file);
  return content;
}

void FileCache::close_if_unmapped(FileNode& file) {
  if (!file.has_mapping) client_.close_file(file.node_id);
}

// The kernel sends the READ of a page only after the page's write-back has ended.
Result<size_t> FileCache::refuse_own_read(FileNode& file, ByteRange range,
                                          const PrepareWait& prepare_wait) {
  prepare_wait();
  dropped_pages_.record_read(file, range);
  const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  file.forget_absent_pages(range);
  return make_error(ENODATA);
}

Result<void> FileCache::write_back_dirty_pages(FileNode& file, const PrepareWait& prepare_wait,
                                               std::chrono::milliseconds timeout) {
  if (!file.has_mapping) return {};
  const Result<void> result = client_.write_back_files({file.node_id}, prepare_wait(), timeout);
  close_if_unmapped(file);
  return result ? save_retained_stores(file.inode, prepare_wait)
                : flush_dirty_pages(file, prepare_wait);
}

FileCache::FileList FileCache::list_mapped_files() {
  FileList files;
  if (!has_mappings()) return files;
  std::ranges::copy_if(*list_paged_files(), std::back_inserter(files),
                       [](const auto& file) { return file->has_mapping.load(); });
  return files;
}

Result<void> FileCache::save_all_stores(const PrepareWait& prepare_wait) {
  if (!has_mappings()) return {};
  const FileList files = list_mapped_files();
  std::vector<uint64_t> node_ids(files.size());
  std::ranges::transform(files, node_ids.begin(), &FileNode::node_id);
  const bool is_written =
      client_.write_back_files(std::move(node_ids), prepare_wait(), {}).has_value();
  for (const auto& file : files) close_if_unmapped(*file);
  for (const auto& file : files) {
    if (!is_written) TRY(flush_dirty_pages(*file, prepare_wait));
  }
  return save_retained_stores(std::nullopt, prepare_wait);
}

Result<void> FileCache::flush_all_dirty_pages(const PrepareWait& prepare_wait) {
  TRY(save_all_stores(prepare_wait));
  const FileList files = list_mapped_files();
  std::vector<std::pair<uint64_t, FileNode*>> latest_faults;
  for (const auto& file : files) latest_faults.emplace_back(file->fault_index, file.get());
  // The lock's next holder may map these files.
  std::vector<std::pair<uint64_t, FileNode*>> selected(
      std::min(files.size(), kMaxEvictedFileCount));
  std::ranges::partial_sort_copy(latest_faults, selected, std::greater());
  for (const auto& [fault_index, file] : selected) {
    if (++file->unlock_count <= kMaxEvictingUnlockCount) {
      std::ignore = end_unused_mapping(*file, prepare_wait);
    }
  }
  return {};
}

}  // namespace poolfs::fuse

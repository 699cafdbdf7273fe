// The pages that the kernel reads, and their invalidation.
#include "frontend/fuse/page_cache/file_cache.h"

#include <fcntl.h>

#include "common/exponential_backoff.h"
#include "common/thread/thread_group.h"
#include "frontend/caller/write_inspection.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

using namespace std::chrono_literals;

// Ends a wait that has no slot or thread left for the requests on which it depends.
constexpr std::chrono::milliseconds kExhaustionTimeout{1000};
// A RELEASE occupies one of the slots that the READs of an eviction need.
constexpr uint32_t kMaxEvictingReleaseCount = 4;
constexpr uint64_t kUnknownVersion = UINT64_MAX;
// The holder of the inode's lock may be waiting for the page of the READ.
constexpr std::chrono::milliseconds kZeroingTimeout{200};

// True if a byte of `range` is not zero. `content` starts at `offset`, and covers `range`.
bool has_data(std::span<const std::byte> content, uint64_t offset, ByteRange range) {
  return range.size > 0 && std::ranges::any_of(content.subspan(range.offset - offset, range.size),
                                               [](std::byte byte) { return byte != std::byte{0}; });
}

}  // namespace

void FileCache::add_handle(FileNode& file, bool is_read_write) {
  ++file.handle_count;
  if (is_read_write) ++file.read_write_handle_count;
  if (!file.was_paged && !file.was_opened_for_reading) return;
  const std::scoped_lock lock(mutex_);
  add_paged_file(file);
}

void FileCache::remove_handle(FileNode& file, bool is_read_write) {
  const bool was_last = --file.handle_count == 0;
  if (was_last) file.update_size(std::mem_fn(&CachedSize::confirm_extension));
  if (was_last && (file.was_paged || file.was_opened_for_reading)) {
    const std::scoped_lock lock(mutex_);
    if (file.handle_count == 0) paged_files_.erase(file.shared_from_this());
    paged_file_list_.reset();
  }
  if (!is_read_write || --file.read_write_handle_count > 0) return;
  const std::scoped_lock lock(file.mapping_mutex);
  end_closed_mapping(file);
}

void FileCache::end_closed_mapping(FileNode& file) {
  if (file.mapping && file.mapping->has_retained_pages()) return;
  if (file.read_write_handle_count > 0 || !std::exchange(file.was_mapped, false)) return;
  --mapped_file_count_;
  dropped_pages_.remove_samples(&file);
  if (!file.mapping) return;
  file.has_uncopied_pages = true;
  end_mapping(file);
}

void FileCache::release_handle(const Handle& handle, const PrepareWait& prepare_wait) {
  FileNode& file = *handle.node;
  if (file.has_mapping) prepare_wait();
  if (handle.is_read_write) check_dropped_pages(file, prepare_wait);
  remove_handle(file, handle.is_read_write);
  if (!handle.is_read_write || !file.has_mapping) return;
  // Otherwise the update thread does this.
  if (++evicting_release_count_ <= kMaxEvictingReleaseCount) {
    std::ignore = end_unused_mapping(file, prepare_wait);
  }
  --evicting_release_count_;
}

void FileCache::end_mapping(FileNode& file) {
  file.has_mapping = false;
  client_.close_file(file.node_id);
  file.mapping.reset();
}

// The kernel's own invalidation follows the reply by any length of time, and could hit pages that
// another thread has pinned by then. With O_RDWR, the pages without a copy go now, since a later
// change of the file could not be compared with them.
bool FileCache::prepare_pages_for_open(const Handle& handle, const PrepareWait& prepare_wait) {
  FileNode& file = *handle.node;
  const bool may_have_refused_stores = handle.file.get_initial_attributes().is_immutable &&
                                       file.read_write_handle_count > 0 && file.was_paged;
  if (may_have_refused_stores || (handle.is_read_write && file.has_uncopied_pages)) {
    prepare_wait();
    const auto lock = lock_unless_aborted(file.mapping_mutex);
    if (!lock) return false;
    if (may_have_refused_stores || file.has_uncopied_pages) start_invalidation(file, kWholeFile);
  }
  return synchronize_pages(file, handle.file.get_initial_attributes(), prepare_wait).has_value();
}

// mmap() drops the file's pages, so one that was read without an O_RDWR handle takes no store.
Result<size_t> FileCache::read_pages(FileNode& file, File& source, uint64_t offset,
                                     std::span<std::byte> buffer, const PrepareWait& prepare_wait) {
  {
    const std::scoped_lock lock(mutex_);
    if (!file.was_paged) file.invalidation_count = std::make_shared<std::atomic<uint32_t>>();
    file.was_paged = true;
    add_paged_file(file);
  }
  const Caller caller{.stop_token = prepare_wait()};
  if (file.read_write_handle_count > 0) confirm_zeroing(file, source, caller, offset, buffer);
  const InitialSize initial_size =
      read_initial_size(file, {offset, buffer.size()}, caller.stop_token);
  auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  dropped_pages_.record_read(file, {offset, buffer.size()});
  const ByteRange range{offset, buffer.size()};
  TRY(wait_for_stable_mapping_lock(file, range, lock, caller.stop_token));
  const bool is_first_read = !file.mapping;
  bool is_writable = file.read_write_handle_count > 0;
  if (is_writable && is_first_read) is_writable = TRY(take_mapping_lock(file, range, lock, caller));
  if (is_writable) {
    Result<size_t> size = read_mapped_pages(file, source, caller, offset, buffer, initial_size);
    if (!size && size.error().code == EIO && !size.error().is_outage &&
        TRY(file.mapping->has_lost_mapping_lock(caller))) {
      is_writable = TRY(take_mapping_lock(file, range, lock, caller));
      if (is_writable) size = read_mapped_pages(file, source, caller, offset, buffer, initial_size);
    }
    if (is_writable) {
      lock.unlock();
      if (size && is_first_read) prepare_client(file, caller.stop_token);
      return size;
    }
  }
  TRY(reset_content_version(file, caller));
  file.has_uncopied_pages = true;
  lock.unlock();
  const uint64_t visible_size = file.copy_size().get_current_lower_bound();
  Result<size_t> size = source.read(caller, offset, buffer);
  // The kernel zeroes the bytes beyond its size when a local call extends the file.
  if (size && (offset + *size > visible_size ||
               has_data(buffer, offset, file.find_zeroed_range({offset, *size})))) {
    file.content_version = kUnknownVersion;
  }
  return size;
}

void FileCache::confirm_zeroing(FileNode& file, File& source, const Caller& caller, uint64_t offset,
                                std::span<std::byte> buffer) {
  ByteRange range = file.find_zeroed_range({offset, buffer.size()});
  if (range.size == 0) return;
  range.size = source.read(caller, range.offset, buffer.first(range.size)).value_or(0);
  if (!has_data(buffer, range.offset, range)) return;
  // The fault may be part of a write that holds the inode's lock.
  if (file.clear_zeroed_range_if([](uint32_t thread_id) {
        return is_thread_waiting_for_event(thread_id, kInspectionTimeout);
      })) {
    return;
  }
  DeadlockTimer timer = client_.start_timer(caller.stop_token, kZeroingTimeout);
  auto inode_lock = client_.start_locking_inode(file.node_id).result;
  const uint32_t serial_number = source.get_initial_attributes().serial_number;
  for (ExponentialBackoff<std::chrono::microseconds> backoff(100us, 10ms);
       inode_lock.valid() &&
       inode_lock.wait_for(backoff.take_delay()) != std::future_status::ready &&
       timer.check_expiry();) {
    // Such a call keeps the inode's lock until this READ has unlocked its pages.
    if (is_thread_blocked_in_resize(file.get_zeroing_thread_id(), serial_number, kZeroingTimeout))
      return;
  }
}

Result<uint64_t> FileCache::load_content_version(FileNode& file, const Caller& caller) {
  return TRY(file_system_.get_attributes(caller, file.inode)).content_version;
}

Result<void> FileCache::reset_content_version(FileNode& file, const Caller& caller) {
  if (file.mapping || file.has_uncopied_pages) return {};
  file.content_version = TRY(load_content_version(file, caller));
  return {};
}

Result<size_t> FileCache::read_mapped_pages(FileNode& file, File& source, const Caller& caller,
                                            uint64_t offset, std::span<std::byte> buffer,
                                            const InitialSize& initial_size) {
  file.fault_index = ++fault_count_;
  const uint64_t visible_size = std::min(std::max(initial_size.applied, initial_size.lower_bound),
                                         file.find_pending_truncation());
  TRY(write_retained_pages(file, caller));
  const size_t size = TRY(file.mapping->read_pages(caller, offset, buffer, visible_size, &source));
  const uint64_t end = offset + size;
  if (end > std::min(visible_size, initial_size.applied)) file.content_version = kUnknownVersion;
  if (std::min(end, visible_size) > initial_size.applied)
    file.mapping->mark_old_size(initial_size.applied);
  if (const ByteRange zeroed = file.find_zeroed_range({offset, size});
      has_data(buffer, offset, zeroed)) {
    file.mapping->mark_zeroable(zeroed);
    file.content_version = kUnknownVersion;
  }
  if (end > initial_size.upper_bound) invalidate_extension(file, initial_size.upper_bound);
  return size;
}

void FileCache::invalidate_extension(FileNode& file, uint64_t old_size) {
  const uint64_t size = file.copy_size().get_upper_bound();
  if (size > old_size) start_invalidation(file, {old_size, size - old_size});
}

void FileCache::start_invalidation(FileNode& file, ByteRange range) {
  invalidator_.start_invalidation(file.node_id, range.offset, range.size, file.invalidation_count);
  if (range.size == kWholeFile.size) file.has_uncopied_pages = false;
  if (file.mapping) file.mapping->mark_invalidated(range);
}

Result<void> FileCache::wait_for_invalidations(FileNode& file, const PrepareWait& prepare_wait,
                                               std::optional<std::chrono::milliseconds> timeout) {
  if (!file.has_invalidations()) return {};
  return invalidator_.wait_for_invalidations(prepare_wait(), timeout);
}

Result<void> FileCache::invalidate_pages(FileNode& file, ByteRange range,
                                         const PrepareWait& prepare_wait) {
  if (!file.has_pages()) return {};
  prepare_wait();
  auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
  if (file.mapping) file.mapping->mark_overwritten(range);
  start_invalidation(file, range);
  lock.unlock();
  return wait_for_background_requests(
      prepare_wait(), [&](DeadlockTimer& timer) { return wait_for_invalidations(file, timer); });
}

// Asynchronous WRITEs that wait here occupy the slots that a write-back or a READ needs.
Result<void> FileCache::wait_for_background_requests(
    const std::stop_token& stop_token, const std::function<Result<void>(DeadlockTimer&)>& wait) {
  const BackgroundLimit::Waiter waiter(background_limit_);
  while (true) {
    DeadlockTimer timer = client_.start_timer(stop_token, kExhaustionTimeout);
    Result<void> result = wait(timer);
    if (result || result.error().code != ETIMEDOUT || background_limit_.is_exhausted() ||
        ThreadGroup::is_any_group_exhausted()) {
      return result;
    }
  }
}

Result<void> FileCache::wait_for_invalidations(FileNode& file, DeadlockTimer& timer) {
  const PrepareWait prepare_wait = [&] { return timer.get_stop_token(); };
  while (true) {
    Result<void> result = wait_for_invalidations(file, prepare_wait, DeadlockTimer::kInterval);
    if (result || result.error().code != ETIMEDOUT) return result;
    TRY(timer.check_expiry());
  }
}

// A local change that has committed but not yet advanced `content_version` costs a comparison.
Result<void> FileCache::synchronize_pages(FileNode& file, const Attributes& attributes,
                                          const PrepareWait& prepare_wait) {
  if (file.has_pages() && file.content_version != attributes.content_version) {
    const Caller caller{.stop_token = prepare_wait()};
    const auto lock = TRY(lock_unless_aborted(file.mapping_mutex));
    uint64_t old_version = file.content_version;
    const uint64_t version = TRY(load_content_version(file, caller));
    if (version != old_version && version != file.content_version) {
      if (file.has_uncopied_pages) start_invalidation(file, kWholeFile);
      if (file.mapping) {
        for (const ByteRange range : TRY(file.mapping->find_outdated_ranges(caller))) {
          start_invalidation(file, range);
        }
      }
      file.content_version.compare_exchange_strong(old_version, version);
    }
  }
  return wait_for_invalidations(file, prepare_wait);
}

Result<void> FileCache::synchronize_file(FileNode& file, const Attributes& attributes,
                                         const PrepareWait& prepare_wait) {
  TRY(synchronize_size(file, attributes, prepare_wait));
  return synchronize_pages(file, attributes, prepare_wait);
}

void FileCache::add_paged_file(FileNode& file) {
  if (paged_files_.insert(file.shared_from_this()).second) paged_file_list_.reset();
}

std::shared_ptr<const FileCache::FileList> FileCache::list_paged_files() {
  const std::scoped_lock lock(mutex_);
  if (!paged_file_list_) {
    paged_file_list_ = std::make_shared<FileList>(paged_files_.begin(), paged_files_.end());
  }
  return paged_file_list_;
}

Result<FileCache::FileList> FileCache::list_outdated_files(const Caller& caller,
                                                           const FileNode* excluded_file) {
  const auto files = list_paged_files();
  if (files->size() == 1 && files->front().get() == excluded_file) return FileList();
  std::vector<ContentState> states(files->size());
  std::ranges::transform(*files, states.begin(), &FileNode::copy_content_state);
  TRY(MountSupport::update_content_states(file_system_, caller, states));
  FileList outdated_files;
  for (size_t index = 0; index < files->size(); ++index) {
    const auto& file = (*files)[index];
    if (file.get() != excluded_file && !file->record_content_state(states[index]))
      outdated_files.push_back(file);
  }
  return outdated_files;
}

Result<void> FileCache::synchronize_outdated_file(FileNode& file, const PrepareWait& prepare_wait) {
  const auto load_attributes = [&] {
    return file_system_.get_attributes({.stop_token = prepare_wait()}, file.inode);
  };
  Result<void> result = load_attributes().and_then([&](const Attributes& attributes) {
    // A mapping that has had no fault yet depends on the size too.
    return file.has_pages() ? synchronize_file(file, attributes, prepare_wait)
                            : refresh_attributes(file, attributes, prepare_wait).map([](bool) {});
  });
  if (result || result.error().is_outage) return result;
  // A file that is damaged, or has been closed and freed meanwhile, fails only its own requests.
  const Result<Attributes> attributes = load_attributes();
  return attributes || attributes.error().is_outage || attributes.error().code == EINTR
             ? result
             : Result<void>();
}

Result<void> FileCache::synchronize_all_pages(const PrepareWait& prepare_wait) {
  for (const auto& file : TRY(list_outdated_files({})))
    TRY(synchronize_outdated_file(*file, prepare_wait));
  return {};
}

}  // namespace poolfs::fuse

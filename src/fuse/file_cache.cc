#include "fuse/file_cache.h"

#include <fcntl.h>

#include <thread>

#include "common/interruptible_sleep.h"

namespace poolfs::fuse {
namespace {

using Clock = WritableMapping::Clock;

constexpr size_t kMaxCopiedPageCount = (size_t{256} << 20) / kBlockSize;
// Before Linux 6.16, munmap() and an invalidation do not wait for a write-back that has started.
// Its WRITEs arrive back to back, so a pause of this length shows that they have ended.
constexpr std::chrono::milliseconds kWriteBackPause{5};

// Asynchronous WRITEs that wait for an invalidation can occupy every slot that its write-back
// needs.
constexpr std::chrono::milliseconds kRangeTimeout{1000};

constexpr std::chrono::milliseconds kPollInterval{1};
constexpr int kMaxLocalChangeWaitCount = 1000;

// Runs `change` with a copy of the file's content version, which `change` may advance.
template <typename Change>
auto track_content_version(FileNode& file, const Change& change) {
  uint64_t old_version = file.content_version;
  uint64_t version = old_version;
  auto result = change(version);
  file.content_version.compare_exchange_strong(old_version, version);
  return result;
}

// One pass writes each page at most once, which bounds the wait if others keep starting new ones.
void wait_for_write_back(FileNode& file) {
  std::optional<uint64_t> final_count;
  while (true) {
    std::unique_lock lock(file.mapping_mutex);
    if (!file.mapping) return;
    const uint64_t count = file.mapping->count_written_pages();
    if (!final_count) final_count = count + file.mapping->count_pages();
    const auto end_time = file.mapping->get_write_time() + kWriteBackPause;
    if (count >= *final_count || end_time <= Clock::now()) return;
    lock.unlock();
    std::this_thread::sleep_until(end_time);
  }
}

}  // namespace

void FileCache::add_handle(FileNode& file, bool is_read_write) {
  ++file.handle_count;
  if (is_read_write) ++file.read_write_handle_count;
}

void FileCache::remove_handle(FileNode& file, bool is_read_write) {
  if (--file.handle_count == 0 && file.page_read_count > 0) {
    const std::scoped_lock lock(mutex_);
    if (file.handle_count == 0) paged_files_.erase(file.shared_from_this());
  }
  if (!is_read_write || --file.read_write_handle_count > 0) return;
  const std::scoped_lock lock(file.mapping_mutex);
  if (file.read_write_handle_count > 0 || !file.mapping) return;
  file.has_mapping = false;
  --mapping_count_;
  client_.close_file(file.node_id);
  file.mapping.reset();
}

void FileCache::report_attributes(FileNode& file, const Attributes& attributes,
                                  CachedSize::Clock::time_point start_time) {
  file.set_permissions(attributes);
  file.update_size([&](CachedSize& size) { size.add_report(attributes.size, start_time); });
}

// mmap() drops the file's pages, so one that was read without an O_RDWR handle takes no store.
Result<size_t> FileCache::read_pages(FileNode& file, File& source, uint64_t offset,
                                     std::span<std::byte> buffer, const PrepareWait& prepare_wait) {
  {
    const std::scoped_lock lock(mutex_);
    paged_files_.insert(file.shared_from_this());
  }
  const Caller caller{.stop_token = prepare_wait()};
  std::unique_lock lock(file.mapping_mutex);
  if (!file.has_pages()) {
    file.content_version = TRY(file_system_.get_attributes(caller, file.inode)).content_version;
  }
  const uint64_t read_index = ++file.page_read_count;
  if (file.read_write_handle_count == 0) {
    lock.unlock();
    return source.read(caller, offset, buffer);
  }
  if (!file.mapping) {
    Result<File> writer = file_system_.open(caller, file.inode, O_RDWR);
    // The file has become immutable. Loads still work, and a write-back fails.
    if (!writer && writer.error().code == EPERM) return source.read(caller, offset, buffer);
    file.mapping = std::make_unique<WritableMapping>(TRY(std::move(writer)));
    file.has_mapping = true;
    ++mapping_count_;
  }
  return track_content_version(file, [&](uint64_t& version) {
    return file.mapping->read_pages(caller, offset, buffer, read_index,
                                    file.copy_size().get_upper_bound(), version);
  });
}

Result<void> FileCache::write_pages(FileNode& file, uint64_t offset,
                                    std::span<const std::byte> data,
                                    const PrepareWait& prepare_wait) {
  const Caller caller{.stop_token = prepare_wait()};
  const std::scoped_lock lock(file.mapping_mutex);
  if (!file.mapping) return make_error(EIO, "the kernel wrote back a page that it never read");
  return track_content_version(file, [&](uint64_t& version) {
    return file.mapping->write_pages(caller, offset, data, version);
  });
}

Result<void> FileCache::invalidate_pages(FileNode& file, uint64_t offset, uint64_t size,
                                         const PrepareWait& prepare_wait) {
  if (!file.has_pages()) return {};
  const std::stop_token stop_token = prepare_wait();
  const uint64_t read_count = file.page_read_count;
  const bool is_whole_file = offset == 0 && size == 0;
  if (is_whole_file) wait_for_write_back(file);
  TRY(invalidator_.invalidate_pages(file.node_id, offset, size, stop_token,
                                    is_whole_file ? std::nullopt : std::optional(kRangeTimeout)));
  if (!is_whole_file) return {};
  const std::scoped_lock lock(file.mapping_mutex);
  file.invalidated_read_count = std::max<uint64_t>(file.invalidated_read_count, read_count);
  if (file.mapping) file.mapping->mark_pages_dropped(read_count);
  return {};
}

Result<void> FileCache::save_stores(FileNode& file, const PrepareWait& prepare_wait) {
  return file.has_mapping ? invalidate_pages(file, 0, 0, prepare_wait) : Result<void>();
}

Result<void> FileCache::write_back_stores(FileNode& file, const PrepareWait& prepare_wait,
                                          std::optional<std::chrono::milliseconds> timeout) {
  if (!file.has_mapping || !file.has_pages()) return {};
  Result<void> result = client_.write_back_file(file.node_id, prepare_wait(), timeout);
  // The mapping may have ended before the descriptor was opened.
  if (!file.has_mapping) client_.close_file(file.node_id);
  return result;
}

Result<void> FileCache::limit_memory(FileNode& file, const PrepareWait& prepare_wait) {
  std::unique_lock lock(file.mapping_mutex);
  if (!file.mapping || file.mapping->count_pages() <= kMaxCopiedPageCount) return {};
  file.mapping->forget_dropped_pages();
  if (file.mapping->count_pages() <= kMaxCopiedPageCount) return {};
  const uint64_t read_index = file.mapping->get_median_read_index();
  const std::vector<WritableMapping::ByteRange> ranges = file.mapping->find_ranges(read_index);
  lock.unlock();
  wait_for_write_back(file);
  for (const auto [offset, size] : ranges) {
    TRY(invalidator_.invalidate_pages(file.node_id, offset, size, prepare_wait(), std::nullopt));
  }
  lock.lock();
  if (file.mapping) file.mapping->mark_pages_dropped(read_index);
  return {};
}

Result<Attributes> FileCache::set_modify_time(FileNode& file, bool is_truncation,
                                              const std::function<Result<Attributes>()>& set_time,
                                              const PrepareWait& prepare_wait) {
  if (!file.has_mapping) return set_time();
  prepare_wait();
  std::unique_lock lock(file.mapping_mutex);
  const Attributes attributes = TRY(set_time());
  if (file.mapping) file.mapping->keep_modify_time(file.page_read_count);
  lock.unlock();
  // A later store then reads its page again, and so sets the time.
  if (!is_truncation) TRY(save_stores(file, prepare_wait));
  return attributes;
}

// An invalidation that is not needed, or comes late, can drop a page that a read() is filling.
Result<void> FileCache::synchronize_pages(FileNode& file, const Attributes& attributes,
                                          const PrepareWait& prepare_wait) {
  if (!file.has_pages() || file.content_version == attributes.content_version) return {};
  const Caller caller{.stop_token = prepare_wait()};
  // At shutdown, a background thread that holds the mutex stops only after every request has.
  std::unique_lock synchronization_lock(file.synchronization_mutex, std::defer_lock);
  while (!synchronization_lock.try_lock()) {
    if (!sleep_unless_stopped(kPollInterval, caller.stop_token)) return make_error(EINTR);
  }
  for (int count = 0; file.has_pages(); ++count) {
    std::unique_lock lock(file.mapping_mutex);
    uint64_t old_version = file.content_version;
    const uint64_t version = TRY(file_system_.get_attributes(caller, file.inode)).content_version;
    if (version == old_version || version == file.content_version) break;
    const bool may_be_local = file.local_change_count > 0 || file.content_version != old_version;
    lock.unlock();
    if (!may_be_local || count == kMaxLocalChangeWaitCount) {
      TRY(invalidate_pages(file, 0, 0, prepare_wait));
      file.content_version.compare_exchange_strong(old_version, version);
      break;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

Result<void> FileCache::synchronize_file(FileNode& file, const Attributes& attributes,
                                         const PrepareWait& prepare_wait) {
  const CachedSize size = file.copy_size();
  if (!size.is_exactly(attributes.size) || !file.has_permissions_of(attributes)) {
    Result<void> result = refresh_size(file, prepare_wait);
    if (!result && size.get_latest() != attributes.size) return result;
  }
  return synchronize_pages(file, attributes, prepare_wait);
}

std::vector<std::shared_ptr<FileNode>> FileCache::copy_paged_files() {
  const std::scoped_lock lock(mutex_);
  return {paged_files_.begin(), paged_files_.end()};
}

Result<void> FileCache::save_all_stores(const PrepareWait& prepare_wait) {
  if (!has_mappings()) return {};
  for (const auto& file : copy_paged_files()) {
    // A notification works even if the mount point no longer leads to the mount.
    if (!write_back_stores(*file, prepare_wait, std::nullopt))
      TRY(save_stores(*file, prepare_wait));
  }
  return {};
}

Result<void> FileCache::synchronize_all_pages(const PrepareWait& prepare_wait) {
  for (const auto& file : copy_paged_files()) {
    if (!file->has_pages()) continue;
    // A file that has been freed or is damaged fails its own requests.
    const Result<Attributes> attributes = file_system_.get_attributes({}, file->inode);
    if (attributes) TRY(synchronize_file(*file, *attributes, prepare_wait));
  }
  return {};
}

Result<void> FileCache::refresh_size(FileNode& file, const PrepareWait& prepare_wait) {
  const uint64_t change_count = file.copy_size().get_change_count();
  const bool may_be_truncated = file.may_have_truncating_open();
  const Result<uint64_t> kernel_size = client_.refresh_size(file.node_id, prepare_wait());
  if (!kernel_size) {
    return make_error(ESTALE, "cannot give the kernel a file's new size: {}",
                      describe_error(kernel_size.error()));
  }
  file.update_size([&](CachedSize& size) {
    // The kernel has discarded the size 0, and takes it from the reply to the OPEN.
    if (may_be_truncated && size.is_exactly(0)) return;
    // The lookup of the refresh is one change.
    if (size.get_change_count() == change_count + 1) size.supersede(*kernel_size);
  });
  return {};
}

}  // namespace poolfs::fuse

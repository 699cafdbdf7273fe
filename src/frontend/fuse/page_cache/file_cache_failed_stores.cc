// The stores whose saving has failed. The kernel sends their pages no second time.
#include <spdlog/spdlog.h>

#include "frontend/fuse/page_cache/file_cache.h"

namespace poolfs::fuse {

void FileCache::record_loss(FileNode& file, const Error& error) {
  file.write_back_errno = error.code;
  if (file.write_back_error_count++ == file.reported_error_count) {
    spdlog::warn("cannot write back the file with st_ino {}: {}",
                 file.copy_attributes().serial_number, describe_error(error));
  }
  // An immutable file was published before these stores, so a further name lacks nothing.
  if (error.code == EPERM) return;
  const std::scoped_lock lock(mutex_);
  lost_store_errnos_[file.inode] = error.code;
  lossy_inode_count_ = lost_store_errnos_.size();
}

void FileCache::record_saving_outcome(FileNode& file) {
  if (const std::optional<WritableMapping::Loss> loss = file.mapping->take_loss()) {
    for (const ByteRange range : loss->discarded_ranges) start_invalidation(file, range);
    record_loss(file, loss->error);
    if (!loss->discarded_ranges.empty()) {
      ++file.discard_count;
      file.should_fail_status = true;
    }
  }
  const std::scoped_lock lock(mutex_);
  if (file.mapping->has_retained_pages()) {
    retaining_files_.insert(file.shared_from_this());
  } else {
    retaining_files_.erase(file.shared_from_this());
  }
  retaining_file_count_ = retaining_files_.size();
}

void FileCache::check_dropped_pages(FileNode& file, const PrepareWait& prepare_wait) {
  if (!dropped_pages_.has_samples()) return;
  if (dropped_pages_.detect_loss(file, prepare_wait)) {
    record_loss(file, {EIO, "the kernel dropped a page while a direct read was filling it"});
  }
  close_if_unmapped(file);
}

Result<void> FileCache::write_retained_pages(FileNode& file, const Caller& caller) {
  if (!file.mapping || !file.mapping->has_retained_pages()) return {};
  Result<void> result = file.mapping->write_retained_pages(caller, file.copy_lock_holders());
  record_saving_outcome(file);
  return result;
}

FileCache::FileList FileCache::list_retaining_files(std::optional<InodeNumber> inode) {
  FileList files;
  if (!has_retained_stores()) return files;
  const std::scoped_lock lock(mutex_);
  std::ranges::copy_if(retaining_files_, std::back_inserter(files),
                       [&](const auto& file) { return !inode || file->inode == *inode; });
  return files;
}

Result<void> FileCache::save_retained_stores(std::optional<InodeNumber> inode,
                                             const PrepareWait& prepare_wait) {
  for (const auto& file : list_retaining_files(inode)) {
    const Caller caller{.stop_token = prepare_wait()};
    const auto lock = TRY(lock_unless_aborted(file->mapping_mutex));
    TRY(write_retained_pages(*file, caller));
    end_closed_mapping(*file);
  }
  return {};
}

void FileCache::save_or_discard_retained_stores(const PrepareWait& prepare_wait) {
  for (const auto& file : list_retaining_files(std::nullopt)) {
    const Caller caller{.stop_token = prepare_wait()};
    const std::scoped_lock lock(file->mapping_mutex);
    if (!write_retained_pages(*file, caller)) {
      file->mapping->discard_retained_pages(
          {EIO, "a lock or the mount has ended during an outage"});
      record_saving_outcome(*file);
    }
    end_closed_mapping(*file);
  }
}

bool FileCache::has_failed_stores(InodeNumber inode) {
  if (!has_failed_stores()) return false;
  if (!list_retaining_files(inode).empty()) return true;
  const std::scoped_lock lock(mutex_);
  return lost_store_errnos_.contains(inode);
}

Result<void> FileCache::take_status_error(FileNode& file) {
  if (!file.should_fail_status.exchange(false) || !has_failed_stores(file.inode)) return {};
  return make_error(file.write_back_errno, "stores through a mapping have been lost");
}

Result<void> FileCache::take_lost_store_error(InodeNumber inode) {
  if (lossy_inode_count_ == 0) return {};
  const std::scoped_lock lock(mutex_);
  const auto element = lost_store_errnos_.extract(inode);
  lossy_inode_count_ = lost_store_errnos_.size();
  if (element.empty()) return {};
  return make_error(element.mapped(), "stores through a mapping may have been lost");
}

}  // namespace poolfs::fuse

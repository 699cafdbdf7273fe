#include "library/visibility_model.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/bits.h"

namespace poolfs::test {
namespace {

using enum OperationKind;

size_t get_other_host(size_t host_index) { return 1 - host_index; }

bool is_copy(const Operation& operation) {
  return operation.kind == kCopyRange || operation.kind == kSendFile;
}

bool is_shared_store(const Operation& operation) {
  return operation.kind == kStore && operation.flags == MAP_SHARED;
}

bool is_append(const Operation& operation) {
  if (operation.kind != kWriteThrough) {
    return operation.kind == kAppend || operation.kind == kAppendAndTell;
  }
  return operation.flags == RWF_APPEND ||
         (operation.has_append_flag && operation.flags != kRwfNoAppend);
}

}  // namespace

bool VisibilityModel::ByteRange::overlaps_any(const std::vector<ByteRange>& others) const {
  return std::ranges::any_of(others, [&](const ByteRange& other) { return overlaps(other); });
}

VisibilityModel::ByteRange VisibilityModel::ByteRange::align_to_pages() const {
  return {start - start % kPageSize, end == kNoEnd ? end : round_up(end, kPageSize)};
}

VisibilityModel::Access VisibilityModel::get_access(const Operation& operation, uint64_t size) {
  const ByteRange range{operation.offset, operation.offset + operation.length};
  if (is_append(operation)) return {{size, kNoEnd}, true, operation.kind == kAppendAndTell};
  switch (operation.kind) {
    case kRead:
    case kReadThrough:
      return {range, false,
              operation.kind == kReadThrough && operation.interface != IoInterface::kSystemCall};
    case kLoad:
      return {range, false, true};
    case kStore:
      if (is_shared_store(operation)) return {range, true, true};
      // A private store copies whole pages.
      return {range.align_to_pages(), false, true};
    case kWrite:
    case kWriteThrough:
    case kCopyRange:
    case kSendFile:
    case kPunchHole:
      return {range, true};
    case kTruncate:
    case kTruncateHandle:
      return {{operation.offset, kNoEnd}};
    case kOpen:
      return {{0, (operation.flags & O_TRUNC) != 0 ? kNoEnd : 0}};
    // Saving a store sets the mtime.
    case kSetTime:
    case kSetHandleTime:
    case kGetAttributes:
      return {{0, kNoEnd}};
    default:
      return {};
  }
}

bool VisibilityModel::may_extend_file(const Operation& operation, uint64_t size) {
  switch (operation.kind) {
    case kTruncate:
    case kTruncateHandle:
      return operation.offset > size;
    case kAllocate:
      return operation.offset + operation.length > size;
    case kStore:
    case kPunchHole:
      return false;
    default:
      const Access access = get_access(operation, size);
      return access.is_change && access.range.end > size;
  }
}

struct stat VisibilityModel::get_handle_status(size_t handle_index) const {
  return get_status(handles_.at(handle_index).get_descriptor());
}

std::optional<struct stat> VisibilityModel::find_file_status(const Operation& operation) const {
  if (uses_handle(operation.kind)) return get_handle_status(operation.handle_index);
  struct stat status {};
  if (lstat((tmpfs_ / operation.path).c_str(), &status) != 0) return std::nullopt;
  return status;
}

std::vector<size_t> VisibilityModel::list_handles(ino_t inode, size_t host_index) const {
  std::vector<size_t> indices;
  for (const auto& [index, handle] : handles_) {
    if (host_indices_[index] == host_index && get_handle_status(index).st_ino == inode) {
      indices.push_back(index);
    }
  }
  return indices;
}

bool VisibilityModel::is_size_outdated(ino_t inode, size_t host_index) {
  return ByteRange{kNoEnd - 1, kNoEnd}.overlaps_any(files_[inode].outdated_ranges[host_index]);
}

void VisibilityModel::run_operation(Operation operation) {
  if (uses_handle(operation.kind)) fit_to_handles(operation);
  if (is_copy(operation)) {
    Operation read = operation;
    // Some kernels read the source of sendfile() into the page cache, as for a page fault.
    // copy_file_range() into a file that is open O_RDWR works like sendfile().
    const auto is_read_write = [this](size_t index) {
      return (fcntl(handles_.at(index).get_descriptor().get(), F_GETFL) & O_ACCMODE) == O_RDWR;
    };
    const bool is_splice =
        operation.kind == kSendFile ||
        std::ranges::any_of(
            list_handles(get_handle_status(operation.handle_index).st_ino, operation.host_index),
            is_read_write);
    read.kind = is_splice ? kLoad : kRead;
    read.host_index = host_indices_[operation.source_handle_index];
    prepare_access(read, get_handle_status(operation.source_handle_index).st_ino,
                   {{read.source_offset, read.source_offset + read.length}, false, true});
  }
  if (const auto status = find_file_status(operation)) {
    const uint64_t size = status->st_size;
    if (should_extend_dirty_page(operation, *status)) {
      run_and_record(operation);
      return save_extended_page(status->st_ino);
    }
    if (may_extend_file(operation, size))
      prepare_access(operation, status->st_ino, {{size, size}, true});
    prepare_access(operation, status->st_ino, get_access(operation, size));
  }
  run_and_record(operation);
}

// True for half of the operations that only add bytes to a page that the other host has not saved.
bool VisibilityModel::should_extend_dirty_page(const Operation& operation,
                                               const struct stat& status) {
  const FileState& file = files_[status.st_ino];
  const uint64_t size = status.st_size;
  const Access access = get_access(operation, size);
  return operation.seed / 4096 % 2 == 0 && may_extend_file(operation, size) && !access.uses_cache &&
         (!access.is_change || access.range.start >= size) &&
         host_indices_[file.storing_handle_index] != operation.host_index &&
         ByteRange{size, size}.align_to_pages().overlaps_any(file.unsaved_ranges);
}

// Rule 5. The error is optional, since the kernel may have saved the page before its extension.
// Each descriptor reports it.
void VisibilityModel::save_extended_page(ino_t inode) {
  const size_t host_index = host_indices_[files_[inode].storing_handle_index];
  for (const size_t handle_index : list_handles(inode, host_index)) {
    run_and_record({.kind = kCloseDuplicate,
                    .host_index = host_index,
                    .handle_index = handle_index,
                    .may_fail_write_back = true});
  }
}

void VisibilityModel::fit_to_handles(Operation& operation) {
  // Directories take none of the operations that use the page cache.
  if (!handles_.contains(operation.handle_index) ||
      (needs_descriptor(operation.kind) &&
       !S_ISREG(get_handle_status(operation.handle_index).st_mode))) {
    operation.kind = kOpen;
    operation.flags = (operation.seed % 4 == 0 ? O_RDONLY : O_RDWR) | O_CREAT;
    return;
  }
  operation.host_index = host_indices_[operation.handle_index];
  const struct stat status = get_handle_status(operation.handle_index);
  const uint64_t size = status.st_size;
  // Two changes in one page show a write-back that saves more than the stores.
  if (get_access(operation, size).is_change && operation.seed / 1024 % 2 == 0) {
    operation.length = 1 + operation.length % 100;
    const ByteRange& latest = files_[status.st_ino].latest_change;
    const bool is_before = latest.start >= operation.length && operation.seed / 2048 % 2 == 0;
    operation.offset = is_before ? latest.start - operation.length : std::min(latest.end, size);
  }
  if (is_copy(operation)) {
    fit_copy(operation);
  } else if (operation.kind == kStore) {
    operation.offset %= SystemCallFile::kMappingSize - operation.length;
    // The effect of a store between the end of the file and the end of its page is unspecified.
    if (operation.offset >= divide_up(size, kPageSize) * kPageSize && operation.seed % 8 == 0)
      return;
    if (size == 0) return;
    operation.offset %= size;
    operation.length = std::min(operation.length, size - operation.offset);
  } else if (operation.kind == kWrite || operation.kind == kWriteThrough ||
             operation.kind == kTruncateHandle) {
    fit_write(operation, status);
  }
}

void VisibilityModel::fit_copy(Operation& operation) const {
  if (!handles_.contains(operation.source_handle_index) ||
      !S_ISREG(get_handle_status(operation.source_handle_index).st_mode)) {
    operation.source_handle_index = operation.handle_index;
  }
  const struct stat source = get_handle_status(operation.source_handle_index);
  const bool is_same_file = source.st_ino == get_handle_status(operation.handle_index).st_ino;
  if (host_indices_[operation.source_handle_index] != operation.host_index) {
    // copy_file_range() fails with EXDEV between two mounts, and rule 2 could close the target.
    if (is_same_file) operation.source_handle_index = operation.handle_index;
    if (!is_same_file) operation.kind = kSendFile;
  }
  if (operation.kind == kSendFile && is_same_file) {
    // The result is unspecified if sendfile() reads bytes that it has written or added.
    const uint64_t size = source.st_size;
    if (operation.source_offset >= size) return;
    operation.length = std::min(operation.length, size - operation.source_offset);
    if (operation.offset + operation.length > operation.source_offset) {
      operation.offset = std::max(operation.offset, operation.source_offset + operation.length);
    }
  }
}

// At the size that the kernel has cached, a write and an append send the same request.
void VisibilityModel::fit_write(Operation& operation, const struct stat& status) {
  const FileState& file = files_[status.st_ino];
  const bool is_outdated = is_size_outdated(status.st_ino, operation.host_index);
  if (operation.seed % 3 == 0) {
    operation.offset = is_outdated ? file.known_sizes[operation.host_index] : status.st_size;
  }
  const bool is_at_former_end = operation.offset != static_cast<uint64_t>(status.st_size) &&
                                file.former_sizes.contains(operation.offset);
  operation.may_fail_once = operation.interface == IoInterface::kIoUring &&
                            (is_append(operation) ? is_outdated : is_at_former_end);
}

void VisibilityModel::run_and_record(const Operation& operation) {
  const size_t host_index = operation.host_index;
  if (operation.kind == kOpen && handles_.contains(operation.handle_index)) {
    run_on_handle(kClose, operation.handle_index);
  }
  const std::optional<struct stat> old_status = find_file_status(operation);
  if (!run_(operation)) return;
  if (operation.kind == kOpen) host_indices_[operation.handle_index] = host_index;
  if (!old_status) return;
  const ino_t inode = old_status->st_ino;
  switch (operation.kind) {
    case kClose:
    case kCloseDuplicate:
    case kSyncMapping:
    case kUnlock:
    case kGetAttributes:
      // msync() saves nothing through a read-only descriptor.
      if (operation.kind == kSyncMapping &&
          handles_.at(operation.handle_index).get_access_mode() != O_RDWR) {
        return;
      }
      return record_save(inode, host_index);
    case kOpen:
      record_change(operation, *old_status);
      [[fallthrough]];
    case kReopen:
    case kGetHandleAttributes:
    case kLock:
      return record_refresh(inode, host_index);
    default:
      if (uses_handle(operation.kind) || operation.kind == kTruncate) {
        record_change(operation, *old_status);
      }
  }
}

void VisibilityModel::record_change(const Operation& operation, const struct stat& old_status) {
  FileState& file = files_[old_status.st_ino];
  const size_t other_host_index = get_other_host(operation.host_index);
  std::vector<ByteRange>& outdated_ranges = file.outdated_ranges[other_host_index];
  const uint64_t old_size = old_status.st_size;
  const uint64_t size = find_file_status(operation).value().st_size;
  if (size != old_size) {
    if (!is_size_outdated(old_status.st_ino, other_host_index)) {
      file.known_sizes[other_host_index] = old_size;
    }
    file.former_sizes.insert(old_size);
    outdated_ranges.push_back({std::min(size, old_size), kNoEnd});
  }
  const Access access = get_access(operation, old_size);
  const bool can_extend =
      operation.kind == kAllocate ||
      (access.is_change && operation.kind != kPunchHole && operation.kind != kStore);
  if (is_size_outdated(old_status.st_ino, operation.host_index) && can_extend) {
    // The kernel extends its outdated size by the host's own writes.
    uint64_t& known_size = file.known_sizes[operation.host_index];
    const uint64_t end = (is_append(operation) ? known_size : operation.offset) + operation.length;
    file.former_sizes.insert(end);
    known_size = std::max(known_size, end);
  }
  if (access.is_change) {
    outdated_ranges.push_back(access.range);
    file.latest_change = access.range;
  }
  if (!is_shared_store(operation) || operation.offset >= size) return;
  file.unsaved_ranges.push_back(access.range);
  file.storing_handle_index = operation.handle_index;
  // tmpfs omits the update of the mtime that POSIX requires, unless the store causes a page fault.
  check_call(futimens(handles_.at(operation.handle_index).get_descriptor().get(), nullptr),
             "futimens");
}

void VisibilityModel::record_save(ino_t inode, size_t host_index) {
  FileState& file = files_[inode];
  if (host_indices_[file.storing_handle_index] == host_index) file.unsaved_ranges.clear();
}

void VisibilityModel::record_refresh(ino_t inode, size_t host_index) {
  FileState& file = files_[inode];
  file.outdated_ranges[host_index].clear();
  if (host_indices_[file.storing_handle_index] != host_index) {
    file.outdated_ranges[host_index] = file.unsaved_ranges;
  }
}

void VisibilityModel::prepare_access(const Operation& operation, ino_t inode,
                                     const Access& access) {
  const size_t host_index = operation.host_index;
  const FileState& file = files_[inode];
  const ByteRange pages = access.range.align_to_pages();
  if (host_indices_[file.storing_handle_index] != host_index &&
      (access.is_change ? pages : access.range).overlaps_any(file.unsaved_ranges)) {
    flush_dirty_pages(inode, operation.seed / 24);
  }
  if (operation.kind == kLoad || operation.kind == kStore) prepare_fault(inode, host_index);
  if (access.uses_cache && (is_shared_store(operation) ? pages : access.range)
                               .overlaps_any(file.outdated_ranges[host_index])) {
    const std::vector<size_t> indices = list_handles(inode, host_index);
    const uint64_t seed = operation.seed / 96;
    run_on_handle(std::array{kReopen, kGetHandleAttributes, kLock}[seed % 3],
                  indices.at(seed / 3 % indices.size()), static_cast<int>(seed / 12 % 3));
  }
  const bool is_truncation = operation.kind == kTruncate || operation.kind == kTruncateHandle ||
                             (operation.kind == kOpen && access.range.end > 0);
  if (!is_truncation) return;
  // A host cannot discard the private copies of pages that are cut off and added again unseen.
  for (const size_t index : list_handles(inode, get_other_host(host_index))) {
    run_on_handle(kUnmap, index, MAP_PRIVATE);
  }
}

void VisibilityModel::prepare_fault(ino_t inode, size_t host_index) {
  const auto is_read_write = [&](size_t index) {
    return handles_.at(index).get_access_mode() == O_RDWR;
  };
  if (std::ranges::none_of(list_handles(inode, host_index), is_read_write)) return;
  const size_t other_host_index = get_other_host(host_index);
  if (std::exchange(files_[inode].faulting_host_index, host_index) != other_host_index) return;
  for (const size_t index : list_handles(inode, other_host_index)) {
    if (is_read_write(index)) run_on_handle(kClose, index);
  }
}

void VisibilityModel::flush_dirty_pages_for(size_t host_index) {
  for (const auto& [inode, file] : files_) {
    if (!file.unsaved_ranges.empty() && host_indices_[file.storing_handle_index] != host_index) {
      flush_dirty_pages(inode, file.unsaved_ranges.back().end);
    }
  }
}

void VisibilityModel::flush_dirty_pages(ino_t inode, uint64_t seed) {
  const size_t handle_index = files_[inode].storing_handle_index;
  if (seed % 4 == 3) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(tmpfs_)) {
      if (get_status(entry.path()).st_ino != inode) continue;
      return run_and_record({.kind = kGetAttributes,
                             .host_index = host_indices_[handle_index],
                             .path = entry.path().lexically_relative(tmpfs_)});
    }
  }
  run_on_handle(std::array{kSyncMapping, kCloseDuplicate, kUnlock}[seed % 4 % 3], handle_index);
}

void VisibilityModel::run_on_handle(OperationKind kind, size_t handle_index, int flags) {
  run_and_record({.kind = kind,
                  .host_index = host_indices_[handle_index],
                  .handle_index = handle_index,
                  .flags = flags});
}

}  // namespace poolfs::test

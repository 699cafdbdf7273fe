#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>

#include "fuse/cached_size.h"
#include "fuse/writable_mapping.h"

namespace poolfs::fuse {

// What the kernel caches of a mutable regular file. FileCache keeps it in step with the pool.
struct FileNode : std::enable_shared_from_this<FileNode> {
  FileNode(uint64_t id, const Attributes& attributes)
      : node_id(id),
        inode(attributes.inode),
        content_version(attributes.content_version),
        size_(attributes.size),
        permissions_(get_permissions(attributes)) {}

  // The kernel checks chmod, utimens and link against its cached owner, without a request.
  bool has_permissions_of(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    return permissions_ == get_permissions(attributes);
  }

  void set_permissions(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    permissions_ = get_permissions(attributes);
  }

  CachedSize copy_size() {
    const std::scoped_lock lock(cache_mutex_);
    return size_;
  }

  template <typename Update>
  void update_size(const Update& update) {
    const std::scoped_lock lock(cache_mutex_);
    update(size_);
  }

  // False if the kernel has processed the reply to every OPEN with O_TRUNC. If it is true although
  // no such call is in progress, the kernel's size is 0.
  bool may_have_truncating_open() {
    return truncating_open_count > 0 || (had_truncating_open && copy_size().is_exactly(0));
  }

  bool has_pages() const { return page_read_count != invalidated_read_count; }

  const uint64_t node_id;
  const InodeNumber inode;
  std::atomic<uint32_t> handle_count = 0;
  std::atomic<uint32_t> read_write_handle_count = 0;

  // Counts the READs into the page cache. The pages of the first `invalidated_read_count` are gone.
  std::atomic<uint64_t> page_read_count = 0;
  std::atomic<uint64_t> invalidated_read_count = 0;
  // Every cached page has the content of this version, or of a later one.
  std::atomic<uint64_t> content_version;
  // Requests that may have committed a change and not yet advanced `content_version`.
  std::atomic<uint32_t> local_change_count = 0;
  // Held from a comparison of `content_version` to the end of its invalidation.
  std::mutex synchronization_mutex;

  // Only the update thread uses these: the version that it saw last, and how often in a row.
  uint64_t polled_version = 0;
  uint64_t polled_version_count = 0;

  // The OPENs with O_TRUNC that are in progress, and whether there has been any.
  std::atomic<uint32_t> truncating_open_count = 0;
  std::atomic<bool> had_truncating_open = false;

  // Held by a write that the kernel may have computed from its cached size.
  std::mutex append_mutex;
  // The thread of the latest write that has failed since the previous truncation.
  std::atomic<std::optional<uint32_t>> failed_writer_id{};

  // Guards `mapping`. It is held across pool accesses, but never across an invalidation.
  std::mutex mapping_mutex;
  std::unique_ptr<WritableMapping> mapping;
  std::atomic<bool> has_mapping = false;

  std::mutex execution_mutex;  // Never held during a pool operation.
  std::weak_ptr<File> execution_mark;

 private:
  using Permissions = std::array<uint32_t, 3>;

  static Permissions get_permissions(const Attributes& attributes) {
    return {attributes.mode, attributes.uid, attributes.gid};
  }

  std::mutex cache_mutex_;
  CachedSize size_;
  Permissions permissions_;
};

// Counts as an OPEN with O_TRUNC of `file`, which may be null, until it is destroyed.
class TruncatingOpen {
 public:
  explicit TruncatingOpen(FileNode* file) : file_(file) {
    if (file_ == nullptr) return;
    ++file_->truncating_open_count;
    file_->had_truncating_open = true;
  }
  TruncatingOpen(const TruncatingOpen&) = delete;
  TruncatingOpen& operator=(const TruncatingOpen&) = delete;
  ~TruncatingOpen() {
    if (file_ != nullptr) --file_->truncating_open_count;
  }

 private:
  FileNode* file_;
};

// Counts as a change in progress of `file`, which may be null, until it is destroyed.
class LocalChange {
 public:
  explicit LocalChange(FileNode* file) : file_(file) {
    if (file_ != nullptr) ++file_->local_change_count;
  }
  LocalChange(const LocalChange&) = delete;
  LocalChange& operator=(const LocalChange&) = delete;
  ~LocalChange() {
    if (file_ != nullptr) --file_->local_change_count;
  }

 private:
  FileNode* file_;
};

}  // namespace poolfs::fuse

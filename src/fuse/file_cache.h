#pragma once

#include <functional>
#include <unordered_set>

#include "fuse/file_node.h"
#include "fuse/transport/mount_client.h"
#include "fuse/transport/page_invalidator.h"
#include "fuse/transport/request.h"

namespace poolfs::fuse {

// Keeps the kernel's cached size and pages of mutable files in step with the pool. read() and
// write() use neither, but mappings, splice, appends and asynchronous reads do. Thread-safe.
//
// Dropping a page loses what a read() into its mapping is still transferring. So only a change of
// the same file drops pages that are in use: a lock or a stat() does not.
//
// A function that may wait for another request first calls `prepare_wait`.
class FileCache {
 public:
  FileCache(FileSystem& file_system, const KernelMount& mount, MountClient& client)
      : file_system_(file_system), client_(client), invalidator_(mount) {}

  static void add_handle(FileNode& file, bool is_read_write);
  // Closing the last O_RDWR handle ends the host's mapping claim.
  void remove_handle(FileNode& file, bool is_read_write);

  // For the attributes in the reply to a request that began at `start_time`.
  static void report_attributes(FileNode& file, const Attributes& attributes,
                                CachedSize::Clock::time_point start_time);

  // A READ or WRITE of the page cache. `source` is the request's handle.
  Result<size_t> read_pages(FileNode& file, File& source, uint64_t offset,
                            std::span<std::byte> buffer, const PrepareWait& prepare_wait);
  static Result<void> write_pages(FileNode& file, uint64_t offset, std::span<const std::byte> data,
                                  const PrepareWait& prepare_wait);

  // Writes back and drops the pages of a range. A `size` of 0 reaches the end of the file.
  Result<void> invalidate_pages(FileNode& file, uint64_t offset, uint64_t size,
                                const PrepareWait& prepare_wait);
  bool has_mappings() const { return mapping_count_ > 0; }
  // Returns once the stores through this host's mappings are in the pool. It drops the pages, since
  // the request may hold a kernel lock that a write-back through the MountClient needs.
  Result<void> save_stores(FileNode& file, const PrepareWait& prepare_wait);
  // Like save_stores(), but drops no page. Without a `timeout`, the request must hold no kernel
  // lock.
  Result<void> write_back_stores(FileNode& file, const PrepareWait& prepare_wait,
                                 std::optional<std::chrono::milliseconds> timeout);
  // Drops the older half of the pages if their copies take too much memory.
  Result<void> limit_memory(FileNode& file, const PrepareWait& prepare_wait);
  // Runs `set_time`, which sets the mtime, so that no earlier store overwrites that time. The
  // kernel runs no write-back during a truncation, and drops the pages itself afterwards.
  Result<Attributes> set_modify_time(FileNode& file, bool is_truncation,
                                     const std::function<Result<Attributes>()>& set_time,
                                     const PrepareWait& prepare_wait);

  // These take the current attributes of the file.
  Result<void> synchronize_pages(FileNode& file, const Attributes& attributes,
                                 const PrepareWait& prepare_wait);
  Result<void> synchronize_file(FileNode& file, const Attributes& attributes,
                                const PrepareWait& prepare_wait);
  // A lock may protect any file, so these two cover all that have pages. The request must hold no
  // kernel lock.
  Result<void> save_all_stores(const PrepareWait& prepare_wait);
  Result<void> synchronize_all_pages(const PrepareWait& prepare_wait);
  // Gives the kernel the current size, and the other attributes.
  Result<void> refresh_size(FileNode& file, const PrepareWait& prepare_wait);

 private:
  std::vector<std::shared_ptr<FileNode>> copy_paged_files();

  FileSystem& file_system_;
  MountClient& client_;
  PageInvalidator invalidator_;
  std::atomic<uint32_t> mapping_count_ = 0;
  std::mutex mutex_;
  std::unordered_set<std::shared_ptr<FileNode>> paged_files_;  // Open, and read into pages.
};

}  // namespace poolfs::fuse

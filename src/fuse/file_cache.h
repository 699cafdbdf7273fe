#pragma once

#include <unordered_set>

#include "fuse/handle_table.h"
#include "fuse/transport/mount_client.h"
#include "fuse/transport/page_invalidator.h"
#include "fuse/transport/request.h"

namespace poolfs::fuse {

// Keeps the kernel's cached size and pages of mutable files in step with the pool. read() and
// write() use neither, but mappings, splice, appends and asynchronous reads do. Thread-safe.
//
// A direct read into a mapping pins its pages, and its data is lost if they are dropped meanwhile.
// So of a file with a WritableMapping, only the pages whose content has changed are dropped.
//
// A function that may wait for another request first calls `prepare_wait`.
class FileCache {
 public:
  using TimePoint = CachedSize::Clock::time_point;

  FileCache(FileSystem& file_system, const KernelMount& mount, MountClient& client)
      : file_system_(file_system),
        device_(mount.get_device()),
        client_(client),
        invalidator_(mount) {}

  PageInvalidator& get_invalidator() { return invalidator_; }

  // file_cache.cc
  void add_handle(FileNode& file, bool is_read_write);
  // Closing the last O_RDWR handle ends the host's mapping claim.
  void remove_handle(FileNode& file, bool is_read_write);
  // After add_handle(). Returns false if the kernel must drop the pages at this open.
  bool prepare_pages_for_open(const Handle& handle, const PrepareWait& prepare_wait);
  // A READ of the page cache. `source` is the request's handle.
  Result<size_t> read_pages(FileNode& file, File& source, uint64_t offset,
                            std::span<std::byte> buffer, const PrepareWait& prepare_wait);
  // Counts the calls of read_pages() for a WritableMapping.
  uint64_t get_fault_count() const { return fault_count_; }
  // Writes back and drops the pages of `range`.
  Result<void> invalidate_pages(FileNode& file, ByteRange range, const PrepareWait& prepare_wait);
  // Drops the older half of the pages if their copies take too much memory.
  Result<void> limit_memory(FileNode& file, const PrepareWait& prepare_wait);
  // These take the current attributes of the file.
  Result<void> synchronize_pages(FileNode& file, const Attributes& attributes,
                                 const PrepareWait& prepare_wait);
  Result<void> synchronize_file(FileNode& file, const Attributes& attributes,
                                const PrepareWait& prepare_wait);
  // For a lock, which may protect any file. The request must hold no kernel lock.
  Result<void> synchronize_all_pages(const PrepareWait& prepare_wait);

  // file_cache_stores.cc
  bool has_mappings() const { return mapping_count_ > 0; }
  // A WRITE of the page cache.
  static Result<void> write_pages(FileNode& file, uint64_t offset, std::span<const std::byte> data,
                                  const PrepareWait& prepare_wait);
  // These return once the stores through this host's mappings are in the pool.
  // Compares every cached page with its copy, which works while the request holds the inode's lock.
  Result<void> save_stores(FileNode& file, const PrepareWait& prepare_wait);
  // Has the kernel write the dirty pages. Without a `timeout`, the request must hold no kernel
  // lock.
  Result<void> write_back_stores(FileNode& file, const PrepareWait& prepare_wait,
                                 std::optional<std::chrono::milliseconds> timeout);
  // For an unlock. The request must hold no kernel lock.
  Result<void> save_all_stores(const PrepareWait& prepare_wait);
  // Answers a READ that save_stores() has caused, and which shows that `range` is not cached.
  static Result<size_t> refuse_own_read(FileNode& file, ByteRange range,
                                        const PrepareWait& prepare_wait);

  // file_cache_size.cc
  // For the attributes in the reply to a request of `thread_id` that began at `start_time`.
  void report_attributes(FileNode& file, const Attributes& attributes, uint32_t thread_id,
                         TimePoint start_time);
  // Gives the kernel the current size and permissions.
  Result<void> refresh_size(FileNode& file, const PrepareWait& prepare_wait);

 private:
  std::vector<std::shared_ptr<FileNode>> copy_paged_files();
  Result<void> save_ranges(FileNode& file, const std::vector<ByteRange>& ranges,
                           uint64_t update_count, const Caller& caller);
  Result<void> wait_for_invalidations(FileNode& file, const PrepareWait& prepare_wait,
                                      std::optional<std::chrono::milliseconds> timeout = {});
  // Needs the file's `mapping_mutex`, and does not wait.
  void start_invalidation(FileNode& file, ByteRange range);
  // For a new WritableMapping. After a failure, later calls may have to drop more pages.
  void prepare_client(FileNode& file, const std::stop_token& stop_token);

  FileSystem& file_system_;
  const int device_;
  MountClient& client_;
  PageInvalidator invalidator_;
  std::atomic<uint32_t> mapping_count_ = 0;
  std::atomic<uint64_t> fault_count_ = 0;
  std::mutex mutex_;
  std::unordered_set<std::shared_ptr<FileNode>> paged_files_;  // Open, and read into pages.
};

}  // namespace poolfs::fuse

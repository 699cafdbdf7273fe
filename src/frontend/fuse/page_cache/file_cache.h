#pragma once

#include <unordered_map>
#include <unordered_set>

#include "common/thread/task_runner.h"
#include "frontend/fuse/loopback/loopback_client.h"
#include "frontend/fuse/loopback/page_invalidator.h"
#include "frontend/fuse/page_cache/dropped_page_detector.h"
#include "frontend/fuse/protocol/request.h"
#include "frontend/fuse/session/connection_control.h"
#include "frontend/fuse/tables/handle_table.h"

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

  FileCache(FileSystem& file_system, const KernelMount& mount, LoopbackClient& client)
      : file_system_(file_system),
        device_(mount.get_device()),
        client_(client),
        invalidator_(mount),
        background_limit_(mount) {}
  FileCache(const FileCache&) = delete;
  FileCache& operator=(const FileCache&) = delete;
  ~FileCache() { refresh_stop_source_.request_stop(); }

  PageInvalidator& get_invalidator() { return invalidator_; }

  // file_cache.cc
  void add_handle(FileNode& file, bool is_read_write);
  // Closing the last O_RDWR handle ends the host's mapping lock.
  void remove_handle(FileNode& file, bool is_read_write);
  // For a RELEASE. Also ends a mapping lock that the remaining O_RDWR handles do not use.
  void release_handle(const Handle& handle, const PrepareWait& prepare_wait);
  // After add_handle(). Returns false if the kernel must drop the pages at this open.
  bool prepare_pages_for_open(const Handle& handle, const PrepareWait& prepare_wait);
  // A READ of the page cache. `source` is the request's handle.
  Result<size_t> read_pages(FileNode& file, File& source, uint64_t offset,
                            std::span<std::byte> buffer, const PrepareWait& prepare_wait);
  // Counts the calls of read_pages() for a WritableMapping.
  uint64_t get_fault_count() const { return fault_count_; }
  // Writes back and drops the pages of `range`, which a LocalChange in progress has changed.
  Result<void> invalidate_pages(FileNode& file, ByteRange range, const PrepareWait& prepare_wait);
  Result<void> wait_for_invalidations(FileNode& file, const PrepareWait& prepare_wait,
                                      std::optional<std::chrono::milliseconds> timeout = {});
  // These take the current attributes of the file.
  Result<void> synchronize_pages(FileNode& file, const Attributes& attributes,
                                 const PrepareWait& prepare_wait);
  Result<void> synchronize_file(FileNode& file, const Attributes& attributes,
                                const PrepareWait& prepare_wait);
  // For a lock, which may protect any file. The request must hold no kernel lock.
  Result<void> synchronize_all_pages(const PrepareWait& prepare_wait);

  // file_cache_dirty_pages.cc
  // Stays true after end_unused_mapping(), since a read may have pinned a page that is now dropped.
  bool has_mappings() const { return mapped_file_count_ > 0; }
  // A WRITE of the page cache. No interrupt ends it, since its thread ID is that of any program
  // that has started the write-back. The pages are saved, retained or recorded as lost.
  void write_pages(FileNode& file, uint64_t offset, std::span<const std::byte> data,
                   const PrepareWait& prepare_wait);
  // These return once the stores through this host's mappings are in the pool, or recorded as lost.
  // Compares every cached page with its copy, which works while the request holds the inode's lock.
  Result<void> flush_dirty_pages(FileNode& file, const PrepareWait& prepare_wait);
  // Has the kernel write the dirty pages, and calls flush_dirty_pages() after `timeout`.
  Result<void> write_back_dirty_pages(FileNode& file, const PrepareWait& prepare_wait,
                                      std::chrono::milliseconds timeout);
  // For an unlock. The request must hold no kernel lock.
  Result<void> save_all_stores(const PrepareWait& prepare_wait);
  // The same, and then end_unused_mapping() for a few files.
  Result<void> flush_all_dirty_pages(const PrepareWait& prepare_wait);
  // Ends the mapping and its mapping lock if no page is mapped, pinned or dirty. Drops no such
  // page.
  Result<void> end_unused_mapping(FileNode& file, const PrepareWait& prepare_wait);
  // Answers a READ of the LoopbackClient, which shows that `range` is not cached.
  Result<size_t> refuse_own_read(FileNode& file, ByteRange range, const PrepareWait& prepare_wait);

  // file_cache_mapping_lock.cc
  // Hands over each mapping lock that another host has requested, or that this host has
  // lost. One thread calls this.
  Result<void> yield_mapping_locks(const PrepareWait& prepare_wait);
  // Advances `locked_version` if the mapping lock is intact, and otherwise tries to take it again.
  // Precedes and follows a local change that has no handle to advance that version. Returns false
  // if the lock stays lost.
  Result<bool> confirm_mapping_lock(FileNode& file, const PrepareWait& prepare_wait);

  // file_cache_failed_stores.cc. The kernel can forget a node meanwhile, so these take an inode.
  bool has_retained_stores() const { return retaining_file_count_ > 0; }
  bool has_failed_stores() const { return has_retained_stores() || lossy_inode_count_ > 0; }
  bool has_failed_stores(InodeNumber inode);
  // Must precede each other access to the file's content. Without `inode`, all files are saved.
  // Fails only if stores stay retained.
  Result<void> save_retained_stores(std::optional<InodeNumber> inode,
                                    const PrepareWait& prepare_wait);
  // For a lock that is released whatever the result. No store may be saved after that.
  void save_or_discard_retained_stores(const PrepareWait& prepare_wait);
  // Records a loss if a direct read is found to have filled a page that the kernel has dropped.
  void check_dropped_pages(FileNode& file, const PrepareWait& prepare_wait);
  // For a direct read whose data is also in the current pages, of whichever file.
  void forget_dropped_pages() { dropped_pages_.remove_samples(nullptr); }
  // Fails if stores have been lost since the previous call for `inode`.
  Result<void> take_lost_store_error(InodeNumber inode);
  // For a stat() of a path. Fails once after stores were discarded, unless
  // take_lost_store_error() has reported that, and leaves the error of that function in place.
  Result<void> take_status_error(FileNode& file);

  // file_cache_size.cc
  // For the attributes in the reply to a request of `thread_id` that began at `start_time`, except
  // a SETATTR or LINK. Waits for the lookup of a refresh. Returns the size for the reply, which is
  // that of `attributes` unless `is_size_unused` says that the caller does not read it.
  uint64_t report_attributes(FileNode& file, Attributes attributes, uint32_t thread_id,
                             TimePoint start_time, const PrepareWait& prepare_wait,
                             bool is_size_unused = false);
  // True if report_attributes() would discard the reply to a LOOKUP only for its size, although
  // link() and unlink() need its permissions or link count.
  static bool would_withhold_permissions(FileNode& file, const Attributes& attributes);
  // Precedes a truncation to `size`. After its reply, the kernel would wait for the page of a READ
  // that waits for another host, and accept no other size meanwhile. An extension does not wait:
  // the kernel would then zero the bytes that the READ has delivered beyond the old size.
  static Result<void> wait_for_blocked_read(FileNode& file, uint64_t size,
                                            const PrepareWait& prepare_wait);
  // Runs the `change` of a SETATTR or LINK, and returns the attributes for its reply.
  Result<Attributes> run_forced_change(FileNode& file, const Request& request, bool is_truncation,
                                       const std::function<Result<Attributes>()>& change);
  // Returns once the kernel has the size and permissions of `attributes`, which are current, or
  // later ones. Returns false if the LoopbackClient cannot reach the file.
  Result<bool> refresh_attributes(FileNode& file, const Attributes& attributes,
                                  const PrepareWait& prepare_wait);
  // The same, but gives ESTALE if it cannot reach the file, and the kernel may have another size.
  Result<void> synchronize_size(FileNode& file, const Attributes& attributes,
                                const PrepareWait& prepare_wait);
  // True if the pending ForcedReply of a caller without a thread ID has `attributes`, and the
  // kernel caches them already. Unlike a refresh, this does not wait for the inode's lock.
  bool has_applied_anonymous_reply(FileNode& file, const Attributes& attributes,
                                   const PrepareWait& prepare_wait);
  // Like refresh_attributes(), for a WRITE.
  Result<void> refresh_size(FileNode& file, const PrepareWait& prepare_wait);
  // For a direct READ that has found data up to `end`. The program may then store there, and the
  // kernel writes a page back only up to its cached size.
  void extend_mapped_size(FileNode& file, uint64_t end, const PrepareWait& prepare_wait);
  // Precedes a truncation or fallocate(), which holds the inode's lock. The kernel then zeroes the
  // stores beyond its old size, and its new size hides another host's extension from the
  // write-back.
  Result<void> check_remote_extension(FileNode& file, const PrepareWait& prepare_wait);
  // Precedes the reply to a change up to the offset `end`. Waits for a refresh that may truncate
  // the pages before `end`.
  void wait_for_smaller_refresh(FileNode& file, uint64_t end, const PrepareWait& prepare_wait);
  // Answers the request of LoopbackClient::start_locking_inode(), once the refresh has ended.
  static Reply hold_inode_lock(FileNode& file, const PrepareWait& prepare_wait);

 private:
  static constexpr const char* kNoPathMessage =
      "cannot give the kernel a file's new size: no path leads to it";
  static constexpr size_t kMaxRefreshThreadCount = 8;

  class WaitingRead;
  using FileList = std::vector<std::shared_ptr<FileNode>>;
  using OffsetRanges = std::vector<std::pair<uint64_t, uint64_t>>;
  using MutexLock = std::unique_lock<std::timed_mutex>;

  // Needs `mutex_`.
  void add_paged_file(FileNode& file);
  std::shared_ptr<const FileList> list_paged_files();
  FileList list_mapped_files();
  // Returns the open files whose cached size or pages may differ from the pool.
  Result<FileList> list_outdated_files(const Caller& caller,
                                       const FileNode* excluded_file = nullptr);
  Result<void> synchronize_outdated_file(FileNode& file, const PrepareWait& prepare_wait);
  // Needs the file's `mapping_mutex`.
  void end_mapping(FileNode& file);
  // So do these. The first has an effect if the file has no O_RDWR handle and no retained page.
  void end_closed_mapping(FileNode& file);
  // The kernel's size at the arrival of a READ. It can zero the pages from any later size on.
  struct InitialSize {
    uint64_t lower_bound = 0;
    uint64_t upper_bound = 0;
    // Below `upper_bound` if a write-back can zero data before the kernel has applied a reply.
    uint64_t applied = 0;
  };

  InitialSize read_initial_size(FileNode& file, ByteRange range, const std::stop_token& stop_token);
  Result<size_t> read_mapped_pages(FileNode& file, File& source, const Caller& caller,
                                   uint64_t offset, std::span<std::byte> buffer,
                                   const InitialSize& initial_size);
  // Precedes a READ of data in FileNode::find_zeroed_range(), which it clears if that call has
  // returned. Otherwise a store of zero there would fail. Overwrites `buffer`.
  void confirm_zeroing(FileNode& file, File& source, const Caller& caller, uint64_t offset,
                       std::span<std::byte> buffer);
  // Precedes the first page of a file that has none.
  Result<void> reset_content_version(FileNode& file, const Caller& caller);
  Result<void> write_retained_pages(FileNode& file, const Caller& caller);
  // Follows each saving: takes over the mapping's loss, and lists the file if it retains pages.
  void record_saving_outcome(FileNode& file);

  // These release `lock`, which has the file's `mapping_mutex`, while they wait. `range` is that of
  // a READ, which fails with EBUSY if it must not wait.
  Result<void> wait_for_stable_mapping_lock(FileNode& file, ByteRange range, MutexLock& lock,
                                            const std::stop_token& stop_token);
  // Returns false if the file's pages can no longer take stores.
  Result<bool> take_mapping_lock(FileNode& file, ByteRange range, MutexLock& lock,
                                 const Caller& caller);
  // Runs `wait` while no other READ of the file is served.
  Result<void> run_blocking_read(FileNode& file, ByteRange range, MutexLock& lock,
                                 const std::function<Result<void>()>& wait);
  Result<void> synchronize_other_files(FileNode& file, ByteRange range, MutexLock& lock,
                                       const Caller& caller);
  Result<OffsetRanges> invalidate_mapped_pages(FileNode& file, MutexLock& lock,
                                               DeadlockTimer& timer);
  Result<void> drop_mapped_pages(FileNode& file, MutexLock& lock,
                                 const std::stop_token& stop_token);

  // Implements WritableMapping::Callbacks::reclaim_lock.
  Result<std::optional<File>> reclaim_mapping_lock(FileNode& file, const Caller& caller);
  Result<uint64_t> load_content_version(FileNode& file, const Caller& caller);
  Result<void> yield_mapping_lock(FileNode& file, uint64_t content_version,
                                  const std::stop_token& stop_token);
  Result<void> abandon_lost_mapping(FileNode& file, const std::stop_token& stop_token);
  // Drops the pages of the mapping, and ends it.
  Result<void> release_mapping_lock(FileNode& file, MutexLock& lock,
                                    const std::stop_token& stop_token);
  // Repeats `wait` after ETIMEDOUT, unless the mount has run out of slots or threads.
  Result<void> wait_for_background_requests(
      const std::stop_token& stop_token, const std::function<Result<void>(DeadlockTimer&)>& wait);
  Result<void> wait_for_pending_writes(FileNode& file, const std::stop_token& stop_token);
  void record_loss(FileNode& file, const Error& error);
  FileList list_retaining_files(std::optional<InodeNumber> inode);
  Result<std::vector<std::byte>> read_cached_pages(FileNode& file, ByteRange range,
                                                   bool should_evict,
                                                   const std::stop_token& stop_token);
  // For after each use of the LoopbackClient's descriptor, which may follow end_mapping().
  void close_if_unmapped(FileNode& file);
  // Needs the file's `mapping_mutex`, and does not wait.
  void start_invalidation(FileNode& file, ByteRange range);
  // Likewise, for the pages from `old_size` up to the kernel's size.
  void invalidate_extension(FileNode& file, uint64_t old_size);
  // Does nothing if the kernel turns out to have `expected`.
  Result<bool> run_refresh(FileNode& file, const std::optional<Attributes>& expected,
                           const std::stop_token& stop_token, std::chrono::milliseconds timeout);
  // These need the file's `refresh_mutex`. `old_sizes` spans the sizes that the kernel has had.
  Result<void> repeat_lookup(FileNode& file, NodeDirectory& directory, bool may_resize,
                             DeadlockTimer& timer);
  Result<void> wait_for_invalidations(FileNode& file, DeadlockTimer& timer);
  Result<uint64_t> drop_padded_pages(FileNode& file, ByteRange old_sizes, DeadlockTimer& timer);
  Result<bool> attempt_lookup(FileNode& file, NodeDirectory& directory, DeadlockTimer& timer,
                              ByteRange& old_sizes);
  // Raises the kernel's size to `max_refresh_size`, if there is an IdleInodeLock. Does nothing if
  // the size has changed since `change_count`. The result is that of attempt_lookup().
  Result<bool> attempt_extension(FileNode& file, NodeDirectory& directory, DeadlockTimer& timer,
                                 ByteRange& old_sizes, uint64_t change_count);
  // Drops the pages that may be padded with zeros, now that the kernel has `size`.
  Result<void> invalidate_old_ends(FileNode& file, ByteRange old_sizes, uint64_t size);
  // For a new WritableMapping. After a failure, later calls may have to drop more pages.
  void prepare_client(FileNode& file, const std::stop_token& stop_token);

  FileSystem& file_system_;
  const int device_;
  LoopbackClient& client_;
  PageInvalidator invalidator_;
  BackgroundLimit background_limit_;
  DroppedPageDetector dropped_pages_{client_};
  std::atomic<uint32_t> mapped_file_count_ = 0;
  std::atomic<uint64_t> fault_count_ = 0;
  std::atomic<uint32_t> evicting_release_count_ = 0;
  std::mutex mutex_;
  std::unordered_set<std::shared_ptr<FileNode>> paged_files_;  // Open, and may have pages.
  std::shared_ptr<const FileList> paged_file_list_;            // A copy of it, or null.
  std::unordered_set<std::shared_ptr<FileNode>> retaining_files_;
  // The errno of each inode's lost stores, until an fsync(), rename() or link() has reported it.
  std::unordered_map<InodeNumber, int> lost_store_errnos_;
  std::atomic<size_t> retaining_file_count_ = 0;
  std::atomic<size_t> lossy_inode_count_ = 0;
  // For synchronize_other_files(), whose tasks can outlast its wait.
  std::stop_source refresh_stop_source_;
  TaskRunner refresh_tasks_{"fuse-refresh", kMaxRefreshThreadCount};
};

}  // namespace poolfs::fuse

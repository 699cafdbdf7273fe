#pragma once

#include "frontend/fuse/loopback/directory_opener.h"
#include "frontend/fuse/loopback/node_directory.h"
#include "frontend/fuse/loopback/private_mount.h"

namespace poolfs::fuse {

struct InodeLockCall {
  std::future<Result<void>> result{};
  uint32_t thread_id = 0;
};

// The other errors of a LoopbackClient say that no path leads to the mount, or that the file has
// been freed.
inline bool is_wait_error(const Error& error) {
  return error.code == ETIMEDOUT || error.code == EINTR || error.code == EIO;
}

// Makes system calls on the daemon's own mount, for the kernel state that no notification can
// change. A call fails if LoopbackMount::open_root() does. A call that needs a kernel lock, which
// the waiting request may hold, fails with ETIMEDOUT once a DeadlockTimer has counted kTimeout.
// Thread-safe.
class LoopbackClient {
 public:
  static constexpr std::chrono::seconds kTimeout{2};

  LoopbackClient(const KernelMount& mount, bool needs_private_mount, ProbePool probe_pool);
  LoopbackClient(const LoopbackClient&) = delete;
  LoopbackClient& operator=(const LoopbackClient&) = delete;

  PrivateMount& get_private_mount() { return private_mount_; }
  DirectoryOpener& get_directory_opener() { return directory_opener_; }

  DeadlockTimer start_timer(const std::stop_token& stop_token,
                            std::chrono::milliseconds timeout = kTimeout) const {
    return {probe_pool_, stop_token, timeout};
  }

  // `thread_id` is from the header of a request.
  bool is_own_thread(uint32_t thread_id) const;
  // The reply to an OPEN of one of the threads. It must drop no page.
  uint32_t get_open_flags(uint32_t thread_id) const {
    return FOPEN_KEEP_CACHE | FOPEN_NOFLUSH |
           (thread_id == write_back_thread_.get_thread_id() ? FOPEN_DIRECT_IO : 0);
  }

  Result<std::unique_ptr<NodeDirectory>> open_node_directory(const std::stop_token& stop_token);
  // Starts a call that takes the kernel's lock of a regular file, and holds it during a REMOVEXATTR
  // request. The result is ready once that call has ended, and invalid if no thread is available.
  InodeLockCall start_locking_inode(uint64_t node_id);
  // Returns a function for an UnsharedFilesThread, which sends no request. Its descriptor keeps the
  // superblock alive, and makes `umount` fail unless the daemon has a private mount.
  std::function<Result<FileDescriptor>()> make_mount_opener() const;
  // Returns the node that `link` in /proc leads to, if that is on the mount. Sends no request.
  static std::optional<uint64_t> read_node_id(const std::string& link);

  // Takes and releases the kernel's shared lock of `node_id`, by a LOOKUP of that node's own name
  // in the directory at `path`. The handler must answer it with ENOENT only if it is in `node_id`.
  // Fails with EWOULDBLOCK once the call sleeps on a lock, and the call then goes on.
  Result<void> probe_directory_lock(const DirectoryPath& path, uint64_t node_id,
                                    const std::stop_token& stop_token);
  // Returns true once a lookup of `name` in the directory at `path` has ended. Returns false if it
  // sleeps on a lock, and it then goes on.
  bool probe_name(const DirectoryPath& path, const std::string& name,
                  const std::stop_token& stop_token);

  // Has the kernel look up each name, which moves its directory entries to where they are now.
  // Fails with ETIMEDOUT after a kTimeout in which no such call finishes.
  Result<void> resolve_path(const DirectoryPath& path, const std::stop_token& stop_token);

  // Writes back the dirty pages of regular files, and drops none. Before Linux 6.16, it needs the
  // kernel's lock of each dirty file. It may keep their descriptors until close_file().
  Result<void> write_back_files(std::vector<uint64_t> node_ids, const std::stop_token& stop_token,
                                std::optional<std::chrono::milliseconds> timeout);
  // Waits for no WRITE, and otherwise works like read_cached_pages().
  Result<void> start_write_back(uint64_t node_id, const std::stop_token& stop_token);
  // Reads through the page cache, up to the first page whose READ fails. It may keep a descriptor
  // too. It needs no lock of the file, nor after cache_node_name() that of the root directory.
  Result<std::vector<std::byte>> read_cached_pages(uint64_t node_id, uint64_t offset, size_t size,
                                                   const std::stop_token& stop_token);
  // Drops the pages that are neither mapped, pinned nor dirty. That can wait for every CPU, so it
  // has its own thread, and fails with EBUSY while a call that has timed out is still running.
  Result<void> evict_pages(uint64_t node_id, uint64_t offset, size_t size,
                           const std::stop_token& stop_token);
  // True if the kernel may write pages back through iomap, which zeroes them beyond its size. FUSE
  // uses that from Linux 6.17 on.
  static bool may_zero_written_pages() { return keeps_pages_during_write(); }
  // True if the kernel drops no page before the reply to its WRITE.
  static bool keeps_pages_during_write();
  // Returns the size that the kernel caches.
  Result<uint64_t> cache_node_name(uint64_t node_id, const std::stop_token& stop_token);
  // Does not wait.
  void close_file(uint64_t node_id);

  // Keeps a cached page readable under `key`, even after the kernel has dropped it. Like
  // read_cached_pages(), it may keep a descriptor. release_page() must follow a failure too.
  Result<void> reference_page(uint64_t key, uint64_t node_id, uint64_t offset, size_t size,
                              const std::stop_token& stop_token);
  Result<std::vector<std::byte>> read_referenced_page(uint64_t key,
                                                      const std::stop_token& stop_token);
  // Does not wait.
  void release_page(uint64_t key);

  // Has the kernel drop every unused directory entry of the mount, as it would if memory were
  // short. Does not wait, and has no effect unless the daemon runs as root. One thread calls this.
  void drop_unused_entries();
  // Fails where drop_unused_entries() has no effect. Thread-safe.
  Result<void> drop_unused_entries_and_wait(const std::stop_token& stop_token);

 private:
  struct FileState;

  std::shared_ptr<FileState> create_file_state() const;
  // Succeeds if the lookup of `name` gives ENOENT. Releases `thread`.
  Result<void> run_probe(NodeThread& thread, const DirectoryPath& path, const std::string& name,
                         const std::stop_token& stop_token);

  const ProbePool probe_pool_;
  PrivateMount private_mount_;
  const LoopbackMount mount_;
  const std::shared_ptr<FileState> write_back_state_ = create_file_state();
  const std::shared_ptr<FileState> page_state_ = create_file_state();
  const std::shared_ptr<FileState> eviction_state_ = create_file_state();
  const std::shared_ptr<std::atomic<uint64_t>> resolved_path_count_ =
      std::make_shared<std::atomic<uint64_t>>();
  const std::shared_ptr<std::atomic<uint32_t>> overdue_eviction_count_ =
      std::make_shared<std::atomic<uint32_t>>();
  UnsharedFilesThread path_thread_{"fuse-client", -1};
  UnsharedFilesThread write_back_thread_{"fuse-writeback", -1};
  // `write_back_thread_` may be waiting for the lock of the request that needs this one.
  UnsharedFilesThread page_thread_{"fuse-pages", -1};
  UnsharedFilesThread eviction_thread_{"fuse-evict", -1};
  std::optional<UnsharedFilesThread> shrinking_thread_;
  NodeThreadPool node_threads_{mount_};
  DirectoryOpener directory_opener_{mount_.device_number, node_threads_};
};

}  // namespace poolfs::fuse

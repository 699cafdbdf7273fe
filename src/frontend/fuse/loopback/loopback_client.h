#pragma once

#include <fcntl.h>

#include <array>
#include <atomic>
#include <boost/container/flat_map.hpp>
#include <future>
#include <mutex>
#include <string>
#include <vector>

#include "common/thread/unshared_files_thread.h"
#include "frontend/fuse/loopback/deadlock_timer.h"
#include "frontend/fuse/loopback/flock_waiter.h"
#include "frontend/fuse/session/kernel_mount.h"
#include "frontend/mount_api/node_id.h"

namespace poolfs::fuse {

// The names from the root of the mount to a directory.
using DirectoryPath = std::vector<std::string>;

// What the kernel caches of a node. Each change of the owner also changes `change_time`.
struct CachedStatus {
  uint64_t size = 0;
  uint32_t mode = 0;
  timespec change_time{};
};

// The other errors of a LoopbackClient say that no path leads to the mount, or that the file has
// been freed.
inline bool is_wait_error(const Error& error) {
  return error.code == ETIMEDOUT || error.code == EINTR || error.code == EIO;
}

// Makes system calls on the daemon's own mount, for the kernel state that no notification can
// change. Except for root, a call fails if no path leads to the root of the mount. A call that
// needs a kernel lock, which the waiting request may hold, fails with ETIMEDOUT once a
// DeadlockTimer has counted kTimeout. Thread-safe.
class LoopbackClient {
  struct NodeThread;

 public:
  static constexpr std::chrono::seconds kTimeout{2};
  // The hidden directory in which the calls look up nodes. No program can hold its lock, which a
  // rename in the root directory does while it waits for a call.
  static constexpr uint64_t kNodeDirectoryId = kAliasBit;

  // A thread that has the hidden directory open, so that its lookups need no lock of a directory.
  class NodeDirectory {
   public:
    explicit NodeDirectory(NodeThread& thread) : thread_(thread) {}
    NodeDirectory(const NodeDirectory&) = delete;
    NodeDirectory& operator=(const NodeDirectory&) = delete;
    ~NodeDirectory();

    uint32_t get_thread_id() const;
    // A link in /proc to the file of borrow_descriptor(), and otherwise empty.
    const std::string& get_file_link() const { return file_link_; }
    // Has the kernel look up the node, and returns what the kernel then caches.
    Result<CachedStatus> look_up_node(uint64_t node_id, DeadlockTimer& timer);
    // These wait neither for the lock of the file nor for a page that is being read. The first
    // opens the file that the others use.
    Result<void> open_file(uint64_t node_id, DeadlockTimer& timer);
    Result<void> start_write_back(DeadlockTimer& timer);
    // Causes a READ of each absent page between each pair of offsets, up to the size that the
    // kernel caches. Returns that size.
    Result<uint64_t> start_readahead(const std::vector<std::pair<uint64_t, uint64_t>>& ranges,
                                     DeadlockTimer& timer);
    Result<void> evict_unused_pages(DeadlockTimer& timer);

   private:
    friend class LoopbackClient;

    template <typename T>
    T wait_for_result(std::future<T>& result, DeadlockTimer& timer);

    NodeThread& thread_;
    bool is_task_running_ = false;
    std::string file_link_;
  };

  LoopbackClient(const KernelMount& mount, ProbePool probe_pool);
  LoopbackClient(const LoopbackClient&) = delete;
  LoopbackClient& operator=(const LoopbackClient&) = delete;
  ~LoopbackClient();

  DeadlockTimer start_timer(const std::stop_token& stop_token,
                            std::chrono::milliseconds timeout = kTimeout) const {
    return {probe_pool_, stop_token, timeout};
  }

  // `thread_id` is from the header of a request.
  bool is_own_thread(uint32_t thread_id) const;
  // The handler must answer the requests of this thread without the pool.
  bool is_outage_thread(uint32_t thread_id) const {
    return thread_id == outage_thread_.get_thread_id();
  }
  // The reply to an OPEN of one of the threads. It must drop no page.
  uint32_t get_open_flags(uint32_t thread_id) const {
    return FOPEN_KEEP_CACHE | FOPEN_NOFLUSH |
           (thread_id == write_back_thread_.get_thread_id() ? FOPEN_DIRECT_IO : 0);
  }

  // Needs the lock of the root directory, unless the kernel has an entry for the hidden directory.
  Result<std::unique_ptr<NodeDirectory>> open_node_directory(const std::stop_token& stop_token);
  // Needs no path, but a program that has the regular file open. The result supports only
  // look_up_node() of that node, which then sends a GETATTR.
  Result<std::unique_ptr<NodeDirectory>> borrow_descriptor(uint64_t node_id, uint32_t serial_number,
                                                           const std::stop_token& stop_token);
  // Starts a call that takes the kernel's lock of a regular file, and holds it during a REMOVEXATTR
  // request. The result is ready once that call has ended, and invalid if no thread is available.
  // `file_link` is that of a NodeDirectory.
  std::future<Result<void>> start_locking_inode(uint64_t node_id,
                                                const std::string& file_link = {});
  // Returns a function for an UnsharedFilesThread, which sends no request. Its descriptor keeps the
  // superblock alive, and makes `umount` fail unless the daemon is root.
  std::function<Result<FileDescriptor>()> make_mount_opener(uint64_t node_id,
                                                            const std::string& file_link) const;
  // Returns the node that a name in the hidden directory stands for, or 0.
  static uint64_t parse_node_name(std::string_view name);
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
  Result<void> resolve_path(const DirectoryPath& path, const std::stop_token& stop_token);

  // These keep one descriptor for each `key`. `operation` is LOCK_EX or LOCK_UN, and never waits.
  // open_directory() fails with ESTALE if `path` leads to another st_ino than `serial_number`.
  // If it leads to another node of that directory than `node_id`, only root can open the latter.
  // After a failure, it tries the ends of `path` from the directories that `thread_id` uses.
  Result<void> open_directory(uint64_t key, const DirectoryPath& path, uint32_t serial_number,
                              uint64_t node_id, uint32_t thread_id,
                              const std::stop_token& stop_token);
  // After EWOULDBLOCK, the request stays in the kernel's queue until its grant or a LOCK_UN.
  Result<void> lock_directory(uint64_t key, int operation, const std::stop_token& stop_token);
  // Like lock_directory() with LOCK_EX, but does not wait for the call.
  std::future<Result<void>> start_locking_directory(uint64_t key);
  Result<void> close_directory(uint64_t key, const std::stop_token& stop_token);
  // Like open_directory() and then LOCK_EX, with a second descriptor for `key` and without the
  // pool. close_outage_directory() must follow a failure too.
  Result<void> lock_directory_in_outage(uint64_t key, const DirectoryPath& path,
                                        uint32_t serial_number, uint64_t node_id,
                                        uint32_t thread_id, const std::stop_token& stop_token);
  Result<void> close_outage_directory(uint64_t key, const std::stop_token& stop_token);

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

 private:
  // Only the tasks of one thread use it. The descriptors are in that thread's table, and end with
  // it.
  struct State {
    Result<FileDescriptor> open_child(int directory, const std::string& name,
                                      int flags = O_NOFOLLOW) const;
    // Returns the first result of `open_target` for a directory that an end of `path` leads to,
    // from the target of one of `links` or an ancestor of that.
    std::optional<FileDescriptor> search_directories(
        const std::vector<std::string>& links, std::span<const std::string> path,
        const std::function<Result<FileDescriptor>(const FileDescriptor&)>& open_target) const;
    Result<FileDescriptor> open_root() const;
    Result<FileDescriptor> open_path(const DirectoryPath& path) const;
    // Sets `private_root` if the daemon may, which only root does.
    void clone_mount();
    void close_descriptor(uint64_t key);
    Result<void> lock_descriptor(uint64_t key, int operation);
    // Runs `action` with a descriptor of a regular file.
    Result<void> use_file(uint64_t node_id, const std::function<Result<void>(int)>& action);

    const std::filesystem::path mount_point;
    const dev_t device_number;
    const int device;  // In the descriptor table of the main thread.
    boost::container::flat_map<uint64_t, int> descriptors{};
    boost::container::flat_map<uint64_t, std::shared_ptr<FlockWaiter>> flock_waiters{};
    boost::container::flat_map<uint64_t, int> page_pipes{};  // The read ends.
    // The root of a detached copy of the mount, or -1. A descriptor in it does not make `umount`
    // fail, but delays the daemon's end, so the copy ends with the last of `descriptors`.
    int private_root = -1;
  };

  using StateTask = std::function<Result<void>(State&)>;

  // Runs `task` on `thread_`. Fails with ETIMEDOUT after a kTimeout in which no such task finishes.
  Result<void> run_directory_task(const std::stop_token& stop_token, StateTask task);
  // Has no timeout, since a DeadlockTimer needs the pool.
  Result<void> run_outage_task(const std::stop_token& stop_token, StateTask task);
  // Implements open_directory() on the thread of `run_state_task`.
  Result<void> open_descriptor(const std::function<Result<void>(StateTask)>& run_state_task,
                               uint64_t key, const DirectoryPath& path, uint32_t serial_number,
                               uint64_t node_id, uint32_t thread_id) const;
  // Succeeds if the lookup of `name` gives ENOENT. Releases `thread`.
  Result<void> run_probe(NodeThread& thread, const DirectoryPath& path, const std::string& name,
                         const std::stop_token& stop_token);
  // Returns null if all threads are busy, and no other can be created.
  NodeThread* take_node_thread();
  Result<std::unique_ptr<NodeDirectory>> wait_for_node_thread(DeadlockTimer& timer);

  const ProbePool probe_pool_;
  const std::shared_ptr<State> state_;
  const std::shared_ptr<State> write_back_state_ = std::make_shared<State>(*state_);
  const std::shared_ptr<State> page_state_ = std::make_shared<State>(*state_);
  const std::shared_ptr<State> eviction_state_ = std::make_shared<State>(*state_);
  const std::shared_ptr<State> outage_state_ = std::make_shared<State>(*state_);
  // Counts the finished tasks of run_directory_task().
  const std::shared_ptr<std::atomic<uint64_t>> directory_task_count_ =
      std::make_shared<std::atomic<uint64_t>>();
  const std::shared_ptr<std::atomic<uint32_t>> overdue_eviction_count_ =
      std::make_shared<std::atomic<uint32_t>>();
  UnsharedFilesThread thread_{"fuse-client", -1};
  UnsharedFilesThread write_back_thread_{"fuse-writeback", -1};
  // `write_back_thread_` may be waiting for the lock of the request that needs this one.
  UnsharedFilesThread page_thread_{"fuse-pages", -1};
  UnsharedFilesThread eviction_thread_{"fuse-evict", -1};
  // In an outage, each of the other threads may be waiting for the pool.
  UnsharedFilesThread outage_thread_{"fuse-offline", -1};
  std::optional<UnsharedFilesThread> shrinking_thread_;
  // Each runs the calls for one node at a time, so that a blocked call delays no other node.
  std::array<std::unique_ptr<NodeThread>, 64> node_threads_;
  std::atomic<size_t> node_thread_count_ = 0;
  std::mutex node_thread_mutex_;  // For adding one.
};

}  // namespace poolfs::fuse

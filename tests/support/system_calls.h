// System calls for tests. Helpers that return no errno throw when they fail.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "common/os/file_descriptor.h"

namespace poolfs::test {

using Path = std::filesystem::path;

inline constexpr off_t kPageSize = 4096;
inline constexpr off_t kMebibyte = 1 << 20;

// Returns 0 if a system call succeeded, and otherwise its errno.
inline int get_call_errno(int64_t result) { return result < 0 ? errno : 0; }
// Returns the result of a system call, or throws its errno with `context`.
int64_t check_call(int64_t result, const std::string& context);

// True under `poolfs run`.
inline bool is_preloaded() { return getenv("POOLFS_RUN_MOUNTS") != nullptr; }
bool is_kernel_at_least(int major, int minor);

FileDescriptor open_file(const Path& path, int flags, mode_t mode = 0644);
// Opens and closes `path`. Returns 0 or the errno.
int try_open(const Path& path, int flags, mode_t mode = 0644);
struct stat get_status(const Path& path);
struct stat get_status(const FileDescriptor& file);
int try_stat(const Path& path);
// Returns up to `size` bytes from `offset`.
std::string read_range(const FileDescriptor& file, off_t offset, size_t size);
void write_all(const FileDescriptor& file, std::string_view data);
void write_range(const FileDescriptor& file, off_t offset, std::string_view data);
// Writes a temporary file and renames it to `path`.
void publish_file(const Path& path, std::string_view content);
// Has the host of `mount` free every orphan that is not open, without a grace period.
void reclaim_orphans(const Path& mount);
// Sends whole-file or range requests to fcntl(). Returns 0 or the errno.
int set_record_lock(const FileDescriptor& file, int command, short type, off_t start = 0,
                    off_t length = 0);
// Adds LOCK_NB to `operation`. Returns 0 or the errno.
int try_flock(const FileDescriptor& file, int operation);

enum class LockKind { kFlock, kRecord, kOpenFileDescription };
inline constexpr std::array kLockKinds = {LockKind::kFlock, LockKind::kRecord,
                                          LockKind::kOpenFileDescription};
const char* get_lock_name(LockKind kind);
// Waits for a lock on the whole file. `type` is F_RDLCK, F_WRLCK or F_UNLCK.
void set_lock(const FileDescriptor& file, LockKind kind, short type);

// Makes SIGUSR1 interrupt a system call without restarting it.
void install_signal_handler();

// True while the thread sleeps in the system call with `number`.
bool is_in_system_call(pid_t thread_id, int number);

// A shared or private mapping of the start of a file.
class Mapping {
 public:
  Mapping(const FileDescriptor& file, size_t size, int protection, int flags);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  char* get_data() const { return data_; }
  std::string_view get_content() const { return {data_, size_}; }

 private:
  char* data_;
  size_t size_;
};

// Runs `body` in a child process that inherits no descriptors. Destruction kills it.
class ForkedProcess {
 public:
  static constexpr int kExceptionStatus = 255;

  // The result of `body` is the exit status, limited to kExceptionStatus.
  explicit ForkedProcess(const std::function<int()>& body);
  ForkedProcess(const ForkedProcess&) = delete;
  ForkedProcess& operator=(const ForkedProcess&) = delete;
  ~ForkedProcess();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  bool is_in_system_call(int number) const { return test::is_in_system_call(pid_, number); }
  // True in a wait that only a fatal signal ends, as after a signal during a FUSE request.
  bool is_uninterruptible() const { return read_state() == 'D'; }
  // Returns the state letter of proc(5), such as T for stopped and Z for exited.
  char read_state() const;
  // Returns the exit status, or 128 plus the number of the signal that ended the process.
  int wait_for_exit();

 private:
  pid_t pid_;  // 0 once reaped.
};

inline int run_in_process(const std::function<int()>& body) {
  return ForkedProcess(body).wait_for_exit();
}

// Binds the calling thread to its current CPU, so that its requests share one io_uring queue with
// those of the threads and processes that it starts.
void bind_to_current_cpu();

}  // namespace poolfs::test

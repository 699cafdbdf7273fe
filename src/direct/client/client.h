#pragma once

#include "direct/client/connection.h"

namespace poolfs::direct {

struct Path {
  // The FUSE node ID of a granted directory, or of one below it.
  uint64_t node_id = 0;
  std::string_view text;  // Relative. A path that leaves its start directory is declined.
};

// A regular file that the daemon holds open. Calls on one handle must not overlap.
struct Handle {
  uint64_t id = 0;
  uint64_t node_id = 0;
  uint64_t initial_size = 0;
  bool is_immutable = false;
  bool has_unsaved_access = false;
};

// Serves the calls of one process on one mount without the kernel. Each result is that of the
// system call, a negated errno, or kDeclined. A call that the daemon has taken before it died gives
// -ECONNABORTED. errno is not preserved. Thread-safe, apart from connect() and disconnect().
class Client {
 public:
  // Opens a session with the calling thread's identity, and grants it `directory_fd`, which may
  // have O_PATH. Keeps one socket, whose number is at least `min_fd`.
  int connect(int directory_fd, int min_fd) { return connection_.connect(directory_fd, min_fd); }
  // Lets paths start at or below the directory, and change files unless its mount is read-only.
  int grant_directory(int directory_fd) { return connection_.grant_directory(directory_fd); }
  // Sends nothing, so the child of a fork() can call it. No call may be in progress.
  void disconnect() { connection_.disconnect(); }
  int get_descriptor() const { return connection_.get_descriptor(); }
  // 0 if the daemon is outside this PID namespace.
  pid_t get_daemon_pid() const { return connection_.get_daemon_pid(); }

  // Leaves st_dev 0.
  int get_status(Path path, bool follows_link, struct stat& status);
  int check_access(Path path, int mask);
  // Like check_access() with F_OK, but declines at any symbolic link.
  int check_link_free_path(Path path);
  long read_link(Path path, std::span<char> target);
  // `times` is as for utimensat().
  int set_times(Path path, bool follows_link, const timespec* times);
  int make_directory(Path path, mode_t mode);
  int unlink_file(Path path);
  int rename_file(Path source, Path target, unsigned flags);
  // Uses O_ACCMODE, O_CREAT, O_EXCL, O_TRUNC and O_NOFOLLOW of `flags`.
  int open_file(Path path, int flags, mode_t mode, Handle& handle);

  // A short count means the end of the file, or that a later part has failed.
  long read_file(Handle& handle, uint64_t offset, std::span<std::byte> buffer);
  long write_file(Handle& handle, uint64_t offset, std::span<const std::byte> data);
  int get_status(Handle& handle, struct stat& status);
  int set_times(Handle& handle, const timespec* times);
  int set_mode(Handle& handle, mode_t mode);
  void close_file(Handle& handle);
  // Returns a kernel descriptor with O_CLOEXEC, whatever has happened to the file's name or mode.
  // `directory_fd` is where the path of open_file() started. Only close_file() may follow.
  int reopen_file(Handle& handle, int directory_fd, int flags);

 private:
  int64_t run_call(Call& call, Path path, bool follows_link);
  int64_t run_call(Call call, Handle& handle);

  Connection connection_;
};

}  // namespace poolfs::direct

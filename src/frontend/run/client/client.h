#pragma once

#include <optional>

#include "frontend/run/client/connection.h"

namespace poolfs::run {

struct Path {
  // The FUSE node ID of the start directory.
  uint64_t node_id = 0;
  std::string_view text;  // Relative. A path that leaves its start directory falls back.
};

// A regular file that the daemon holds open.
struct Handle {
  uint64_t id = 0;
  uint64_t stat_inode_number = 0;
};

// Serves the calls of one process on one mount without the kernel. Each result is that of the
// system call, a negated errno, or kFallback. errno is not preserved. Not thread-safe.
class Client {
 public:
  // Opens a session with the calling thread's identity. `root_fd` is the pool's root, and may have
  // O_PATH. Keeps one socket, whose number is at least `min_fd`.
  int connect(int root_fd, int min_fd) { return connection_.connect(root_fd, min_fd); }
  // Repeats the checks of connect() for another mount of the same daemon.
  bool request_grant(int root_fd) const { return connection_.request_grant(root_fd); }
  // Sends nothing, so the child of a fork() can call it.
  void disconnect() { connection_.disconnect(); }
  int get_descriptor() const { return connection_.get_descriptor(); }

  // Leaves st_dev 0.
  int get_status(Path path, bool follows_link, struct stat& status, timespec* birth_time = nullptr);
  int check_access(Path path, int mask);
  // Like check_access() with F_OK, but falls back at any symbolic link.
  int check_link_free_path(Path path);
  long read_link(Path path, std::span<char> target);
  // Opens a regular file for reading.
  int open_file(Path path, bool follows_link, Handle& handle);

  // A short count means the end of the file.
  long read_file(Handle& handle, uint64_t offset, std::span<std::byte> buffer);
  int get_status(Handle& handle, struct stat& status, timespec* birth_time = nullptr);
  void close_file(Handle& handle);
  // Returns the token of the handle's ControlKind::kReopen name.
  std::optional<Token> prepare_reopen(Handle& handle);

 private:
  int64_t run_call(RpcCall& call, Path path, bool follows_link);
  int64_t run_call(RpcCall call, Handle& handle);

  DaemonConnection connection_;
};

}  // namespace poolfs::run

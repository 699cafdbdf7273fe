#pragma once

#include "frontend/run/client/connection.h"

namespace poolfs::run {

struct Path {
  // The FUSE node ID of the start directory.
  uint64_t node_id = 0;
  std::string_view text;  // Relative. A path that leaves its start directory falls back.
};

// Serves the calls of one process on one mount without the kernel. Each result is that of the
// system call, a negated errno, or kFallback. errno is not preserved. Not thread-safe.
class Client {
 public:
  // Opens a session with the calling thread's identity. `root_fd` is the pool's root, and may have
  // O_PATH. Keeps one socket, whose number is at least `min_fd`.
  int connect(int root_fd, int min_fd, long timeout_ms = LONG_MAX) {
    return connection_.connect(root_fd, min_fd, timeout_ms);
  }
  // Repeats the checks of connect() for another mount of the same daemon.
  bool request_grant(int root_fd) const { return connection_.request_grant(root_fd); }
  // Sends nothing, so the child of a fork() can call it.
  void disconnect() { connection_.disconnect(); }
  int get_descriptor() const { return connection_.get_descriptor(); }

  // Leaves st_dev 0.
  int get_status(Path path, bool follows_link, struct stat& status);
  int check_access(Path path, int mask);
  // Like check_access() with F_OK, but falls back at any symbolic link.
  int check_link_free_path(Path path);
  long read_link(Path path, std::span<char> target);
  // Returns -ENOENT or kFallback.
  int check_absence(Path path, bool follows_link);

 private:
  int64_t run_call(RpcCall& call, Path path, bool follows_link);

  DaemonConnection connection_;
};

}  // namespace poolfs::run

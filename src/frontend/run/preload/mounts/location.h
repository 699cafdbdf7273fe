// Splits the path of a call into a start directory on a poolfs mount, and the rest.
//
// The kernel identifies the start directory at every call: the mount point of an absolute path, or
// else the directory descriptor or the working directory. That sends no request to the daemon. So
// the library keeps no state that chdir(), close() or a renamed ancestor could outdate.
#pragma once

#include "frontend/run/preload/interpose/intercepted_call.h"
#include "frontend/run/preload/mounts/mount_table.h"

namespace poolfs::preload {

struct NodeIdentity {
  int mount_id = 0;
  uint64_t node_id = 0;
};

// An empty `path` means `directory_fd`. Returns nothing for most file systems other than FUSE.
std::optional<NodeIdentity> identify_node(int directory_fd, const char* path = "");

// Returns nothing if the kernel would reject `path` with EFAULT or ENAMETOOLONG.
std::optional<std::string_view> read_path(const char* path);

class PathLocation {
 public:
  // Call it outside any scope.
  PathLocation(int directory_fd, const char* path);

  // False if the path is certainly not served.
  bool is_candidate() const { return !text_.empty(); }
  // The mount table must be current. The functions below need this to have succeeded.
  bool find_start(const Scope& scope);
  const Mount& get_mount() const { return *mount_; }
  run::Client& get_client() const { return *mount_->client; }
  run::Path get_path() const { return {start_.node_id, relative_text_}; }

  // Calls `operation(scope)` in a Scope, if the path is served. It returns as run::Client.
  template <typename Operation>
  Outcome emulate_call(Operation operation) {
    if (!is_candidate() || should_defer_attaching()) return std::nullopt;
    long result = kFallback;
    for (int attempt_count = 0;; ++attempt_count) {
      if (const Scope scope; is_table_usable()) {
        if (!find_start(scope)) return std::nullopt;
        if (mount_->is_connected) {
          result = operation(scope);
          break;
        }
      }
      if (attempt_count == kMaxReloadCount || !prepare_connection()) return std::nullopt;
    }
    return make_outcome(result);
  }

 private:
  static bool is_table_usable();
  bool prepare_connection();

  int directory_fd_;
  const char* start_path_ = "";  // Relative to directory_fd_.
  std::string_view text_;
  std::string_view relative_text_;
  NodeIdentity start_;
  Mount* mount_ = nullptr;
};

}  // namespace poolfs::preload

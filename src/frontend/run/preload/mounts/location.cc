#include "frontend/run/preload/mounts/location.h"

#include <fcntl.h>
#include <linux/limits.h>

#include <cstring>

#include "frontend/mount_api/node_id.h"
#include "frontend/run/preload/confinement.h"
#include "frontend/run/preload/mounts/mount_filter.h"

namespace poolfs::preload {
namespace {

constexpr uintptr_t kPageSize = 4096;

// rt_sigprocmask() copies the mask before it rejects `how`.
bool is_page_readable(uintptr_t page) {
  constexpr int kInvalidHow = -1;
  return page != 0 &&
         call_kernel(SYS_rt_sigprocmask, kInvalidHow, page, 0, sizeof(SignalMask)) == -EINVAL;
}

// A seccomp filter may kill the process for name_to_handle_at(). The trap detects a new filter only
// while the process is attached.
bool may_identify_nodes() {
  if (!is_attached() && has_seccomp_filter()) disable_serving();
  return !is_serving_disabled();
}

}  // namespace

std::optional<NodeIdentity> identify_node(int directory_fd, const char* path) {
  fuse::FuseFileHandle handle;
  int mount_id = 0;
  // XFS has the same type of handle, but with a random generation.
  if (call_kernel(SYS_name_to_handle_at, directory_fd, path, &handle, &mount_id, AT_EMPTY_PATH) <
          0 ||
      handle.type != fuse::FuseFileHandle::kType || handle.generation != 0) {
    return std::nullopt;
  }
  return NodeIdentity{mount_id, uint64_t{handle.node_id_high} << 32 | handle.node_id_low};
}

std::optional<std::string_view> read_path(const char* path) {
  for (size_t length = 0; length < PATH_MAX;) {
    const uintptr_t address = reinterpret_cast<uintptr_t>(path) + length;
    if (!is_page_readable(address - address % kPageSize)) break;
    const size_t limit = std::min(kPageSize - address % kPageSize, PATH_MAX - length);
    const size_t part_length = strnlen(path + length, limit);
    length += part_length;
    if (part_length < limit) return std::string_view(path, length);
  }
  return std::nullopt;
}

PathLocation::PathLocation(int directory_fd, const char* path) : directory_fd_(directory_fd) {
  if (!is_serving_allowed()) return;
  const std::string_view text = read_path(path).value_or("");
  if (text.empty()) return;
  if (text[0] == '/') {
    if (may_be_below_mount(text) && may_identify_nodes()) text_ = text;
  } else if (may_identify_nodes()) {
    // The kernel caches a sealed directory, whereas connecting can need the pool.
    if (const std::optional<NodeIdentity> start = identify_node(directory_fd);
        start && !fuse::is_sealed_id(start->node_id)) {
      start_ = *start;
      text_ = text;
    }
  }
}

bool PathLocation::find_start(const Scope& /*scope*/) {
  relative_text_ = text_;
  if (text_[0] == '/') {
    const Mount* mount = find_mount_above(text_);
    if (mount == nullptr) return false;
    relative_text_.remove_prefix(mount->mount_point_length);
    while (relative_text_.starts_with('/')) relative_text_.remove_prefix(1);
    start_path_ = mount->mount_point.data();
    const std::optional<NodeIdentity> start = identify_node(directory_fd_, start_path_);
    if (!start || relative_text_.empty()) return false;
    start_ = *start;
  }
  mount_ = find_mount(start_.mount_id);
  return mount_ != nullptr;
}

bool PathLocation::is_table_usable() {
  return is_serving_allowed() && is_attached() && is_mount_table_current();
}

bool PathLocation::prepare_connection() {
  const Scope scope;
  if (!attach_process(scope) || !find_start(scope)) return false;
  if (mount_->is_connected) return true;
  const int root_fd = call_kernel(SYS_open, mount_->mount_point.data(), O_PATH | O_CLOEXEC);
  const std::optional<NodeIdentity> root = identify_node(root_fd);
  if (!root || root->mount_id != mount_->id) {
    mount_->is_servable = false;
  } else if (!connect_mount(scope, *mount_, root_fd)) {
    release_resources(scope);
  }
  call_kernel(SYS_close, root_fd);
  return true;
}

}  // namespace poolfs::preload

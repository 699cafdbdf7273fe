#include "frontend/run/preload/descriptors.h"

#include <fcntl.h>
#include <sys/vfs.h>

#include <utility>

#include "frontend/run/preload/text.h"

namespace poolfs::preload {
namespace {

struct Slot {
  std::atomic<bool> is_emulated = false;
  EmulatedFile file;
};

constinit std::array<Slot, kFirstPrivateFd> slots;
// No slot from this index on has ever been used, so their pages are not touched.
constinit std::atomic<int> slot_limit = 0;

// `path` may lead to another file by now, such as a FIFO, so it is opened with O_PATH first.
int reopen_by_path(int placeholder_fd, const char* path, const EmulatedFile& file) {
  const int path_fd = call_kernel(SYS_openat, placeholder_fd, path, O_PATH | O_CLOEXEC);
  if (path_fd < 0) return path_fd;
  int fd = -ESTALE;
  struct statx status {};
  call_kernel(SYS_statx, path_fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  if (std::cmp_equal(status.stx_mnt_id, file.mount->id) &&
      status.stx_ino == file.handle.stat_inode_number) {
    fd = call_kernel(SYS_open, format_descriptor_path(path_fd).data(),
                     (file.flags & ~O_NOFOLLOW) | O_CLOEXEC);
  }
  call_kernel(SYS_close, path_fd);
  return fd;
}

// The result is valid until the next call.
const char* join_path(std::string_view directory, std::string_view name, std::string_view suffix) {
  static constinit std::array<char, 3 * kMaxOpenedPathSize> path{};
  char* position = path.data();
  for (const std::string_view part : {directory, std::string_view("/"), name, suffix}) {
    position = std::ranges::copy(part, position).out;
  }
  *position = '\0';
  return path.data();
}

// Has the daemon show the file as "NAME (deleted)", which is what /proc shows for a removed file.
// That takes an ancestor that still exists and that the process may search. Returns kFallback if
// there is none, or if the daemon is gone.
int reopen_by_handle(int placeholder_fd, EmulatedFile& file) {
  const std::optional<run::Token> token = file.get_client().prepare_reopen(file.handle);
  if (!token) return kFallback;
  const auto control_name = run::make_control_name(run::ControlKind::kReopen, *token);
  std::string_view name = file.path.data();
  const std::string_view parent(name.data(), name.rfind('/') + 1);
  name.remove_prefix(parent.size());
  int fd = kFallback;
  for (const std::string_view directory :
       std::array<std::string_view, 3>{parent, ".", file.mount->mount_point.data()}) {
    if (fd < 0 && !directory.empty() &&
        call_kernel(SYS_faccessat, placeholder_fd, join_path(directory, control_name.data(), ""),
                    F_OK) == -run::kAcceptedErrno) {
      fd = reopen_by_path(placeholder_fd, join_path(directory, name, run::kDeletedSuffix), file);
    }
  }
  return fd;
}

// Keeps the close-on-exec flag of `target_fd`.
int move_descriptor(int source_fd, int target_fd) {
  const int flags = call_kernel(SYS_fcntl, target_fd, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0;
  const int result = call_kernel(SYS_dup3, source_fd, target_fd, flags);
  call_kernel(SYS_close, source_fd);
  return result;
}

// A dead daemon's error precedes ESTALE, as it does for a descriptor of the kernel.
int query_removed_file_error(int placeholder_fd) {
  struct statfs status {};
  const int result = call_kernel(SYS_fstatfs, placeholder_fd, &status);
  return result < 0 ? result : -ESTALE;
}

int replace_placeholder(int fd, EmulatedFile& file) {
  int real_fd = reopen_by_path(fd, file.path.data(), file);
  if (real_fd < 0 && real_fd != -EMFILE) {
    const int path_error = real_fd;
    real_fd = reopen_by_handle(fd, file);
    if (real_fd == kFallback)
      return path_error == -ENOENT ? query_removed_file_error(fd) : path_error;
  }
  if (real_fd < 0) return real_fd;
  call_kernel(SYS_lseek, real_fd, file.offset, SEEK_SET);
  return move_descriptor(real_fd, fd);
}

}  // namespace

bool is_emulated_descriptor(int fd) { return fd >= 0 && fd < slot_limit && slots[fd].is_emulated; }

bool has_emulated_descriptors() {
  return std::any_of(slots.begin(), slots.begin() + slot_limit,
                     [](const Slot& slot) { return slot.is_emulated.load(); });
}

EmulatedFile* find_emulated_file(const Scope& /*scope*/, int fd) {
  Slot& slot = slots[fd];
  if (slot.is_emulated && slot.file.mount == nullptr) {
    // After a failed reopening, an unserved call may have closed or replaced the placeholder.
    const long flags = call_kernel(SYS_fcntl, fd, F_GETFL);
    slot.is_emulated = flags >= 0 && (flags & O_PATH) != 0;
  }
  return slot.is_emulated ? &slot.file : nullptr;
}

void add_emulated_file(const Scope& /*scope*/, int fd, const EmulatedFile& file) {
  slot_limit = std::max<int>(slot_limit, fd + 1);
  slots[fd].file = file;
  slots[fd].is_emulated = true;
}

void close_emulated_file(const Scope& /*scope*/, int fd) {
  EmulatedFile& file = slots[fd].file;
  if (file.mount != nullptr) file.get_client().close_file(file.handle);
  file.mount = nullptr;
  slots[fd].is_emulated = false;
}

void reopen_through_mount(const Scope& scope, int fd) {
  EmulatedFile* file = find_emulated_file(scope, fd);
  if (file == nullptr || file->mount == nullptr) return;
  int result = replace_placeholder(fd, *file);
  if (result == -EMFILE) {
    // The program has used up its descriptors, which must not fail a call on an open file.
    close_mount_watches();
    result = replace_placeholder(fd, *file);
  }
  if (result >= 0) return close_emulated_file(scope, fd);

  // Calls that use the file now report the error. The others must not act on the start directory.
  file->get_client().close_file(file->handle);
  file->mount = nullptr;
  file->error = -result;
  const int link_fd =
      call_kernel(SYS_open, "/proc/thread-self/cwd", O_PATH | O_NOFOLLOW | O_CLOEXEC);
  move_descriptor(link_fd, fd);
}

void reopen_range_through_mount(const Scope& scope) {
  for (int fd = 0; fd < slot_limit; ++fd) {
    if (slots[fd].is_emulated) reopen_through_mount(scope, fd);
  }
}

}  // namespace poolfs::preload

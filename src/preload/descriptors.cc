#include "preload/descriptors.h"

#include <fcntl.h>

#include "preload/location.h"
#include "preload/text.h"

namespace poolfs::preload {
namespace {

struct alignas(64) Slot {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  std::atomic<bool> is_direct = false;
  DirectFile file;
};

constinit std::array<Slot, kFirstPrivateFd> slots;
// No slot from this index on has ever been used, so their pages are not touched.
constinit std::atomic<int> slot_limit = 0;

// The original path gives the descriptor its name in /proc. It may lead to another file by now,
// such as a FIFO, so it is opened with O_PATH first.
int reopen_by_path(int placeholder_fd, const DirectFile& file) {
  const int path_fd = call_kernel(SYS_openat, placeholder_fd, file.path.data(), O_PATH | O_CLOEXEC);
  if (path_fd < 0) return path_fd;
  int fd = -ESTALE;
  if (identify_node(path_fd) == NodeIdentity{file.mount->id, file.handle.node_id}) {
    fd = call_kernel(SYS_open, format_path("/proc/thread-self/fd/", path_fd).data(),
                     (file.flags & ~O_NOFOLLOW) | O_CLOEXEC);
  }
  call_kernel(SYS_close, path_fd);
  return fd;
}

// Keeps the close-on-exec flag of `target_fd`.
int move_descriptor(int source_fd, int target_fd) {
  const int flags = call_kernel(SYS_fcntl, target_fd, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0;
  const int result = call_kernel(SYS_dup3, source_fd, target_fd, flags);
  call_kernel(SYS_close, source_fd);
  return result;
}

int replace_placeholder(int fd, DirectFile& file) {
  int real_fd = reopen_by_path(fd, file);
  if (real_fd < 0 && real_fd != -EMFILE) {
    const int path_error = real_fd;
    real_fd = file.get_client().reopen_file(file.handle, fd, file.flags & ~O_NOFOLLOW);
    if (real_fd == kDeclined) return path_error == -ENOENT ? -ESTALE : path_error;
  }
  if (real_fd < 0) return real_fd;
  call_kernel(SYS_lseek, real_fd, file.offset, SEEK_SET);
  return move_descriptor(real_fd, fd);
}

// The program may have used up its descriptors, which must not fail a call on an open file.
int replace_placeholder_at_limit(int fd, DirectFile& file) {
  static constinit pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_mutex_lock(&mutex);
  close_mount_watches();
  const int result = replace_placeholder(fd, file);
  pthread_mutex_unlock(&mutex);
  return result;
}

}  // namespace

bool is_direct_descriptor(int fd) { return fd >= 0 && fd < slot_limit && slots[fd].is_direct; }

bool has_direct_descriptors() {
  return std::any_of(slots.begin(), slots.begin() + slot_limit,
                     [](const Slot& slot) { return slot.is_direct.load(); });
}

DescriptorLock::DescriptorLock(const Scope& /*scope*/, int fd) : fd_(fd) {
  for (int limit = slot_limit; limit <= fd && !slot_limit.compare_exchange_weak(limit, fd + 1);) {
  }
  pthread_mutex_lock(&slots[fd].mutex);
}

DescriptorLock::~DescriptorLock() { pthread_mutex_unlock(&slots[fd_].mutex); }

DirectFile* DescriptorLock::get_file() const {
  Slot& slot = slots[fd_];
  if (slot.is_direct && slot.file.mount == nullptr) {
    // After a failed materialization, an unserved call may have closed or replaced the placeholder.
    const long flags = call_kernel(SYS_fcntl, fd_, F_GETFL);
    slot.is_direct = flags >= 0 && (flags & O_PATH) != 0;
  }
  return slot.is_direct ? &slot.file : nullptr;
}

void DescriptorLock::set_file(const DirectFile& file) const {
  slots[fd_].file = file;
  slots[fd_].is_direct = true;
}

void DescriptorLock::close_file() const {
  DirectFile& file = slots[fd_].file;
  if (file.mount != nullptr) file.get_client().close_file(file.handle);
  file.mount = nullptr;
  slots[fd_].is_direct = false;
}

void DescriptorLock::materialize_file() const {
  DirectFile* file = get_file();
  if (file == nullptr || file->mount == nullptr) return;
  int result = replace_placeholder(fd_, *file);
  if (result == -EMFILE) result = replace_placeholder_at_limit(fd_, *file);
  if (result >= 0) return close_file();

  // Served calls now report the error. The others must not act on the start directory.
  file->get_client().close_file(file->handle);
  file->mount = nullptr;
  file->error = -result;
  const int link_fd =
      call_kernel(SYS_open, "/proc/thread-self/cwd", O_PATH | O_NOFOLLOW | O_CLOEXEC);
  move_descriptor(link_fd, fd_);
}

void materialize_descriptors(const Scope& scope) {
  for (int fd = 0; fd < slot_limit; ++fd) {
    if (slots[fd].is_direct) DescriptorLock(scope, fd).materialize_file();
  }
}

void reset_descriptor_locks() {
  for (int fd = 0; fd < slot_limit; ++fd) slots[fd].mutex = PTHREAD_MUTEX_INITIALIZER;
}

}  // namespace poolfs::preload

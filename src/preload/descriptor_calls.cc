// Calls on a direct descriptor.
#include <fcntl.h>

#include "preload/descriptors.h"
#include "preload/handlers.h"

namespace poolfs::preload {
namespace {

constexpr size_t kMaxTransferSize = 0x7FFFF000;  // The kernel's MAX_RW_COUNT.

// Materializes the descriptor if `operation` declines.
template <typename Operation>
Outcome serve_file_call(int fd, Operation operation) {
  if (!is_direct_descriptor(fd)) return std::nullopt;
  return make_outcome([&]() -> long {
    const SharedScope scope;
    const DescriptorLock lock(scope, fd);
    DirectFile* file = lock.get_file();
    if (file == nullptr) return kDeclined;
    if (file->mount != nullptr) {
      if (const long result = operation(*file); result != kDeclined) return result;
      lock.materialize_file();
    }
    return lock.get_file() != nullptr ? -file->error : kDeclined;
  }());
}

// A placeholder does not keep its mount from becoming read-only.
template <typename Operation>
Outcome serve_file_change(int fd, Operation operation) {
  for (int reload_count = 0;; ++reload_count) {
    bool needs_reload = false;
    const Outcome outcome = serve_file_call(fd, [&](DirectFile& file) -> long {
      if (is_mount_table_current()) return file.mount->is_read_only ? kDeclined : operation(file);
      needs_reload = reload_count < kMaxReloadCount;
      return needs_reload ? 0 : kDeclined;
    });
    if (!needs_reload) return outcome;
    attach_process(ExclusiveScope());
  }
}

// `refused_mode` is the access mode that does not allow `transfer`.
template <typename Byte>
auto make_transfer(int fd, std::span<Byte> buffer, std::optional<off_t> offset, int refused_mode,
                   long (direct::Client::*transfer)(direct::Handle&, uint64_t, std::span<Byte>)) {
  if (is_direct_descriptor(fd)) pthread_testcancel();
  return [=](DirectFile& file) -> long {
    const off_t start = offset.value_or(file.offset);
    if ((file.flags & O_ACCMODE) == refused_mode || buffer.data() == nullptr ||
        buffer.size() > kMaxTransferSize || start < 0 || start > INT64_MAX - std::ssize(buffer)) {
      return kDeclined;
    }
    const long result =
        buffer.empty() ? 0 : (file.get_client().*transfer)(file.handle, start, buffer);
    if (result > 0 && !offset) file.offset += result;
    return result;
  };
}

}  // namespace

Outcome serve_read(int fd, void* buffer, size_t size, std::optional<off_t> offset,
                   size_t buffer_size) {
  if (size > buffer_size) return std::nullopt;
  return serve_file_call(fd, make_transfer(fd, std::span(static_cast<std::byte*>(buffer), size),
                                           offset, O_WRONLY, &direct::Client::read_file));
}

Outcome serve_write(int fd, const void* data, size_t size, std::optional<off_t> offset) {
  return serve_file_change(
      fd, make_transfer(fd, std::span(static_cast<const std::byte*>(data), size), offset, O_RDONLY,
                        &direct::Client::write_file));
}

Outcome serve_readv(int fd, const iovec* buffers, int count, std::optional<off_t> offset,
                    int flags) {
  if (!is_direct_descriptor(fd) || count != 1 || flags != 0) return std::nullopt;
  return serve_read(fd, buffers->iov_base, buffers->iov_len, offset);
}

Outcome serve_writev(int fd, const iovec* buffers, int count, std::optional<off_t> offset,
                     int flags) {
  if (!is_direct_descriptor(fd) || count != 1 || flags != 0) return std::nullopt;
  return serve_write(fd, buffers->iov_base, buffers->iov_len, offset);
}

Outcome serve_lseek(int fd, off_t offset, int whence) {
  if (whence != SEEK_SET && whence != SEEK_CUR && whence != SEEK_END) return std::nullopt;
  return serve_file_call(fd, [&](DirectFile& file) -> long {
    off_t position = whence == SEEK_CUR ? file.offset : 0;
    if (struct stat status{}; whence == SEEK_END) {
      const int result = file.get_client().get_status(file.handle, status);
      if (result < 0) return result;
      position = status.st_size;
    }
    if (__builtin_add_overflow(position, offset, &position) || position < 0) return kDeclined;
    return file.offset = position;
  });
}

Outcome serve_fstat(int fd, struct stat* status) {
  if (status == nullptr) return std::nullopt;
  return serve_file_call(fd, [&](DirectFile& file) {
    const int result = file.get_client().get_status(file.handle, *status);
    if (result == 0) status->st_dev = file.mount->device;
    return result;
  });
}

Outcome serve_futimens(int fd, const timespec* times) {
  return serve_file_change(fd, [&](DirectFile& file) {
    if (!are_times_servable(times)) return kDeclined;
    return file.get_client().set_times(file.handle, times);
  });
}

Outcome serve_fchmod(int fd, mode_t mode) {
  return serve_file_change(fd, [&](DirectFile& file) {
    return file.get_client().set_mode(file.handle, mode & ALLPERMS);
  });
}

// Every write is saved when it returns. The client declines if a mapping may have unsaved stores.
Outcome serve_fsync(int fd) {
  struct stat status {};
  return serve_fstat(fd, &status);
}

// The served advice only tunes the kernel's read-ahead.
Outcome serve_fadvise(int fd, off_t offset, off_t length, int advice) {
  const bool is_hint = advice >= POSIX_FADV_NORMAL && advice <= POSIX_FADV_WILLNEED;
  return is_direct_descriptor(fd) && offset >= 0 && length >= 0 && is_hint ? Outcome(0)
                                                                           : std::nullopt;
}

Outcome serve_isatty(int fd) {
  if (!is_direct_descriptor(fd)) return std::nullopt;
  errno = ENOTTY;
  return 0;
}

Outcome serve_fcntl(int fd, int command) {
  if ((command == F_GETFD || command == F_SETFD) && is_direct_descriptor(fd)) return std::nullopt;
  if (command == F_GETFL) {
    const Outcome outcome = serve_file_call(fd, [](const DirectFile& file) { return file.flags; });
    if (outcome) return outcome;
  }
  guard_arguments(command == F_SETLK || command == F_SETLKW ? "dL" : "d", {fd});
  return std::nullopt;
}

// The entry goes first: once the placeholder is closed, another thread can get its number.
Outcome serve_close(int fd) {
  if (!is_direct_descriptor(fd)) return std::nullopt;
  const SharedScope scope;
  if (const DescriptorLock lock(scope, fd); lock.get_file() != nullptr) {
    lock.close_file();
  } else {
    return std::nullopt;
  }
  call_kernel(SYS_close, fd);
  return 0;
}

}  // namespace poolfs::preload

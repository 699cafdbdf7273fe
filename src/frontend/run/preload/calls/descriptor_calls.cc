// Calls on a direct descriptor.
#include <fcntl.h>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/descriptors.h"

namespace poolfs::preload {
namespace {

constexpr size_t kMaxTransferSize = 0x7FFFF000;  // The kernel's MAX_RW_COUNT.

// Materializes the descriptor if `operation` declines.
template <typename Operation>
Outcome serve_file_call(int fd, Operation operation) {
  if (!is_direct_descriptor(fd)) return std::nullopt;
  return make_outcome([&]() -> long {
    const Scope scope;
    DirectFile* file = find_direct_file(scope, fd);
    if (file == nullptr) return kDeclined;
    if (file->mount != nullptr) {
      if (const long result = operation(*file); result != kDeclined) return result;
      materialize_descriptor(scope, fd);
    }
    return is_direct_descriptor(fd) ? -file->error : kDeclined;
  }());
}

}  // namespace

Outcome serve_read(int fd, void* buffer, size_t size, std::optional<off_t> offset,
                   size_t buffer_size) {
  if (size > buffer_size) return std::nullopt;
  return serve_file_call(fd, [&](DirectFile& file) -> long {
    const off_t start = offset.value_or(file.offset);
    const std::span output(static_cast<std::byte*>(buffer), size);
    if (size > kMaxTransferSize || start < 0 || start > INT64_MAX - std::ssize(output)) {
      return kDeclined;
    }
    const long result = size == 0 ? 0 : file.get_client().read_file(file.handle, start, output);
    if (result > 0 && !offset) file.offset += result;
    return result;
  });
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
  // A write lease conflicts with the other descriptors of its file.
  if (command == F_SETLEASE) guard_arguments("*", {});
  guard_arguments(command == F_SETLK || command == F_SETLKW ? "dL" : "d", {fd});
  return std::nullopt;
}

// libc then closes the placeholder.
Outcome serve_close(int fd) {
  if (!is_direct_descriptor(fd)) return std::nullopt;
  const Scope scope;
  close_direct_file(scope, fd);
  return std::nullopt;
}

}  // namespace poolfs::preload

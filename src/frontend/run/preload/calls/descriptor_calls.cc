// Calls on an emulated descriptor.
#include <fcntl.h>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/descriptors.h"

namespace poolfs::preload {
namespace {

constexpr size_t kMaxTransferSize = 0x7FFFF000;  // The kernel's MAX_RW_COUNT.

// Reopens the descriptor if `operation` falls back.
template <typename Operation>
Outcome emulate_file_call(int fd, Operation operation) {
  if (!is_emulated_descriptor(fd)) return std::nullopt;
  return make_outcome([&]() -> long {
    const Scope scope;
    EmulatedFile* file = find_emulated_file(scope, fd);
    if (file == nullptr) return kFallback;
    if (file->mount != nullptr) {
      if (const long result = operation(*file); result != kFallback) return result;
      reopen_through_mount(scope, fd);
    }
    return is_emulated_descriptor(fd) ? -file->error : kFallback;
  }());
}

}  // namespace

Outcome emulate_read(int fd, void* buffer, size_t size, std::optional<off_t> offset,
                     size_t buffer_size) {
  if (size > buffer_size) return std::nullopt;
  return emulate_file_call(fd, [&](EmulatedFile& file) -> long {
    const off_t start = offset.value_or(file.offset);
    const std::span output(static_cast<std::byte*>(buffer), size);
    if (size > kMaxTransferSize || start < 0 || start > INT64_MAX - std::ssize(output)) {
      return kFallback;
    }
    const long result = size == 0 ? 0 : file.get_client().read_file(file.handle, start, output);
    if (result > 0 && !offset) file.offset += result;
    return result;
  });
}

Outcome emulate_lseek(int fd, off_t offset, int whence) {
  if (whence != SEEK_SET && whence != SEEK_CUR && whence != SEEK_END) return std::nullopt;
  return emulate_file_call(fd, [&](EmulatedFile& file) -> long {
    off_t position = whence == SEEK_CUR ? file.offset : 0;
    if (struct stat status{}; whence == SEEK_END) {
      const int result = file.get_client().get_status(file.handle, status);
      if (result < 0) return result;
      position = status.st_size;
    }
    if (__builtin_add_overflow(position, offset, &position) || position < 0) return kFallback;
    return file.offset = position;
  });
}

Outcome emulate_fstat(int fd, struct stat* status, timespec* birth_time) {
  if (status == nullptr) return std::nullopt;
  return emulate_file_call(fd, [&](EmulatedFile& file) {
    const int result = file.get_client().get_status(file.handle, *status, birth_time);
    if (result == 0) status->st_dev = file.mount->device;
    return result;
  });
}

// The served advice only tunes the kernel's read-ahead.
Outcome emulate_fadvise(int fd, off_t offset, off_t length, int advice) {
  const bool is_hint = advice >= POSIX_FADV_NORMAL && advice <= POSIX_FADV_WILLNEED;
  return is_emulated_descriptor(fd) && offset >= 0 && length >= 0 && is_hint ? Outcome(0)
                                                                             : std::nullopt;
}

Outcome emulate_isatty(int fd) {
  if (!is_emulated_descriptor(fd)) return std::nullopt;
  errno = ENOTTY;
  return 0;
}

Outcome emulate_fcntl(int fd, int command) {
  if ((command == F_GETFD || command == F_SETFD) && is_emulated_descriptor(fd)) return std::nullopt;
  if (command == F_GETFL) {
    const Outcome outcome =
        emulate_file_call(fd, [](const EmulatedFile& file) { return file.flags; });
    if (outcome) return outcome;
  }
  // A write lease conflicts with the other descriptors of its file.
  if (command == F_SETLEASE) prepare_pass_through("*", {});
  prepare_pass_through(command == F_SETLK || command == F_SETLKW ? "dL" : "d", {fd});
  return std::nullopt;
}

// libc then closes the placeholder.
Outcome emulate_close(int fd) {
  if (!is_emulated_descriptor(fd)) return std::nullopt;
  const Scope scope;
  close_emulated_file(scope, fd);
  return std::nullopt;
}

}  // namespace poolfs::preload

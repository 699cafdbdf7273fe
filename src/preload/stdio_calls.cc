// A FILE reaches the kernel through five entries of glibc's function tables. The replacements call
// the exported functions for a direct descriptor, and glibc's own entry for any other.
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "preload/descriptors.h"
#include "preload/handlers.h"
#include "preload/loaded_objects.h"

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {
ssize_t _IO_file_read(FILE* stream, void* buffer, ssize_t size);
ssize_t _IO_file_write(FILE* stream, const void* data, ssize_t size);
off_t _IO_file_seek(FILE* stream, off_t offset, int whence);
int _IO_file_close(FILE* stream);
int _IO_file_stat(FILE* stream, struct stat* status);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace poolfs::preload {
namespace {

// Part of glibc's ABI, but of no installed header.
constexpr int kNoReadsFlag = 4;
constexpr int kNoWritesFlag = 8;
constexpr size_t kReadEntryIndex = 14;
using TableEntries = std::array<Argument, 5>;

constexpr uintptr_t kPageSize = 4096;

ssize_t read_stream(FILE* stream, void* buffer, ssize_t size) {
  return is_direct_descriptor(stream->_fileno) ? read(stream->_fileno, buffer, size)
                                               : _IO_file_read(stream, buffer, size);
}

ssize_t write_stream(FILE* stream, const void* data, ssize_t size) {
  if (!is_direct_descriptor(stream->_fileno)) return _IO_file_write(stream, data, size);
  ssize_t written_size = 0;
  while (written_size < size) {
    const ssize_t result =
        write(stream->_fileno, static_cast<const char*>(data) + written_size, size - written_size);
    if (result < 0) {
      stream->_flags |= _IO_ERR_SEEN;
      break;
    }
    written_size += result;
  }
  if (stream->_offset >= 0) stream->_offset += written_size;
  return written_size;
}

off_t seek_stream(FILE* stream, off_t offset, int whence) {
  return is_direct_descriptor(stream->_fileno) ? lseek(stream->_fileno, offset, whence)
                                               : _IO_file_seek(stream, offset, whence);
}

int close_stream(FILE* stream) { return serve_close(stream->_fileno) ? 0 : _IO_file_close(stream); }

int stat_stream(FILE* stream, struct stat* status) {
  return is_direct_descriptor(stream->_fileno) ? fstat(stream->_fileno, status)
                                               : _IO_file_stat(stream, status);
}

bool replace_entries(const char* table_name) {
  const uintptr_t table = find_next_symbol(table_name);
  if (table == 0) return false;
  const uintptr_t address = table + kReadEntryIndex * sizeof(Argument);
  auto& entries = *reinterpret_cast<TableEntries*>(address);
  const TableEntries expected = {&_IO_file_read, &_IO_file_write, &_IO_file_seek, &_IO_file_close,
                                 &_IO_file_stat};
  if (!std::ranges::equal(entries, expected, {}, &Argument::bits, &Argument::bits)) return false;
  const bool is_read_only =
      find_segment(get_libc_base(), PT_GNU_RELRO, 0).contains_address(address);
  const auto set_protection = [&](int protection) {
    return !is_read_only || call_kernel(SYS_mprotect, address - address % kPageSize,
                                        address % kPageSize + sizeof entries, protection) == 0;
  };
  if (!set_protection(PROT_READ | PROT_WRITE)) return false;
  const TableEntries replacements = {&read_stream, &write_stream, &seek_stream, &close_stream,
                                     &stat_stream};
  for (size_t index = 0; index < entries.size(); ++index) {
    std::atomic_ref(entries[index].bits) = replacements[index].bits;
  }
  return set_protection(PROT_READ);
}

// Returns the flags of open(), or nothing for a mode that is not served.
std::optional<int> parse_mode(std::string_view mode) {
  constexpr size_t kMaxLength = 4;  // fdopen() ignores later characters.
  if (mode.size() > kMaxLength || !(mode.starts_with('r') || mode.starts_with('w')))
    return std::nullopt;
  int flags = mode[0] == 'r' ? O_RDONLY : O_WRONLY | O_CREAT | O_TRUNC;
  mode.remove_prefix(1);
  if (mode.find_first_not_of("+xebt") != std::string_view::npos) return std::nullopt;
  for (const char modifier : mode) {
    if (modifier == '+') flags = (flags & ~O_ACCMODE) | O_RDWR;
    if (modifier == 'x') flags |= O_EXCL;
    if (modifier == 'e') flags |= O_CLOEXEC;
  }
  return flags;
}

// glibc asks the kernel for the access mode, and a placeholder's is O_RDONLY.
long create_stream(int fd, int access_mode) {
  static constinit std::atomic<uintptr_t> libc_fdopen = 0;
  if (libc_fdopen == 0) libc_fdopen = find_next_symbol("fdopen");
  FILE* stream = reinterpret_cast<FILE* (*)(int, const char*)>(libc_fdopen.load())(fd, "r");
  if (stream == nullptr && errno == EINVAL) {
    // Another thread has materialized the descriptor.
    stream = fdopen(fd, "w");
  } else if (stream != nullptr && access_mode != O_RDONLY) {
    stream->_flags &= ~kNoWritesFlag;
    if (access_mode == O_WRONLY) stream->_flags |= kNoReadsFlag;
  }
  return reinterpret_cast<long>(stream);
}

}  // namespace

bool intercept_stdio() {
  static constinit bool is_intercepted = false;
  is_intercepted =
      is_intercepted || (replace_entries("_IO_file_jumps") && replace_entries("_IO_wfile_jumps"));
  return is_intercepted;
}

Outcome serve_fopen(const char* path, const char* mode) {
  const std::optional<int> flags = parse_mode(mode);
  const Outcome fd = flags ? serve_open(AT_FDCWD, path, *flags, DEFFILEMODE) : std::nullopt;
  if (!fd) return std::nullopt;
  if (*fd < 0) return 0;
  const long stream = create_stream(*fd, *flags & O_ACCMODE);
  if (stream == 0) close(*fd);
  return stream;
}

Outcome serve_fdopen(int fd, const char* mode) {
  if (!is_direct_descriptor(fd)) return std::nullopt;
  const std::optional<int> flags = parse_mode(mode);
  const int allowed_mode = fcntl(fd, F_GETFL) & O_ACCMODE;
  if (!flags || (allowed_mode != O_RDWR && allowed_mode != (*flags & O_ACCMODE)))
    return std::nullopt;
  return create_stream(fd, *flags & O_ACCMODE);
}

}  // namespace poolfs::preload

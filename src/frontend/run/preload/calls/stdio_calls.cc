// A FILE reads and closes its file through four entries of glibc's function tables. The
// replacements call the exported functions for an emulated descriptor, and glibc's own entry for
// any other.
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/descriptors.h"
#include "frontend/run/preload/interpose/loaded_objects.h"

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
constexpr size_t kReadEntryIndex = 14;
using TableEntries = std::array<Argument, 5>;

constexpr uintptr_t kPageSize = 4096;

ssize_t read_stream(FILE* stream, void* buffer, ssize_t size) {
  return is_emulated_descriptor(stream->_fileno) ? read(stream->_fileno, buffer, size)
                                                 : _IO_file_read(stream, buffer, size);
}

off_t seek_stream(FILE* stream, off_t offset, int whence) {
  return is_emulated_descriptor(stream->_fileno) ? lseek(stream->_fileno, offset, whence)
                                                 : _IO_file_seek(stream, offset, whence);
}

int close_stream(FILE* stream) {
  emulate_close(stream->_fileno);
  return _IO_file_close(stream);
}

int stat_stream(FILE* stream, struct stat* status) {
  return is_emulated_descriptor(stream->_fileno) ? fstat(stream->_fileno, status)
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
  const TableEntries replacements = {&read_stream, &_IO_file_write, &seek_stream, &close_stream,
                                     &stat_stream};
  for (size_t index = 0; index < entries.size(); ++index) {
    std::atomic_ref(entries[index].bits) = replacements[index].bits;
  }
  return set_protection(PROT_READ);
}

bool is_read_mode(std::string_view mode) {
  constexpr size_t kMaxLength = 4;  // fdopen() ignores later characters.
  return mode.size() <= kMaxLength && mode.starts_with('r') &&
         mode.find_first_not_of("ebt", 1) == std::string_view::npos;
}

// glibc asks the kernel for the access mode, and a placeholder's is O_RDONLY.
long create_stream(int fd) {
  static constinit std::atomic<uintptr_t> libc_fdopen = 0;
  if (libc_fdopen == 0) libc_fdopen = find_next_symbol("fdopen");
  return reinterpret_cast<long (*)(int, const char*)>(libc_fdopen.load())(fd, "r");
}

}  // namespace

bool intercept_stdio() {
  static constinit bool is_intercepted = false;
  is_intercepted =
      is_intercepted || (replace_entries("_IO_file_jumps") && replace_entries("_IO_wfile_jumps"));
  return is_intercepted;
}

Outcome emulate_fopen(const char* path, const char* mode) {
  if (!is_read_mode(mode)) return std::nullopt;
  const Outcome fd = emulate_open(AT_FDCWD, path, strchr(mode, 'e') != nullptr ? O_CLOEXEC : 0);
  if (!fd) return std::nullopt;
  if (*fd < 0) return 0;
  const long stream = create_stream(*fd);
  if (stream == 0) close(*fd);
  return stream;
}

Outcome emulate_fdopen(int fd, const char* mode) {
  return is_emulated_descriptor(fd) && is_read_mode(mode) ? Outcome(create_stream(fd))
                                                          : std::nullopt;
}

}  // namespace poolfs::preload

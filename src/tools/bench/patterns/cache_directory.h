// The system calls of a build cache client. An error names the call and the path.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <span>
#include <string>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs::bench {

// Converts a negative `result` and errno to an error.
Result<void> check_call(ssize_t result, std::string_view call_name, const std::string& path);

// Returns true for a success and false for ENOENT, and passes on any other error.
template <typename T>
Result<bool> accept_absence(const Result<T>& result) {
  if (result || result.error().code == ENOENT) return result.has_value();
  return tl::make_unexpected(result.error());
}

Result<uint64_t> get_size(const FileDescriptor& file, const std::string& path);
Result<size_t> read_once(const FileDescriptor& file, const std::string& path,
                         std::span<std::byte> buffer);
// Reads until a call returns 0 or `buffer` is full. Returns the part of `buffer` that was filled.
Result<std::span<std::byte>> read_to_end(const FileDescriptor& file, const std::string& path,
                                         std::span<std::byte> buffer,
                                         size_t max_call_size = SIZE_MAX);
Result<void> write_all(const FileDescriptor& file, const std::string& path,
                       std::span<const std::byte> content, size_t max_call_size = SIZE_MAX);
Result<void> close_file(FileDescriptor file, const std::string& path);
Result<void> write_and_close(FileDescriptor file, const std::string& path,
                             std::span<const std::byte> content);

// Resolves paths relative to one directory. It holds that directory open: after an unmount, calls
// fail instead of reaching the empty mount point below.
class CacheDirectory {
 public:
  // Replaces the open directory, if `root` contains `required_name`.
  Result<void> open_root(const std::string& root, const std::string& required_name);

  // These two call stat, and mkdir only if the directory is absent.
  Result<void> ensure_directory(const std::string& path) const;
  Result<void> ensure_parent_directory(const std::string& path) const;

  // `flags` are those of fstatat.
  Result<uint64_t> get_size(const std::string& path, int flags) const;
  Result<void> touch_file(const std::string& path) const;
  Result<FileDescriptor> open_file(const std::string& path) const;
  // Reads and touches the file with the fewest calls. Returns the part of `buffer` that was filled.
  Result<std::span<std::byte>> fetch_file(const std::string& path,
                                          std::span<std::byte> buffer) const;

  // Calls write_content(FileDescriptor, path) on the new file, and removes the file if that fails.
  template <typename WriteFunction>
  Result<void> create_file(const std::string& path, int flags, mode_t mode,
                           const WriteFunction& write_content) const {
    FileDescriptor file(openat(root_.get(), path.c_str(), O_CREAT | flags, mode));
    TRY(check_call(file.get(), "create", path));
    Result<void> result = write_content(std::move(file), path);
    if (!result) std::ignore = remove_file(path);
    return result;
  }

  // Renames `temporary_path`, or removes it if that fails.
  Result<void> publish_file(const std::string& temporary_path, const std::string& path) const;
  Result<void> remove_file(const std::string& path) const;

 private:
  FileDescriptor root_;
};

}  // namespace poolfs::bench

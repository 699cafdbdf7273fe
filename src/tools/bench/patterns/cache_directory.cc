#include "tools/bench/patterns/cache_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace poolfs::bench {
namespace {

// A direct read pins its whole buffer, so the first one is sized for a typical object.
constexpr size_t kFirstReadSize = size_t{128} << 10;
constexpr size_t kReadSize = size_t{1} << 20;

// ENOENT is the result of every miss, so no message is formatted for it inside the timed interval.
Result<void> check_lookup(ssize_t result, std::string_view call_name, const std::string& path) {
  if (result < 0 && errno == ENOENT) return make_error(ENOENT);
  return check_call(result, call_name, path);
}

}  // namespace

Result<void> check_call(ssize_t result, std::string_view call_name, const std::string& path) {
  if (result >= 0) return {};
  const int code = errno;
  return make_error(code, "{} {}: {}", call_name, path, describe_error({code, {}}));
}

Result<uint64_t> get_size(const FileDescriptor& file, const std::string& path) {
  struct stat status {};
  TRY(check_call(fstat(file.get(), &status), "fstat", path));
  return static_cast<uint64_t>(status.st_size);
}

Result<size_t> read_once(const FileDescriptor& file, const std::string& path,
                         std::span<std::byte> buffer) {
  const ssize_t read_size = read(file.get(), buffer.data(), buffer.size());
  TRY(check_call(read_size, "read", path));
  return static_cast<size_t>(read_size);
}

Result<std::span<std::byte>> read_to_end(const FileDescriptor& file, const std::string& path,
                                         std::span<std::byte> buffer, size_t max_call_size) {
  size_t size = 0;
  while (size < buffer.size()) {
    const size_t call_size = std::min(max_call_size, buffer.size() - size);
    const size_t read_size = TRY(read_once(file, path, buffer.subspan(size, call_size)));
    if (read_size == 0) break;
    size += read_size;
  }
  return buffer.first(size);
}

Result<void> write_all(const FileDescriptor& file, const std::string& path,
                       std::span<const std::byte> content, size_t max_call_size) {
  while (!content.empty()) {
    const ssize_t written_size =
        write(file.get(), content.data(), std::min(max_call_size, content.size()));
    TRY(check_call(written_size, "write", path));
    content = content.subspan(static_cast<size_t>(written_size));
  }
  return {};
}

Result<void> close_file(FileDescriptor file, const std::string& path) {
  return check_call(close(file.release()), "close", path);
}

Result<void> write_and_close(FileDescriptor file, const std::string& path,
                             std::span<const std::byte> content) {
  TRY(write_all(file, path, content));
  return close_file(std::move(file), path);
}

Result<void> CacheDirectory::open_root(const std::string& root, const std::string& required_name) {
  FileDescriptor directory(open(root.c_str(), O_PATH | O_DIRECTORY));
  TRY(check_call(directory.get(), "open", root));
  TRY(check_call(faccessat(directory.get(), required_name.c_str(), F_OK, 0), "access", root));
  root_ = std::move(directory);
  return {};
}

Result<void> CacheDirectory::ensure_directory(const std::string& path) const {
  if (TRY(accept_absence(get_size(path, 0)))) return {};
  const int result = mkdirat(root_.get(), path.c_str(), 0777);
  return check_call(result < 0 && errno == EEXIST ? 0 : result, "mkdir", path);
}

Result<void> CacheDirectory::ensure_parent_directory(const std::string& path) const {
  return ensure_directory(path.substr(0, path.rfind('/')));
}

Result<uint64_t> CacheDirectory::get_size(const std::string& path, int flags) const {
  struct stat status {};
  TRY(check_lookup(fstatat(root_.get(), path.c_str(), &status, flags), "stat", path));
  return static_cast<uint64_t>(status.st_size);
}

Result<void> CacheDirectory::touch_file(const std::string& path) const {
  return check_lookup(utimensat(root_.get(), path.c_str(), nullptr, 0), "touch", path);
}

Result<FileDescriptor> CacheDirectory::open_file(const std::string& path) const {
  FileDescriptor file(openat(root_.get(), path.c_str(), O_RDONLY));
  TRY(check_lookup(file.get(), "open", path));
  return file;
}

Result<std::span<std::byte>> CacheDirectory::fetch_file(const std::string& path,
                                                        std::span<std::byte> buffer) const {
  const FileDescriptor file = TRY(open_file(path));
  size_t size = 0;
  for (size_t limit = kFirstReadSize; size < buffer.size(); limit = kReadSize) {
    const auto part = buffer.subspan(size, std::min(limit, buffer.size() - size));
    const size_t read_size = TRY(read_once(file, path, part));
    size += read_size;
    if (read_size < part.size()) break;
  }
  TRY(check_call(futimens(file.get(), nullptr), "touch", path));
  return buffer.first(size);
}

Result<void> CacheDirectory::publish_file(const std::string& temporary_path,
                                          const std::string& path) const {
  Result<void> result = check_call(
      renameat(root_.get(), temporary_path.c_str(), root_.get(), path.c_str()), "rename to", path);
  if (!result) std::ignore = remove_file(temporary_path);
  return result;
}

Result<void> CacheDirectory::remove_file(const std::string& path) const {
  return check_call(unlinkat(root_.get(), path.c_str(), 0), "unlink", path);
}

}  // namespace poolfs::bench

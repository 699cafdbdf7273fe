#include "pool/mapped/side_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <charconv>

namespace poolfs {

Result<void> check_file_version(const std::string& path, std::string_view prefix) {
  constexpr std::string_view kMarker = "poolfs level ";
  if (!prefix.starts_with(kMarker)) return {};
  uint32_t level = 0;
  std::from_chars(prefix.begin() + kMarker.size(), prefix.end(), level);
  return make_error(EPROTONOSUPPORT,
                    "{}: has the format of level {}, which this poolfs cannot read; upgrade poolfs",
                    path, level);
}

Result<void> check_side_file_versions(const MappedPool& pool) {
  for (const std::string_view suffix :
       {kLogSuffix, kSumsSuffix, kStartSuffix, kSecondStartSuffix}) {
    const Result<std::string> path = get_side_file_path(pool, suffix);
    if (!path) return {};  // A new pool has no name yet.
    const Result<FileDescriptor> file = open_side_file(pool, *path, 0);
    std::array<char, 32> prefix{};
    if (file && pread(file->get(), prefix.data(), prefix.size(), 0) > 0)
      TRY(check_file_version(*path, {prefix.data(), prefix.size()}));
  }
  return {};
}

Result<std::filesystem::path> resolve_location(const MappedPool& pool) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(pool.get_location(), error);
  if (error) return make_error(error.value(), "{}: {}", pool.get_location(), error.message());
  return path;
}

Result<std::string> get_side_file_path(const MappedPool& pool, std::string_view suffix) {
  const std::filesystem::path path = TRY(resolve_location(pool));
  return path.parent_path() / fmt::format(".{}.{}", path.filename().string(), suffix);
}

Result<FileDescriptor> open_side_file(const MappedPool& pool, const std::string& path, int flags) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC | flags, 0600));
  struct stat status {};
  struct stat pool_status {};
  if (!file.is_valid() || fstat(file.get(), &status) != 0 ||
      fstat(pool.get_file().get(), &pool_status) != 0) {
    return make_system_error(path);
  }
  // Any user can create a file in /dev/shm or /var/tmp.
  // A log may have the only copy of confirmed changes, so no message asks for a removal.
  if (!S_ISREG(status.st_mode) || status.st_nlink != 1 ||
      (status.st_uid != geteuid() && status.st_uid != pool_status.st_uid)) {
    return make_error(EPERM,
                      "{}: is not a regular file of this user with one link (owner {}, {} links); "
                      "if it belongs to this pool, replace it by a copy that this user makes, and "
                      "otherwise move it away",
                      path, status.st_uid, status.st_nlink);
  }
  return file;
}

Result<void> sync_directory_of(const std::filesystem::path& path) {
  const std::filesystem::path directory_path = path.parent_path();
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_valid() && fsync(directory.get()) == 0) return {};
  return make_system_error(fmt::format("cannot synchronize {}", directory_path.string()));
}

}  // namespace poolfs

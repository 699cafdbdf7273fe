#include "pool/mapped/side_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace poolfs {

Result<std::string> get_side_file_path(const MappedPool& pool, std::string_view suffix) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(pool.get_location(), error);
  if (error) return make_error(error.value(), "{}: {}", pool.get_location(), error.message());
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

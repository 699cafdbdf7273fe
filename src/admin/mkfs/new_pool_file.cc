#include "admin/mkfs/new_pool_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "common/net/socket_address.h"
#include "common/os/access_acl.h"
#include "common/os/environment.h"
#include "common/os/standard_streams.h"
#include "pool/mapped/backing_store.h"
#include "pool/mapped/file_lock.h"
#include "pool/mapped/side_file.h"

namespace poolfs {
namespace {

tl::unexpected<Error> make_busy_error(const std::string& location) {
  return make_error(EBUSY, "{}: in use by a mount or a server on this machine; stop it first",
                    location);
}

// Returns the file that a new pool at `path` may replace, if there is one. Its lock keeps mounts
// and other calls of mkfs out.
Result<FileDescriptor> lock_replaceable_file(const std::filesystem::path& path,
                                             bool should_overwrite) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) {
    if (errno == ENOENT) return FileDescriptor();
    return make_system_error(path.native());
  }
  if (!S_ISREG(status.st_mode)) {
    return make_error(EINVAL, "{}: a pool must be a regular file or a DAX device", path.native());
  }
  FileDescriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_valid() || fstat(file.get(), &status) != 0) return make_system_error(path.native());
  // A refusal takes no lock, which could fail a mount that starts now.
  if (status.st_size != 0 && !should_overwrite) {
    return TRY(is_locked_elsewhere(file, LockByte::kMapping)) ? make_busy_error(path)
                                                              : make_overwrite_error(path);
  }
  if (!TRY(try_set_file_lock(file, F_WRLCK, LockByte::kMapping))) return make_busy_error(path);
  struct stat current {};
  if (lstat(path.c_str(), &current) != 0 || current.st_ino != status.st_ino)
    return lock_replaceable_file(path, should_overwrite);
  return file;
}

// The group bits of a file with an ACL are its mask, so the mode alone would grant other access.
Result<void> copy_permissions(const FileDescriptor& source, const FileDescriptor& target) {
  const std::string acl = TRY(read_access_acl(fmt::format("/proc/self/fd/{}", source.get())));
  struct stat status {};
  // `target` may have inherited the default ACL of its directory.
  if (fstat(source.get(), &status) != 0 ||
      (fremovexattr(target.get(), kAccessAclName) != 0 && errno != ENODATA && errno != ENOTSUP) ||
      fchown(target.get(), status.st_uid, status.st_gid) != 0 ||
      (acl.empty() ? fchmod(target.get(), status.st_mode & ACCESSPERMS)
                   : fsetxattr(target.get(), kAccessAclName, acl.data(), acl.size(), 0)) != 0) {
    return make_error(errno);
  }
  return {};
}

}  // namespace

Result<void> check_unused(const MappedPool& pool) {
  if (!TRY(pool.is_open_elsewhere())) return {};
  return make_busy_error(pool.get_location());
}

tl::unexpected<Error> make_overwrite_error(const std::string& location) {
  return make_error(EEXIST, "{}: already holds a pool or other data; use --force to overwrite it",
                    location);
}

Result<std::filesystem::path> resolve_pool_path(const std::filesystem::path& path) {
  if (path.native().starts_with(kTcpScheme)) {
    return make_error(EINVAL, "{}: run mkfs on the machine of the memory server, before it starts",
                      path.native());
  }
  std::error_code error;
  if (is_character_file(path, error)) {
    return make_error(EINVAL, "{}: a member of a partitioned pool must be a file, not a device",
                      path.native());
  }
  // Replaces the target of a symbolic link, not the link.
  std::filesystem::path target = weakly_canonical(absolute(path, error), error);
  if (error) return make_error(error.value(), "{}: {}", path.native(), error.message());
  if (!target.has_filename()) {
    return make_error(EINVAL, "\"{}\": a pool path must name a file", path.native());
  }
  // A mistyped device name would become a file that no other host can see.
  if (target.parent_path() == "/dev") {
    return make_error(ENODEV, "{}: no such DAX device; `daxctl list` shows them", target.native());
  }
  return target;
}

NewPoolFile::NewPoolFile(std::filesystem::path path, FileDescriptor file, bool should_overwrite)
    : path_(std::move(path)),
      file_(std::move(file)),
      descriptor_path_(fmt::format("/proc/self/fd/{}", file_.get())),
      should_overwrite_(should_overwrite) {}

Result<NewPoolFile> NewPoolFile::create(const std::filesystem::path& path, bool should_overwrite) {
  TRY(reserve_standard_streams());
  TRY(lock_replaceable_file(path, should_overwrite));
  FileDescriptor file(open(path.parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error(fmt::format("cannot create {}", path.native()));
  return NewPoolFile(path, std::move(file), should_overwrite);
}

Result<std::shared_ptr<MappedPool>> NewPoolFile::allocate_pool(uint64_t size) const {
  if (const auto result = allocate_backing_store(file_.get(), size); !result) {
    std::error_code error;
    return make_error(result.error().code, "{}: {}{}", path_.native(), result.error().message,
                      exists(path_, error) ? "; remove the old file first to reuse its space" : "");
  }
  return MappedPool::open_path(descriptor_path_);
}

Result<void> NewPoolFile::publish_file() const {
  if (fsync(file_.get()) != 0) return make_system_error(path_.native());
  const auto link_file = [&](const std::filesystem::path& name) -> Result<void> {
    if (linkat(AT_FDCWD, descriptor_path_.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) !=
        0) {
      return make_system_error(name.native());
    }
    return {};
  };
  const FileDescriptor replaced = TRY(lock_replaceable_file(path_, should_overwrite_));
  if (!replaced.is_valid()) {
    TRY(link_file(path_));
    return sync_directory_of(path_);
  }
  if (const Result<void> result = copy_permissions(replaced, file_); !result) {
    return make_error(result.error().code, "{}: cannot keep its owner and mode: {}", path_.native(),
                      describe_error(result.error()));
  }
  const auto temporary_path =
      path_.parent_path() / fmt::format(".poolfs-{:x}", get_system_environment().generate_random());
  TRY(link_file(temporary_path));
  if (rename(temporary_path.c_str(), path_.c_str()) == 0) return sync_directory_of(path_);
  const auto error = make_system_error(path_.native());
  unlink(temporary_path.c_str());
  return error;
}

}  // namespace poolfs

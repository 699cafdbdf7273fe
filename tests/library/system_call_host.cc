#include "library/system_call_host.h"

#include <sys/fsuid.h>
#include <sys/mman.h>

#include <algorithm>
#include <climits>

#include "common/timestamp.h"

namespace poolfs::test {
namespace {

constexpr auto kDiscardValue = [](size_t) {};

timespec to_timespec(std::optional<Timestamp> time) {
  if (!time) return {0, UTIME_OMIT};
  if (*time == kTimeNow) return {0, UTIME_NOW};
  return {*time / kNanosecondsPerSecond, *time % kNanosecondsPerSecond};
}

// `poolfs run` serves no process that has called setfsuid().
void set_identity(uid_t uid, gid_t gid) {
  if (!is_preloaded()) {
    setfsgid(gid);
    setfsuid(uid);
  } else if (uid != getuid() || gid != getgid()) {
    check_call(setresgid(gid, gid, 0), "setresgid");
    check_call(setresuid(uid, uid, 0), "setresuid");
  }
}

}  // namespace

Result<size_t> call_as(const Caller& caller, const std::function<ssize_t()>& system_call) {
  const mode_t old_umask = umask(0);
  set_identity(caller.uid, caller.gid);
  const ssize_t result = system_call();
  const int code = errno;
  set_identity(0, 0);
  umask(old_umask);
  if (result < 0) return make_error(code);
  return result;
}

Result<size_t> SystemCallFile::read(const Caller& caller, uint64_t offset,
                                    std::span<std::byte> buffer) {
  return call_as(caller,
                 [&] { return pread(descriptor_.get(), buffer.data(), buffer.size(), offset); });
}

Result<size_t> SystemCallFile::write(const Caller& caller, uint64_t offset,
                                     std::span<const std::byte> data) {
  return call_as(caller,
                 [&] { return pwrite(descriptor_.get(), data.data(), data.size(), offset); });
}

Result<size_t> SystemCallFile::append(const Caller& caller, std::span<const std::byte> data) {
  set_append_flag(true);
  Result<size_t> result = write(caller, 0, data);
  set_append_flag(false);
  return result;
}

Result<void> SystemCallFile::set_attributes(const Caller& caller, const AttributeUpdate& update) {
  return call_as(caller, [&] { return ftruncate(descriptor_.get(), *update.size); })
      .map(kDiscardValue);
}

Result<void> SystemCallFile::allocate(const Caller& caller, int mode, uint64_t offset,
                                      uint64_t length) {
  return call_as(caller, [&] { return fallocate(descriptor_.get(), mode, offset, length); })
      .map(kDiscardValue);
}

void SystemCallFile::set_append_flag(bool is_set) const {
  check_call(fcntl(descriptor_.get(), F_SETFL, is_set ? O_APPEND : 0), "F_SETFL");
}

Result<char*> SystemCallFile::map_content(int type) {
  const bool is_writable = type == MAP_PRIVATE || get_access_mode() == O_RDWR;
  const int protection = is_writable ? PROT_READ | PROT_WRITE : PROT_READ;
  try {
    return mappings_.try_emplace(type, descriptor_, kMappingSize, protection, type)
        .first->second.get_data();
  } catch (const std::system_error& error) {
    return make_error(error.code().value());
  }
}

SystemCallHost::SystemCallHost(const std::filesystem::path& root)
    : root_(std::make_shared<FileDescriptor>(::open(root.c_str(), O_PATH | O_CLOEXEC))) {}

SystemCallHost SystemCallHost::switch_user(uint32_t uid, uint32_t gid) const {
  SystemCallHost host = *this;
  host.caller_ = {.uid = uid, .gid = gid};
  return host;
}

// The path starts at the descriptor, so the permissions above the root do not matter.
std::string SystemCallHost::make_call_path(std::string_view path) const {
  if (!is_preloaded()) return fmt::format("/proc/self/fd/{}/{}", root_->get(), path);
  // `poolfs run` serves no path through /proc.
  check_call(fchdir(root_->get()), "fchdir");
  return fmt::format("./{}", path);
}

Result<size_t> SystemCallHost::call_on_path(
    std::string_view path, const std::function<ssize_t(const char*)>& system_call) const {
  const std::string call_path = make_call_path(path);
  return call_as(caller_, [&] { return system_call(call_path.c_str()); });
}

Result<Attributes> SystemCallHost::get_attributes(std::string_view path) const {
  struct stat status {};
  TRY(call_on_path(path, [&](const char* file) { return lstat(file, &status); }));
  return Attributes{.inode = InodeNumber{status.st_ino},
                    .mode = status.st_mode,
                    .link_count = static_cast<uint32_t>(status.st_nlink),
                    .uid = status.st_uid,
                    .gid = status.st_gid,
                    .size = static_cast<uint64_t>(status.st_size),
                    .modify_time = make_timestamp(status.st_mtim.tv_sec, status.st_mtim.tv_nsec)};
}

Result<void> SystemCallHost::set_attributes(std::string_view path,
                                            const AttributeUpdate& update) const {
  const auto set_on_file = [&](const char* file) {
    if (update.mode) return chmod(file, *update.mode);
    if (update.size) return truncate(file, *update.size);
    if (update.uid || update.gid) {
      return lchown(file, update.uid.value_or(-1), update.gid.value_or(-1));
    }
    const std::array times = {to_timespec(update.access_time), to_timespec(update.modify_time)};
    return utimensat(AT_FDCWD, file, times.data(), AT_SYMLINK_NOFOLLOW);
  };
  return call_on_path(path, set_on_file).map(kDiscardValue);
}

Result<void> SystemCallHost::check_access(std::string_view path, int mask) const {
  constexpr int kFlags = AT_EACCESS | AT_SYMLINK_NOFOLLOW;
  return call_on_path(path,
                      [&](const char* file) { return faccessat(AT_FDCWD, file, mask, kFlags); })
      .map(kDiscardValue);
}

Result<SystemCallFile> SystemCallHost::open(std::string_view path, int flags, uint32_t mode) const {
  return SystemCallFile(FileDescriptor(TRY(call_on_path(path, [&](const char* file) {
    return ::open(file, flags | O_NOFOLLOW | O_CLOEXEC, mode);
  }))));
}

Result<void> SystemCallHost::make_directory(std::string_view path, uint32_t mode) const {
  return call_on_path(path, [&](const char* file) { return mkdir(file, mode); }).map(kDiscardValue);
}

Result<void> SystemCallHost::make_symlink(std::string_view path, std::string_view target) const {
  const std::string text(target);
  return call_on_path(path, [&](const char* file) { return symlink(text.c_str(), file); })
      .map(kDiscardValue);
}

Result<std::string> SystemCallHost::read_symlink(std::string_view path) const {
  std::string target(PATH_MAX, '\0');
  target.resize(TRY(call_on_path(
      path, [&](const char* file) { return readlink(file, target.data(), target.size()); })));
  return target;
}

Result<void> SystemCallHost::link(std::string_view source_path,
                                  std::string_view target_path) const {
  const std::string target = make_call_path(target_path);
  return call_on_path(source_path, [&](const char* file) { return ::link(file, target.c_str()); })
      .map(kDiscardValue);
}

Result<void> SystemCallHost::unlink(std::string_view path) const {
  return call_on_path(path, ::unlink).map(kDiscardValue);
}

Result<void> SystemCallHost::remove_directory(std::string_view path) const {
  return call_on_path(path, rmdir).map(kDiscardValue);
}

Result<void> SystemCallHost::rename(std::string_view source_path, std::string_view target_path,
                                    RenameMode mode) const {
  const std::string target = make_call_path(target_path);
  const unsigned flags = mode == RenameMode::kNoReplace  ? RENAME_NOREPLACE
                         : mode == RenameMode::kExchange ? RENAME_EXCHANGE
                                                         : 0;
  const auto rename_file = [&](const char* file) {
    return renameat2(AT_FDCWD, file, AT_FDCWD, target.c_str(), flags);
  };
  return call_on_path(source_path, rename_file).map(kDiscardValue);
}

Result<std::vector<std::string>> SystemCallHost::list_names(std::string_view path) const {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(make_call_path(path))) {
    names.push_back(entry.path().filename());
  }
  std::sort(names.begin(), names.end());
  return names;
}

}  // namespace poolfs::test

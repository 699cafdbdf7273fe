#include "fuse/path_call.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <thread>

namespace poolfs::fuse {
namespace {

using enum PathPurpose;

// The fields after `purpose` are indices of arguments. Two paths at 1 and 3 have their directory
// descriptors at 0 and 2.
struct Signature {
  int number = 0;
  PathPurpose purpose = kLookUp;
  uint8_t path = 0;
  uint8_t second_path = 0;
  uint8_t flags = 0;
  bool may_create = false;
};

constexpr auto kSignatures = std::to_array<Signature>({
    {SYS_openat, kRead, 1, 0, 2},
    {SYS_open, kRead, 0, 0, 1},
    {SYS_newfstatat, kStat, 1},
    {SYS_statx, kStat, 1},
    {SYS_stat, kStat, 0},
    {SYS_lstat, kStat, 0},
    {SYS_access, kAccess, 0, 0, 1},
    {SYS_faccessat, kAccess, 1, 0, 2},
    {SYS_faccessat2, kAccess, 1, 0, 2},
    {SYS_rename, kRemove, 0, 1},
    {SYS_renameat, kRemove, 1, 3},
    {SYS_renameat2, kRemove, 1, 3},
    {SYS_unlink, kRemove, 0},
    {SYS_unlinkat, kRemove, 1},
    {SYS_rmdir, kRemove, 0},
    {SYS_creat, kLookUp, 0, 0, 0, true},
    {SYS_mkdir, kLookUp, 0, 0, 0, true},
    {SYS_mkdirat, kLookUp, 1, 0, 0, true},
    {SYS_mknodat, kLookUp, 1, 0, 0, true},
    {SYS_link, kLookUp, 0, 1, 0, true},
    {SYS_linkat, kLookUp, 1, 3, 0, true},
    {SYS_symlink, kLookUp, 1, 0, 0, true},
    {SYS_symlinkat, kLookUp, 2, 0, 0, true},
    {SYS_openat2, kLookUp, 1},
    {SYS_utimensat, kLookUp, 1},
    {SYS_utimes, kLookUp, 0},
    {SYS_chmod, kLookUp, 0},
    {SYS_fchmodat, kLookUp, 1},
    {SYS_chown, kLookUp, 0},
    {SYS_lchown, kLookUp, 0},
    {SYS_fchownat, kLookUp, 1},
    {SYS_truncate, kLookUp, 0},
    {SYS_readlink, kLookUp, 0},
    {SYS_readlinkat, kLookUp, 1},
    {SYS_getxattr, kLookUp, 0},
    {SYS_lgetxattr, kLookUp, 0},
    {SYS_chdir, kLookUp, 0},
    {SYS_statfs, kLookUp, 0},
    {SYS_execve, kLookUp, 0},
});

// No read crosses a page boundary, since the next page may be unmapped.
std::optional<std::string> read_path(uint32_t thread_id, uint64_t address) {
  constexpr uint64_t kPageSize = 4096;
  std::array<char, 512> buffer{};
  std::string path;
  while (address != 0 && path.size() < PATH_MAX) {
    const auto part =
        std::span(buffer).first(std::min(buffer.size(), kPageSize - address % kPageSize));
    if (!read_thread_memory(thread_id, address, std::as_writable_bytes(part))) break;
    const auto end = std::ranges::find(part, '\0');
    path.append(part.begin(), end);
    if (end != part.end()) return path;
    address += part.size();
  }
  return std::nullopt;
}

// A purpose stays only if the kernel will send the request that needs its result.
void apply_flags(PathCall& call) {
  const auto& arguments = call.system_call.arguments;
  if (call.purpose == kRead) {
    call.may_create = (call.flags & O_CREAT) != 0;
    if ((call.flags & (O_ACCMODE | O_CREAT | O_TRUNC | O_PATH | O_DIRECTORY)) != 0) {
      call.purpose = kLookUp;
    }
  } else if ((call.system_call.number == SYS_statx && ((arguments[2] & AT_STATX_DONT_SYNC) != 0 ||
                                                       (arguments[3] & STATX_BASIC_STATS) == 0)) ||
             (call.system_call.number == SYS_newfstatat &&
              (arguments[3] & AT_STATX_DONT_SYNC) != 0)) {
    call.purpose = kLookUp;
  }
}

}  // namespace

std::optional<PathCall> read_path_call(const SystemCallFile& file) {
  constexpr int kMaxYieldCount = 8;
  int yield_count = 0;
  const std::optional<SystemCall> system_call = file.read_call([&] {
    std::this_thread::yield();
    return ++yield_count <= kMaxYieldCount;
  });
  if (!system_call || system_call->may_be_32_bit) return std::nullopt;
  const auto* signature = std::ranges::find(kSignatures, system_call->number, &Signature::number);
  if (signature == kSignatures.end()) return std::nullopt;
  const auto& arguments = system_call->arguments;
  std::optional<std::string> path = read_path(file.get_thread_id(), arguments[signature->path]);
  if (!path || path->empty()) return std::nullopt;
  PathCall call{.system_call = *system_call,
                .purpose = signature->purpose,
                .flags = signature->flags != 0 ? static_cast<int>(arguments[signature->flags]) : 0,
                .may_create = signature->may_create};
  const bool is_absolute = path->starts_with('/');
  call.paths.push_back(std::move(*path));
  if (signature->second_path != 0) {
    path = read_path(file.get_thread_id(), arguments[signature->second_path]);
    const bool has_same_descriptor =
        signature->path == 0 || static_cast<int>(arguments[0]) == static_cast<int>(arguments[2]);
    if (path && path->starts_with('/') == is_absolute && (is_absolute || has_same_descriptor)) {
      call.paths.push_back(std::move(*path));
    }
  }
  apply_flags(call);
  return call;
}

std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> names;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    if (!name.empty() && name != ".") names.push_back(name);
    path.remove_prefix(std::min(name.size() + 1, path.size()));
  }
  return names;
}

}  // namespace poolfs::fuse

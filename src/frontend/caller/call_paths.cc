#include "frontend/caller/call_paths.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/bits.h"
#include "common/text.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/path_inspection.h"
#include "frontend/caller/thread_status.h"

namespace poolfs {
namespace {

// What follows when the last name of a call's first path is a directory.
enum class Continuation { kUncertain, kRequest, kRename };

struct PathSignature {
  std::vector<size_t> path_indexes;  // Of the arguments.
  Continuation continuation = Continuation::kUncertain;
};

struct InspectedCall {
  SystemCall call;
  Continuation continuation = Continuation::kUncertain;
  std::vector<std::string> paths{};
  std::optional<bool> is_inner_lookup{};  // Empty without the kernel stack.
};

Continuation expect_request_if(bool condition) {
  return condition ? Continuation::kRequest : Continuation::kUncertain;
}

Continuation get_open_continuation(uint64_t flags) {
  return expect_request_if((flags & (O_CREAT | O_PATH | O_TRUNC | O_ACCMODE)) == 0);
}

// An unknown call has no paths.
PathSignature find_path_signature(uint32_t thread_id, const SystemCall& call) {
  const auto& arguments = call.arguments;
  switch (call.number) {
    case SYS_stat:
    case SYS_lstat:
    case SYS_statfs:
    case SYS_access:
    case SYS_chdir:
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
    case SYS_utime:
    case SYS_utimes:
    case SYS_listxattr:
    case SYS_llistxattr:
    case SYS_rmdir:
    case SYS_umount2:
      return {{0}, Continuation::kRequest};
    case SYS_newfstatat:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_fchmodat:
    case SYS_fchownat:
    case SYS_utimensat:
      return {{1}, Continuation::kRequest};
    case SYS_statx:  // With AT_STATX_DONT_SYNC, the caller accepts the kernel's cached state.
      return {{1},
              expect_request_if((arguments[2] & AT_STATX_DONT_SYNC) != 0 ||
                                (arguments[3] & STATX_BASIC_STATS) != 0)};
    case SYS_unlinkat:
      return {{1}, expect_request_if((arguments[2] & AT_REMOVEDIR) != 0)};
    case SYS_open:
      return {{0}, get_open_continuation(arguments[1])};
    case SYS_openat:
      return {{1}, get_open_continuation(arguments[2])};
    case SYS_openat2: {
      uint64_t flags = 0;  // The first member of open_how.
      if (!read_thread_memory(thread_id, arguments[2], get_writable_bytes(flags))) return {};
      return {{1}, get_open_continuation(flags)};
    }
    case SYS_rename:
      return {{0, 1}, Continuation::kRename};
    case SYS_renameat:
    case SYS_renameat2:
      return {{1, 3}, Continuation::kRename};
    case SYS_creat:
    case SYS_mkdir:
    case SYS_mknod:
    case SYS_unlink:
    case SYS_readlink:
    case SYS_truncate:
    case SYS_execve:
    case SYS_chroot:
    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr:
      return {{0}};
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlink:
    case SYS_readlinkat:
    case SYS_execveat:
    case SYS_inotify_add_watch:
      return {{1}};
    case SYS_symlinkat:
      return {{2}};
    case SYS_link:
      return {{0, 1}};
    case SYS_linkat:
      return {{1, 3}};
    default:
      return {};
  }
}

std::optional<InspectedCall> read_call(uint32_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || call->may_be_32_bit) return std::nullopt;
  const PathSignature signature = find_path_signature(thread_id, *call);
  InspectedCall inspected{*call, signature.continuation};
  for (const size_t index : signature.path_indexes) {
    std::optional<std::string> path = read_thread_path(thread_id, call->arguments[index]);
    if (!path) return std::nullopt;
    inspected.paths.push_back(std::move(*path));
  }
  if (const std::string stack = read_kernel_stack(thread_id); !stack.empty())
    inspected.is_inner_lookup = shows_inner_lookup(stack);
  return inspected;
}

std::optional<InspectedCall> inspect_call(uint32_t thread_id) {
  return run_inspection(kInspectionTimeout, [=] { return read_call(thread_id); })
      .value_or(std::nullopt);
}

std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> components;
  while (!path.empty()) {
    if (const std::string_view component = take_field(path, '/'); !component.empty())
      components.push_back(component);
  }
  return components;
}

// True if the two paths of a rename are equal except for their last components.
bool has_one_parent(const InspectedCall& rename) {
  const SystemCall& call = rename.call;
  const std::vector<std::string_view> source = split_path(rename.paths.at(0));
  const std::vector<std::string_view> target = split_path(rename.paths.at(1));
  return rename.paths[0].starts_with('/') == rename.paths[1].starts_with('/') &&
         (call.number == SYS_rename ||
          static_cast<int>(call.arguments[0]) == static_cast<int>(call.arguments[2])) &&
         !source.empty() && source.size() == target.size() &&
         std::equal(source.begin(), source.end() - 1, target.begin());
}

// The kernel itself refuses a target with RENAME_NOREPLACE, one of another type than the source,
// and an ancestor or descendant of the source. Only for two directories of one parent can the paths
// exclude such a relation, since a symbolic link or a descriptor can hide it.
bool is_rename_sent(const InspectedCall& rename,
                    const std::function<bool(std::string_view)>& is_known_directory) {
  if (is_exclusive_rename(rename.call) || !has_one_parent(rename)) return false;
  const std::string_view source_name = split_path(rename.paths[0]).back();
  return source_name != split_path(rename.paths[1]).back() && is_known_directory(source_name);
}

}  // namespace

// The LOOKUP can be for any component that equals `name`, so each of them must be certain. If there
// is none, the name is from a symbolic link, whose remaining components are unknown.
bool is_further_request_certain(uint32_t thread_id, std::string_view name,
                                const std::function<bool(std::string_view)>& is_known_directory) {
  const std::optional<InspectedCall> inspected = inspect_call(thread_id);
  if (!inspected) return false;
  const auto is_last_name_certain = [&](size_t path_index) {
    if (inspected->continuation != Continuation::kRename)
      return inspected->continuation == Continuation::kRequest;
    // The lookup of the target follows that of the source.
    return path_index == 0 || is_rename_sent(*inspected, is_known_directory);
  };
  bool has_component = false;
  for (size_t path_index = 0; path_index < inspected->paths.size(); ++path_index) {
    const std::vector<std::string_view> components = split_path(inspected->paths[path_index]);
    for (auto component = components.begin(); component != components.end(); ++component) {
      const bool is_inner = component + 1 != components.end();
      if (*component != name || inspected->is_inner_lookup.value_or(is_inner) != is_inner) continue;
      // The kernel resolves "." and ".." without a request.
      const auto next = std::find_if(component + 1, components.end(),
                                     [](std::string_view text) { return text != "."; });
      if (is_inner ? next == components.end() || *next == ".." : !is_last_name_certain(path_index))
        return false;
      has_component = true;
    }
  }
  return has_component;
}

bool is_thread_renaming_across_directories(uint32_t thread_id, std::string_view name) {
  const std::optional<InspectedCall> inspected = inspect_call(thread_id);
  if (!inspected || inspected->continuation != Continuation::kRename || has_one_parent(*inspected))
    return false;
  if (inspected->is_inner_lookup) return !*inspected->is_inner_lookup;
  bool is_last_name = false;
  for (const std::string& path : inspected->paths) {
    const std::vector<std::string_view> components = split_path(path);
    const auto component = std::ranges::find(components, name);
    if (component == components.end()) continue;
    if (component + 1 != components.end()) return false;
    is_last_name = true;
  }
  return is_last_name;
}

}  // namespace poolfs

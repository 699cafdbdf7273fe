#include "frontend/caller/path_inspection.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <utility>

#include "common/text.h"

namespace poolfs {
namespace {

// Returns the index of the argument with the path that the call creates.
std::optional<size_t> find_created_path(const SystemCall& call) {
  switch (call.number) {
    case SYS_mkdir:
    case SYS_mknod:
      return 0;
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlink:
    case SYS_link:
      return 1;
    case SYS_symlinkat:
      return 2;
    case SYS_linkat:
      return 3;
    default:
      return std::nullopt;
  }
}

// Ignores trailing slashes.
std::optional<std::string> read_base_name(uint32_t thread_id, uint64_t path_address) {
  auto path = read_thread_path(thread_id, path_address);
  if (!path) return std::nullopt;
  path->resize(path->find_last_not_of('/') + 1);
  return path->substr(path->rfind('/') + 1);
}

std::optional<bool> has_last_name(uint32_t thread_id, const SystemCall& call,
                                  std::optional<size_t> argument_index, std::string_view name) {
  if (call.may_be_32_bit) return std::nullopt;
  if (!argument_index) return false;
  const auto last_name = read_base_name(thread_id, call.arguments[*argument_index]);
  if (!last_name) return std::nullopt;
  return *last_name == name;
}

bool can_read_kernel_stacks() {
  static const bool can_read = !read_kernel_stack(gettid()).empty();
  return can_read;
}

using FunctionNames = std::initializer_list<std::string_view>;

// True if `stack` shows that one of `callers` has called `callee` through `intermediates` alone,
// and so not through a stacked file system. A line has the form "[<0>] name.isra.0+0x1f/0x80".
bool has_call_chain(std::string_view stack, std::string_view callee, FunctionNames intermediates,
                    FunctionNames callers) {
  bool has_callee = false;
  while (!stack.empty()) {
    std::string_view line = take_field(stack, '\n');
    take_field(line, ' ');
    const std::string_view name = line.substr(0, line.find_first_of(".+"));
    if (!has_callee) {
      has_callee = name == callee;
    } else if (name != callee && std::ranges::count(intermediates, name) == 0) {
      return std::ranges::count(callers, name) != 0;
    }
  }
  return false;
}

// Empty if the path is unreadable or has a trailing slash.
std::string read_last_name(uint32_t thread_id, uint64_t path_address) {
  const std::string path = read_thread_path(thread_id, path_address).value_or("");
  return path.substr(path.rfind('/') + 1);
}

std::optional<RenameLookup> inspect_rename(uint32_t thread_id, const SystemCall& call) {
  const bool has_directories =
      call.number == SYS_renameat || (call.number == SYS_renameat2 && call.arguments[4] == 0);
  if (call.may_be_32_bit || (call.number != SYS_rename && !has_directories)) return std::nullopt;
  const std::string stack = read_kernel_stack(thread_id);
  const auto is_called_by_rename = [&](std::string_view callee) {
    return has_call_chain(stack, callee,
                          {"d_revalidate", "lookup_dcache", "__lookup_hash", "lookup_one_qstr_excl",
                           "lookup_one_qstr_excl_raw", "__start_renaming"},
                          {"do_renameat2", "filename_renameat2"});
  };
  const bool has_cached_entry = is_called_by_rename("fuse_dentry_revalidate");
  if (!has_cached_entry && !is_called_by_rename("fuse_lookup")) return std::nullopt;
  std::string source = read_last_name(thread_id, call.arguments[has_directories ? 1 : 0]);
  std::string target = read_last_name(thread_id, call.arguments[has_directories ? 3 : 1]);
  if (source.empty() || target.empty() || source == target) return std::nullopt;
  return RenameLookup{std::move(source), std::move(target), has_cached_entry};
}

}  // namespace

std::optional<bool> is_thread_renaming(uint32_t thread_id) {
  return classify_system_call(thread_id, [](const SystemCall& call) {
    // The last three are the renames of a 32-bit program.
    constexpr std::array kRenameCalls = {SYS_rename, SYS_renameat, SYS_renameat2, 38, 302, 353};
    return std::ranges::find(kRenameCalls, call.number) != kRenameCalls.end();
  });
}

bool is_exclusive_rename(const SystemCall& call) {
  return call.number == SYS_renameat2 && (call.arguments[4] & RENAME_NOREPLACE) != 0;
}

bool is_thread_renaming_exclusively(uint32_t thread_id) {
  return classify_system_call(thread_id, is_exclusive_rename).value_or(false);
}

bool is_exclusive_rename_target(uint32_t thread_id, std::string_view name) {
  const auto is_target = [=, name = std::string(name)](const SystemCall& call) {
    return is_exclusive_rename(call) && has_last_name(thread_id, call, 3, name) == true &&
           has_last_name(thread_id, call, 1, name) == false;
  };
  return classify_system_call(thread_id, is_target).value_or(false);
}

std::optional<std::string> read_call_signature(uint32_t thread_id) {
  return classify_system_call<std::string>(thread_id, [=](const SystemCall& call) {
    std::string signature = std::to_string(call.number);
    for (const uint64_t argument : call.arguments) signature += " " + std::to_string(argument);
    for (const size_t index : {0, 1})
      signature += " " + read_thread_path(thread_id, call.arguments[index]).value_or("");
    return signature;
  });
}

bool is_thread_creating_name(uint32_t thread_id, std::string_view name) {
  const auto is_creating = [=, name = std::string(name)](const SystemCall& call) {
    return has_last_name(thread_id, call, find_created_path(call), name).value_or(false) &&
           read_kernel_stack(thread_id).find(" fuse_dentry_revalidate") == std::string::npos;
  };
  return classify_system_call(thread_id, is_creating).value_or(false);
}

bool is_thread_linking_name(uint32_t thread_id, std::string_view name) {
  const auto is_linking = [=, name = std::string(name)](const SystemCall& call) {
    return (call.number == SYS_link || call.number == SYS_linkat) &&
           has_last_name(thread_id, call, call.number == SYS_link ? 0 : 1, name).value_or(false);
  };
  return classify_system_call(thread_id, is_linking).value_or(false);
}

std::optional<bool> is_thread_revalidating(uint32_t thread_id) {
  if (!can_read_kernel_stacks()) return std::nullopt;
  return classify_system_call(thread_id, [=](const SystemCall&) -> std::optional<bool> {
    const std::string stack = read_kernel_stack(thread_id);
    if (stack.empty()) return std::nullopt;
    return stack.find(" fuse_dentry_revalidate") != std::string::npos;
  });
}

bool shows_inner_lookup(std::string_view stack) {
  return stack.find(" link_path_walk") != std::string_view::npos;
}

bool is_thread_resolving_path(uint32_t thread_id) {
  const auto is_resolving_path = [=](const SystemCall&) {
    return shows_inner_lookup(read_kernel_stack(thread_id));
  };
  return classify_system_call(thread_id, is_resolving_path).value_or(false);
}

bool may_hold_rename_locks(uint32_t thread_id) {
  return is_thread_renaming(thread_id).value_or(false) && !is_thread_resolving_path(thread_id);
}

bool is_thread_checking_permission(uint32_t thread_id) {
  // read_system_call() returns once the thread sleeps. Its frames above the request then stay until
  // the reply.
  return can_read_kernel_stacks() && read_system_call(thread_id) &&
         read_kernel_stack(thread_id).find(" fuse_permission+") != std::string::npos;
}

HeldLock find_lock_of_permission_check(uint32_t thread_id) {
  const auto find_lock = [](const SystemCall& call) {
    // The last two are setxattrat() and removexattrat().
    constexpr std::array kFileCalls = {
        SYS_utime,        SYS_utimes,       SYS_futimesat, SYS_utimensat,
        SYS_setxattr,     SYS_lsetxattr,    SYS_fsetxattr, SYS_removexattr,
        SYS_lremovexattr, SYS_fremovexattr, 463,           466};
    if (call.may_be_32_bit) return HeldLock::kNone;
    if (call.number == SYS_link || call.number == SYS_linkat) return HeldLock::kDirectory;
    return std::ranges::count(kFileCalls, call.number) != 0 ? HeldLock::kFile : HeldLock::kNone;
  };
  return classify_system_call<HeldLock>(thread_id, find_lock).value_or(HeldLock::kNone);
}

bool is_checking_locked_inode(uint32_t thread_id) {
  const auto changes_directory = [=](const SystemCall& call) {
    constexpr std::array kCalls = {SYS_creat, SYS_bind, SYS_unlink, SYS_unlinkat, SYS_rmdir};
    if (call.may_be_32_bit) return false;
    if (call.number == SYS_openat2)
      return (read_thread_value<uint64_t>(thread_id, call.arguments[2]).value_or(0) & O_CREAT) != 0;
    if (call.number == SYS_open || call.number == SYS_openat)
      return (call.arguments[call.number == SYS_open ? 1 : 2] & O_CREAT) != 0;
    return find_created_path(call) || std::ranges::count(kCalls, call.number) != 0;
  };
  return run_inspection(kInspectionTimeout,
                        [=] { return is_thread_checking_permission(thread_id); })
             .value_or(false) &&
         !is_thread_resolving_path(thread_id) &&
         (find_lock_of_permission_check(thread_id) == HeldLock::kFile ||
          classify_system_call(thread_id, changes_directory).value_or(false));
}

bool is_thread_opening_with_truncation(uint32_t thread_id) {
  const auto has_flag = [](const SystemCall& call) {
    return !call.may_be_32_bit && (call.number == SYS_open || call.number == SYS_openat) &&
           (call.arguments[call.number == SYS_open ? 1 : 2] & O_TRUNC) != 0;
  };
  return classify_system_call(thread_id, has_flag).value_or(false);
}

bool is_thread_creating_exclusively(uint32_t thread_id) {
  const auto is_in_create = [=](const SystemCall& call) {
    if (call.may_be_32_bit || (call.number != SYS_open && call.number != SYS_openat)) return false;
    const uint64_t flags = call.arguments[call.number == SYS_open ? 1 : 2];
    return (flags & (O_CREAT | O_EXCL | O_DIRECTORY)) == (O_CREAT | O_EXCL) &&
           (flags & O_ACCMODE) != O_RDONLY &&
           has_call_chain(read_kernel_stack(thread_id), "fuse_atomic_open",
                          {"atomic_open", "lookup_open", "open_last_lookups", "path_openat",
                           "do_filp_open", "do_file_open"},
                          {"do_sys_openat2"});
  };
  return can_read_kernel_stacks() && classify_system_call(thread_id, is_in_create).value_or(false);
}

std::optional<RenameLookup> read_rename_lookup(uint32_t thread_id) {
  if (!can_read_kernel_stacks()) return std::nullopt;
  return classify_system_call<RenameLookup>(
      thread_id, [=](const SystemCall& call) { return inspect_rename(thread_id, call); });
}

}  // namespace poolfs

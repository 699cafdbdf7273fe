// Prepares the process for the calls that the library does not serve.
#include <dlfcn.h>
#include <sys/prctl.h>

#include <csetjmp>
#include <csignal>

#include "frontend/run/preload/calls/handlers.h"
#include "frontend/run/preload/mounts/location.h"
#include "frontend/run/preload/text.h"

namespace poolfs::preload {
namespace {

// For the program, a private descriptor is not open.
void hide_private_descriptor(int fd) {
  if (fd < kFirstPrivateFd || !is_attached()) return;
  if (const Scope scope; !is_private_descriptor(fd)) return;
  detach_process();
}

// Covers /proc/self/fd, /dev/fd, and a path that is relative to either. Detaching removes the
// private descriptors from their listings.
void prepare_path_argument(const char* path) {
  if (!is_attached()) return;
  for (std::string_view text = read_path(path).value_or(""); !text.empty();) {
    const std::string_view name = take_name(text);
    const bool is_last = text.find_first_not_of("./") == std::string_view::npos;
    if (is_last && (name == "fd" || name == "fdinfo")) return detach_process();
    hide_private_descriptor(parse_integer<int>(name));
  }
}

// After these, the library would have the wrong idea of the process.
bool changes_process_state(long number) {
  constexpr std::array kNumbers = {
      SYS_setuid,        SYS_setgid,      SYS_setreuid,     SYS_setregid,
      SYS_setresuid,     SYS_setresgid,   SYS_setfsuid,     SYS_setfsgid,
      SYS_setgroups,     SYS_capset,      SYS_chroot,       SYS_pivot_root,
      SYS_unshare,       SYS_setns,       SYS_seccomp,      SYS_landlock_restrict_self,
      SYS_setrlimit,     SYS_prlimit64,   SYS_fork,         SYS_vfork,
      SYS_clone,         SYS_clone3,      SYS_rt_sigaction, SYS_rt_sigprocmask,
      SYS_rt_sigsuspend, SYS_close_range, SYS_fcntl,        SYS_io_uring_setup};
  return std::ranges::count(kNumbers, number) > 0;
}

}  // namespace

void prepare_pass_through(const char* kinds, const Arguments& arguments) {
  for (size_t index = 0; kinds[index] != '\0'; ++index) {
    const Argument argument = arguments[index];
    switch (kinds[index]) {
      case 'd':  // A descriptor.
        hide_private_descriptor(argument);
        break;
      case 'p':  // A path.
        prepare_path_argument(argument);
        break;
      case 'm':  // A signal mask that the call sets.
        if (argument.bits != 0 && sigismember(argument, SIGSYS) != 0) disable_serving();
        break;
      case 'j':  // A jump buffer, which can hold a signal mask.
        if (const __jmp_buf_tag* buffer = argument; buffer->__mask_was_saved != 0) {
          prepare_pass_through("m", {&buffer->__saved_mask});
        }
        break;
      case '!':  // The library cannot follow the effect of the call.
        disable_serving();
        break;
      default:
        break;
    }
  }
}

Outcome inspect_system_call(const Arguments& arguments) {
  const long number = arguments[0];
  if (number == SYS_futex || number == SYS_gettid || number == SYS_getrandom) return std::nullopt;
  if (number == SYS_prctl) return inspect_prctl(arguments[1]);
  if (changes_process_state(number)) disable_serving();
  hide_private_descriptor(arguments[1]);
  if (number == SYS_dup2 || number == SYS_dup3) hide_private_descriptor(arguments[2]);
  return std::nullopt;
}

Outcome inspect_prctl(int option) {
  if (option == PR_SET_SECCOMP || option == PR_SET_NO_NEW_PRIVS ||
      option == PR_SET_SYSCALL_USER_DISPATCH) {
    disable_serving();
  }
  return std::nullopt;
}

// This and the next function detect code that will call libc without interception.
Outcome inspect_dlopen(int flags) {
  if ((flags & RTLD_DEEPBIND) != 0) disable_serving();
  return std::nullopt;
}

Outcome inspect_dlsym(const void* handle, const char* name) {
  if (handle != RTLD_DEFAULT && is_intercepted_function(name)) disable_serving();
  return std::nullopt;
}

}  // namespace poolfs::preload

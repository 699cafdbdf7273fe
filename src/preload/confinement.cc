#include "preload/confinement.h"

#include <fcntl.h>
#include <gnu/libc-version.h>
#include <linux/capability.h>
#include <sys/prctl.h>

#include <csignal>

#include "preload/process.h"
#include "preload/text.h"

namespace poolfs::preload {
namespace {

// The daemon grants user 0 what these allow, and no other user.
constexpr long kFileCapabilities = 1 << CAP_CHOWN | 1 << CAP_DAC_OVERRIDE |
                                   1 << CAP_DAC_READ_SEARCH | 1 << CAP_FOWNER | 1 << CAP_FSETID;
// The handlers of this library and of glibc.
constexpr SignalMask kReservedSignals =
    get_signal_bit(SIGSYS) | get_signal_bit(32) | get_signal_bit(33);
constexpr std::string_view kInitialUserNamespace = "user:[4026531837]";

// `ids` has the real, effective, saved and file system ID. Returns -1 if those in use differ.
long parse_common_id(std::string_view ids) {
  const std::string_view real_id = take_field(ids, '\t');
  const std::string_view effective_id = take_field(ids, '\t');
  take_field(ids, '\t');
  return real_id == effective_id && real_id == ids ? parse_number(real_id) : -1;
}

bool has_plain_status() {
  const int fd = call_kernel(SYS_open, "/proc/thread-self/status", O_RDONLY | O_CLOEXEC);
  long uid = -1;
  long gid = -1;
  long capabilities = -1;
  bool is_traced = false;
  SignalMask blocked_signals = 0;
  SignalMask caught_signals = 0;
  visit_lines(fd, [&](std::string_view line) {
    const std::string_view key = take_field(line, '\t');
    if (key == "TracerPid:") is_traced = line != "0";
    if (key == "Uid:") uid = parse_common_id(line);
    if (key == "Gid:") gid = parse_common_id(line);
    if (key == "CapEff:") capabilities = parse_number(line, 16);
    if (key == "Umask:") process_umask = parse_number(line, 8);
    if (key == "SigBlk:") blocked_signals = parse_number<SignalMask>(line, 16);
    if (key == "SigCgt:") caught_signals = parse_number<SignalMask>(line, 16);
  });
  call_kernel(SYS_close, fd);
  // A detached process can have changed either without libc.
  if ((blocked_signals & get_signal_bit(SIGSYS)) != 0 ||
      (caught_signals & ~(get_handled_signals() | kReservedSignals)) != 0) {
    return false;
  }
  return !is_traced && uid >= 0 && gid >= 0 && capabilities >= 0 && process_umask >= 0 &&
         (capabilities & kFileCapabilities) == (uid == 0 ? kFileCapabilities : 0);
}

bool is_in_initial_user_namespace() {
  std::array<char, 32> target{};
  call_kernel(SYS_readlink, "/proc/thread-self/ns/user", target.data(), target.size() - 1);
  return target.data() == kInitialUserNamespace;
}

// AppArmor has "unconfined". SELinux has "unconfined_u:unconfined_r:unconfined_t:...", and "kernel"
// without a policy.
bool has_security_label() {
  std::array<char, 64> buffer{};
  const int fd = call_kernel(SYS_open, "/proc/thread-self/attr/current", O_RDONLY | O_CLOEXEC);
  call_kernel(SYS_read, fd, buffer.data(), buffer.size() - 1);
  call_kernel(SYS_close, fd);
  std::string_view text = buffer.data();
  const std::string_view label = take_field(text, '\n');
  return !label.empty() && label != "kernel" && label != "unconfined" &&
         label.find(":unconfined_t:") == std::string_view::npos;
}

// A later libc can have functions that functions.inc lacks.
bool is_libc_known() {
  std::string_view version = gnu_get_libc_version();
  return parse_number(take_field(version, '.')) == __GLIBC__ &&
         parse_number(take_field(version, '.')) == __GLIBC_MINOR__;
}

}  // namespace

bool is_thread_unrestricted() {
  const long seccomp_mode = call_kernel(SYS_prctl, PR_GET_SECCOMP);
  return (seccomp_mode == 0 || seccomp_mode == -EINVAL) &&
         call_kernel(SYS_prctl, PR_GET_NO_NEW_PRIVS) == 0;
}

bool has_plain_credentials() {
  return is_libc_known() && is_thread_unrestricted() && has_plain_status() &&
         is_in_initial_user_namespace() && !has_security_label();
}

bool is_root_isolated_from(pid_t daemon_pid) {
  char target = 0;
  return call_kernel(SYS_geteuid) == 0 &&
         call_kernel(SYS_readlink, format_path("/proc/", daemon_pid, "/root").data(), &target, 1) <
             0;
}

}  // namespace poolfs::preload

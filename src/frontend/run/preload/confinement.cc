#include "frontend/run/preload/confinement.h"

#include <fcntl.h>
#include <gnu/libc-version.h>
#include <linux/capability.h>
#include <sys/prctl.h>

#include <cstring>

#include "frontend/run/preload/text.h"

namespace poolfs::preload {
namespace {

// The daemon grants user 0 what these allow, and no other user.
constexpr long kFileCapabilities = 1 << CAP_CHOWN | 1 << CAP_DAC_OVERRIDE |
                                   1 << CAP_DAC_READ_SEARCH | 1 << CAP_FOWNER | 1 << CAP_FSETID;
constexpr std::string_view kInitialUserNamespace = "user:[4026531837]";

// `ids` has the real, effective, saved and file system ID. Returns -1 if those in use differ.
long parse_common_id(std::string_view ids) {
  const std::string_view real_id = take_field(ids, '\t');
  const std::string_view effective_id = take_field(ids, '\t');
  take_field(ids, '\t');
  return real_id == effective_id && real_id == ids ? parse_integer(real_id) : -1;
}

bool is_in_initial_user_namespace() {
  std::array<char, 32> target{};
  return readlink("/proc/thread-self/ns/user", target.data(), target.size() - 1) > 0 &&
         target.data() == kInitialUserNamespace;
}

// AppArmor has "unconfined". SELinux has "unconfined_u:unconfined_r:unconfined_t:...", and "kernel"
// without a policy.
bool has_security_label() {
  std::array<char, 64> buffer{};
  const int fd = open("/proc/thread-self/attr/current", O_RDONLY | O_CLOEXEC);
  const ssize_t size = read(fd, buffer.data(), buffer.size() - 1);
  close(fd);
  const std::string_view label(buffer.data(), strcspn(buffer.data(), "\n"));
  return size > 0 && !label.empty() && label != "kernel" && label != "unconfined" &&
         label.find(":unconfined_t:") == std::string_view::npos;
}

// A later libc can have functions that functions.inc lacks.
bool is_libc_known() {
  std::string_view version = gnu_get_libc_version();
  return parse_integer(take_field(version, '.')) == __GLIBC__ &&
         parse_integer(take_field(version, '.')) == __GLIBC_MINOR__;
}

}  // namespace

ProcessStatus read_process_status() {
  ProcessStatus status;
  const int fd = open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC);
  visit_lines(fd, [&status](std::string_view line) {
    const std::string_view key = take_field(line, '\t');
    if (key == "TracerPid:") status.is_traced = line != "0";
    if (key == "Uid:") status.uid = parse_common_id(line);
    if (key == "Gid:") status.gid = parse_common_id(line);
    if (key == "CapEff:") status.capabilities = parse_integer(line, 16);
    if (key == "Threads:") status.thread_count = parse_integer(line);
    if (key == "SigBlk:") status.blocked_signals = parse_integer<SignalMask>(line, 16);
    if (key == "SigCgt:") status.caught_signals = parse_integer<SignalMask>(line, 16);
  });
  close(fd);
  return status;
}

const char* find_restriction(const ProcessStatus& status) {
  if (!is_libc_known()) return "another version of glibc than poolfs was built for";
  if (has_seccomp_filter()) return "a seccomp filter";
  if (prctl(PR_GET_NO_NEW_PRIVS, 0L, 0L, 0L, 0L) != 0) return "no_new_privs";
  if (status.capabilities < 0) return "no access to /proc";
  if (!is_in_initial_user_namespace()) return "a user namespace";
  if (has_security_label()) return "an AppArmor or SELinux domain";
  if (status.is_traced) return "a tracer";
  if (status.uid < 0 || status.gid < 0) return "different real and effective IDs";
  if ((status.capabilities & kFileCapabilities) != (status.uid == 0 ? kFileCapabilities : 0)) {
    return "added or dropped file capabilities";
  }
  return nullptr;
}

bool has_seccomp_filter() { return prctl(PR_GET_SECCOMP, 0L, 0L, 0L, 0L) > 0; }

}  // namespace poolfs::preload

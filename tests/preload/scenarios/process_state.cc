// Changes of the process that decide what a path means and what a call may do.
#include <grp.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>

#include "preload/scenarios/scenario.h"

namespace poolfs::scenario {
namespace {

void enter_mount_namespace() {
  PRINT(unshare(CLONE_NEWNS));
  PRINT(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr));
}

// The new program has not seen the calls of this one.
void execute_scenario(const char* name) {
  PRINT(execl("/proc/self/exe", "scenario", name, realpath(get_path("."), nullptr), nullptr));
}

SCENARIO(try_changes) {
  close(PRINT(open(get_path("sample"), O_RDWR)));
  PRINT(mkdir(get_path("directory"), 0777));
  PRINT(unlink(get_path("sample")));
}

SCENARIO(change_mounts) {
  mkdir(get_path("source"), 0777);
  mkdir(get_path("target"), 0777);
  close(create_sample("source/sample"));
  PRINT(mount("none", get_path("source"), "tmpfs", 0, nullptr));
  PRINT(access(get_path("source/sample"), F_OK));
  PRINT(umount(get_path("source")));
  PRINT(mount(get_path("source"), get_path("target"), nullptr, MS_BIND, nullptr));
  const int fd = create_sample("target/busy");
  PRINT(umount(get_path("target")));
  PRINT(rename(get_path("target/busy"), get_path("source/moved")));
  close(fd);
  const int earlier_fd = open(get_path("target/sample"), O_RDONLY);
  PRINT(mount(nullptr, get_path("target"), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr));
  PRINT(futimens(earlier_fd, nullptr));
  const char* path = get_path("target/sample");
  PRINT(open(path, O_RDWR));
  PRINT(access(path, W_OK));
  PRINT(utimensat(AT_FDCWD, path, nullptr, 0));
  PRINT(unlink(path));
  PRINT(futimens(open(path, O_RDONLY), nullptr));
  PRINT(fchmod(open(path, O_RDONLY), 0));
}

SCENARIO(mounts) {
  enter_mount_namespace();
  execute_scenario("change_mounts");
}

SCENARIO(changed_root) {
  const int fd = create_sample();
  PRINT(chroot(get_path(".")));
  PRINT(access(get_path("sample"), F_OK));
  PRINT(access("/sample", F_OK));
  print_descriptor(dup(fd));
}

SCENARIO(changed_user) {
  const int fd = create_sample();
  PRINT(mkdir(get_path("shared"), 0) == 0 && chmod(get_path("shared"), 0777) == 0);
  PRINT(seteuid(1234));
  run_try_changes();
  PRINT(seteuid(0) == 0 && setgroups(0, nullptr) == 0 && setgid(1234) == 0 && setuid(1234) == 0);
  run_try_changes();
  print_descriptor(dup(fd));
  const int own_fd = create_sample("shared/own");
  PRINT(fchmod(own_fd, 0));
  print_descriptor(dup(own_fd));
}

SCENARIO(dropped_capabilities) {
  close(create_sample());
  PRINT(chown(get_path("sample"), 1234, 1234) + chown(get_path("."), 1234, 1234));
  PRINT(prctl(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE));
  execute_scenario("try_changes");
}

SCENARIO(limits) {
  const int fd = create_sample();
  umask(027);
  print_descriptor(create_sample("masked"));
  signal(SIGXFSZ, SIG_IGN);
  const rlimit limit{1 << 20, 1 << 20};
  setrlimit(RLIMIT_FSIZE, &limit);
  PRINT(pwrite(fd, "x", 1, 1 << 20));
  PRINT(pwrite(create_sample("limited"), "x", 1, 1 << 20));
}

SCENARIO(seccomp) {
  close(create_sample());
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_unlink, 0, 1),
                                BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EDOM),
                                BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(instructions), instructions};
  PRINT(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
  run_try_changes();
  execute_scenario("try_changes");
}

// Root needs no no_new_privs.
SCENARIO(landlock) {
  close(create_sample());
  const landlock_ruleset_attr rules{LANDLOCK_ACCESS_FS_REMOVE_FILE};
  const int rules_fd = PRINT(syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0));
  PRINT(syscall(SYS_landlock_restrict_self, rules_fd, 0));
  run_try_changes();
  execute_scenario("try_changes");
}

}  // namespace
}  // namespace poolfs::scenario

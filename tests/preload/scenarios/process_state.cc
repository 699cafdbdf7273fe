// Changes of the process that decide what a path means and what a call may do.
#include <grp.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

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

SCENARIO(try_calls) {
  PRINT(open(get_path("missing"), O_RDONLY));
  close(PRINT(open(get_path("sample"), O_RDONLY)));
  PRINT(access(get_path("sample"), W_OK));
  if (struct stat status{}; PRINT(stat(get_path("sample"), &status)) == 0) print_status(status);
  close(PRINT(open(get_path("sample"), O_RDWR)));
  PRINT(mkdir(get_path("directory"), 0777));
  PRINT(unlink(get_path("sample")));
}

SCENARIO(change_mounts) {
  mkdir(get_path("source"), 0777);
  close(create_sample("source/sample"));
  PRINT(mount("none", get_path("source"), "tmpfs", 0, nullptr));
  PRINT(access(get_path("source/sample"), F_OK));
  PRINT(umount(get_path("source")));
  PRINT(mount(get_path(".."), "/mnt", nullptr, MS_BIND, nullptr));
  PRINT(access(get_path("source"), F_OK));  // Reloads the mount table.
  PRINT(open("/mnt/scenario/source/missing", O_RDONLY));
  const char* path = "/mnt/scenario/source/sample";
  const int earlier_fd = open(path, O_RDONLY);
  PRINT(umount("/mnt"));
  PRINT(mount(nullptr, "/mnt", nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr));
  PRINT(futimens(earlier_fd, nullptr));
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
  PRINT(mkdir(get_path("shared"), 0755) == 0 && chown(get_path("shared"), 1234, 1234) == 0);
  PRINT(seteuid(1234));
  run_try_calls();
  PRINT(seteuid(0) == 0 && setgroups(0, nullptr) == 0 && setgid(1234) == 0 && setuid(1234) == 0);
  run_try_calls();
  print_descriptor(dup(fd));
  const int own_fd = create_sample("shared/own");
  PRINT(chdir(get_path("shared")));
  const int relative_fd = PRINT(open("own", O_RDONLY));
  PRINT(chmod("own", 0));
  print_descriptor(dup(own_fd));
  PRINT(chmod(".", 0600));
  print_descriptor(dup(relative_fd));
}

SCENARIO(dropped_capabilities) {
  close(create_sample());
  PRINT(chown(get_path("sample"), 1234, 1234) + chown(get_path("."), 1234, 1234));
  PRINT(prctl(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE));
  execute_scenario("try_calls");
}

SCENARIO(limits) {
  const int fd = create_sample();
  const rlimit limit{16, 16};
  setrlimit(RLIMIT_NOFILE, &limit);
  print_descriptor(create_sample("limited"));
  while (dup(STDOUT_FILENO) >= 0) continue;
  PRINT(flock(fd, LOCK_SH));
}

SCENARIO(seccomp) {
  close(create_sample());
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_access, 0, 1),
                                BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EDOM),
                                BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(instructions), instructions};
  PRINT(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
  run_try_calls();
  execute_scenario("try_calls");
}

// Denies `denied_access` everywhere but in the files that a scenario needs in order to start.
void enter_landlock_domain(uint64_t denied_access) {
  const landlock_ruleset_attr rules{denied_access};
  const int rules_fd = PRINT(syscall(SYS_landlock_create_ruleset, &rules, sizeof rules, 0));
  for (const char* path : std::initializer_list<const char*>{
           "/usr", "/etc", "/proc", "/proc/self/exe", getenv("LD_PRELOAD")}) {
    if (path == nullptr || denied_access != LANDLOCK_ACCESS_FS_READ_FILE) continue;
    const landlock_path_beneath_attr rule{denied_access, open(path, O_PATH)};
    if (syscall(SYS_landlock_add_rule, rules_fd, LANDLOCK_RULE_PATH_BENEATH, &rule, 0) != 0)
      abort();
  }
  PRINT(syscall(SYS_landlock_restrict_self, rules_fd, 0));
}

// Root needs no no_new_privs.
SCENARIO(landlock) {
  PRINT(chmod(get_path("."), 0777));
  for (const uint64_t access : {LANDLOCK_ACCESS_FS_READ_FILE, LANDLOCK_ACCESS_FS_REMOVE_FILE}) {
    for (const uid_t uid : {1234, 0}) {
      run_in_child([&] {
        close(create_sample());
        enter_landlock_domain(access);
        PRINT(setuid(uid));
        close(PRINT(open(get_path("sample"), O_RDONLY)));
        execute_scenario("try_calls");
      });
    }
  }
}

}  // namespace
}  // namespace poolfs::scenario

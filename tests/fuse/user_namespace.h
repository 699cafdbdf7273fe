#pragma once

#include <fmt/core.h>
#include <grp.h>
#include <sched.h>
#include <sys/wait.h>

#include <csignal>

#include "support/system_calls.h"

namespace poolfs::test {

// Replaces the process. Returns the errno if that fails.
inline int execute_script(const std::string& script) {
  return get_call_errno(execl("/bin/sh", "sh", "-ec", script.c_str(), nullptr));
}

// Runs `body` as root of a new user namespace, which maps 1,000 users and groups from `first_id`
// on. `prepare` first gets its process ID, outside the namespace. Returns the exit status.
inline int run_in_user_namespace(uid_t first_id, const std::function<int()>& body,
                                 const std::function<void(pid_t)>& prepare = {}) {
  ForkedProcess process([&] {
    check_call(unshare(CLONE_NEWUSER), "unshare");
    check_call(raise(SIGSTOP), "raise");
    check_call(setgroups(0, nullptr), "setgroups");
    check_call(setgid(0), "setgid");
    check_call(setuid(0), "setuid");
    return body();
  });
  siginfo_t status{};
  check_call(waitid(P_PID, process.get_pid(), &status, WSTOPPED | WEXITED | WNOWAIT), "waitid");
  for (const char* map_name : {"uid_map", "gid_map"}) {
    write_all(open_file(fmt::format("/proc/{}/{}", process.get_pid(), map_name), O_WRONLY),
              fmt::format("0 {} 1000", first_id));
  }
  if (prepare) prepare(process.get_pid());
  process.send_signal(SIGCONT);
  return process.wait_for_exit();
}

}  // namespace poolfs::test

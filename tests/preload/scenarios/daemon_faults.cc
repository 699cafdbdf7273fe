// The daemon is killed or paused. The file daemon_pid has its process ID.
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "preload/scenarios/scenario.h"

namespace poolfs::scenario {
namespace {

pid_t read_daemon_pid() {
  pid_t pid = 0;
  if (!(std::ifstream(get_path("daemon_pid")) >> pid)) abort();
  return pid;
}

// Waits until each thread of `pid` is in one of `states`, which are letters of /proc/PID/stat.
void wait_for_states(pid_t pid, std::string_view states) {
  const auto has_state = [states](const std::filesystem::path& task) {
    std::string line;
    return std::getline(std::ifstream(task / "stat"), line) &&
           states.find(line[line.rfind(')') + 2]) != std::string_view::npos;
  };
  const std::string directory = "/proc/" + std::to_string(pid) + "/task";
  while (!std::ranges::all_of(std::filesystem::directory_iterator(directory), has_state))
    usleep(1000);
}

SCENARIO(dead_daemon) {
  const pid_t daemon_pid = read_daemon_pid();
  const int root_fd = open(get_path("."), O_PATH);
  const int fd = create_sample();
  kill(daemon_pid, SIGKILL);
  for (struct statfs status{}; fstatfs(root_fd, &status) == 0 || errno != ENOTCONN;) usleep(1000);
  PRINT(futimens(fd, nullptr));
  PRINT(fchown(fd, 0, 0));
  print_descriptor(fd);
  dup2(open("/dev/null", O_WRONLY), fd);
  PRINT(write(fd, "reused", 6));
}

// The kernel drops the request of a killed process unless the daemon has read it.
SCENARIO(killed_rename) {
  const pid_t daemon_pid = read_daemon_pid();
  close(create_sample());
  for (int round = 0; round < 10; ++round) {
    const pid_t pid = fork();
    if (pid == 0) {
      PRINT(access(get_path("sample"), F_OK));
      raise(SIGSTOP);
      _exit(rename(get_path("sample"), get_path("renamed")));
    }
    wait_for_states(pid, "T");
    kill(daemon_pid, SIGSTOP);
    wait_for_states(daemon_pid, "TD");
    kill(pid, SIGCONT);
    wait_for_states(pid, "SD");
    kill(pid, SIGKILL);
    wait_for_states(pid, "Z");
    kill(daemon_pid, SIGCONT);
    wait_for_child(pid);
  }
}

}  // namespace
}  // namespace poolfs::scenario

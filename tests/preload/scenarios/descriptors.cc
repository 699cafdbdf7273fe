// The uses of a descriptor that an attached process has opened.
#include <dlfcn.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <thread>

#include "preload/scenarios/scenario.h"

namespace poolfs::scenario {
namespace {

SCENARIO(duplication) {
  const int fd = create_sample("sample", O_CLOEXEC | O_NONBLOCK);
  print_descriptor(dup(fd));
  print_descriptor(fd);
  print_descriptor(fcntl(create_sample("a"), F_DUPFD, 50));
  print_descriptor(dup2(open("/dev/null", O_RDONLY), create_sample("b")));
}

SCENARIO(unserved_calls) {
  puts(static_cast<char*>(mmap(nullptr, 10, PROT_READ, MAP_PRIVATE, create_sample("a"), 0)));
  PRINT(dprintf(create_sample("b"), "text"));
  PRINT(dprintf(STDOUT_FILENO, "%.2f %d %d %d %d %d", 1000.5, 1, 2, 3, 4, 55555));
  PRINT(flock(create_sample("c"), LOCK_EX));
  PRINT(flock(open(get_path("c"), O_RDONLY), LOCK_EX | LOCK_NB));
  pollfd request{create_sample("d"), POLLIN, 0};
  PRINT(poll(&request, 1, 0) == 1 ? request.revents : -1);
  print_descriptor(open(("/dev/fd/" + std::to_string(create_sample("e"))).c_str(), O_RDONLY));
  PRINT(syscall(SYS_lseek, create_sample("f"), 0, SEEK_CUR));
  PRINT(fchdir(create_sample("g")));
}

SCENARIO(changed_names) {
  const int unlinked_fd = create_sample("unlinked");
  PRINT(unlink(get_path("unlinked")));
  const int replaced_fd = create_sample("replaced");
  PRINT(mkfifo(get_path("fifo"), 0666));
  PRINT(rename(get_path("fifo"), get_path("replaced")));
  const int renamed_fd = create_sample("old");
  PRINT(rename(get_path("old"), get_path("new")));
  for (const int fd : {unlinked_fd, replaced_fd, renamed_fd}) {
    print_descriptor(dup(fd));
    print_descriptor_path(fd);
  }
}

SCENARIO(names_changed_by_child) {
  int pipe_fds[2];
  PRINT(pipe(pipe_fds));
  const pid_t pid = fork();
  close(pipe_fds[pid == 0 ? 1 : 0]);
  if (char byte = 0; pid == 0) {
    _exit(read(pipe_fds[0], &byte, 1) != 0 || mkfifo(get_path("fifo"), 0666) != 0 ||
                  rename(get_path("fifo"), get_path("sample")) != 0
              ? 1
              : 0);
  }
  const int fd = create_sample();
  close(pipe_fds[1]);
  wait_for_child(pid);
  print_descriptor_path(fd);
  print_descriptor(fd);
  PRINT(access(get_path("sample (deleted)"), F_OK));
}

SCENARIO(unusual_removed_names) {
  const std::string long_name(255, 'x');
  const int long_fd = create_sample(long_name.c_str());
  PRINT(unlink(get_path(long_name)));
  print_descriptor_path(long_fd);
  PRINT(mkfifo(get_path("sample (deleted)"), 0666));
  const int fd = create_sample();
  PRINT(unlink(get_path("sample")));
  print_descriptor(dup(fd));
}

SCENARIO(removed_directory) {
  PRINT(mkdir(get_path("directory"), 0777));
  close(create_sample("directory/sample"));
  const int first_fd = PRINT(openat(open(get_path("directory"), O_RDONLY), "sample", O_RDONLY));
  PRINT(open(get_path("directory/missing"), O_RDONLY));
  PRINT(chdir(get_path("directory")));
  const int second_fd = PRINT(open("sample", O_RDONLY));
  PRINT(open("missing", O_RDONLY));
  PRINT(unlink("sample"));
  PRINT(rmdir(get_path("directory")));
  puts(static_cast<char*>(mmap(nullptr, 10, PROT_READ, MAP_PRIVATE, first_fd, 0)));
  run_in_child([&] { print_descriptor(second_fd); });
}

SCENARIO(descriptor_listing) {
  for (const char* path : {"/proc/self/fd", "/proc/self/fd/."}) {
    create_sample();
    for (const auto& entry : std::filesystem::directory_iterator(path)) puts(entry.path().c_str());
  }
}

SCENARIO(children) {
  const int fd = create_sample();
  run_in_child([&] {
    print_descriptor(fd);
    print_descriptor(create_sample("child"));
  });
  print_descriptor(fd);
  const auto make_command = [](const char* name) {
    return "cat <&" + std::to_string(create_sample(name));
  };
  PRINT(system(make_command("system").c_str()));
  run_in_child([&] { execl("/bin/bash", "bash", "-c", make_command("exec").c_str(), nullptr); });
  const int input_fd = create_sample("vfork");
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    dup2(input_fd, STDIN_FILENO);
    closefrom(3);
    _exit(execl("/bin/cat", "cat", nullptr));
  }
  wait_for_child(pid);
  print_descriptor(input_fd);
  print_descriptor(create_sample("last"));
}

SCENARIO(socket_transfer) {
  int sockets[2];
  socketpair(AF_UNIX, SOCK_DGRAM, 0, sockets);
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr message{};
  message.msg_control = control;
  message.msg_controllen = sizeof control;
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  int fd = create_sample();
  memcpy(CMSG_DATA(header), &fd, sizeof fd);
  PRINT(sendmsg(sockets[0], &message, 0));
  PRINT(recvmsg(sockets[1], &message, 0));
  print_descriptor(fd);
  memcpy(&fd, CMSG_DATA(header), sizeof fd);
  print_descriptor(fd);
}

SCENARIO(record_locks) {
  const int earlier_fd = create_sample();
  const int fd = open(get_path("sample"), O_RDWR);
  PRINT(lockf(fd, F_LOCK, 0));
  close(earlier_fd);
  run_in_child([&] { PRINT(lockf(fd, F_TLOCK, 0)); });
  PRINT(lockf(fd, F_LOCK, 0));
  run_in_child([&] { PRINT(lockf(fd, F_TLOCK, 0)); });
  close(open(get_path("sample"), O_RDONLY));
  run_in_child([&] { PRINT(lockf(fd, F_TLOCK, 0)); });
}

SCENARIO(inline_system_calls) {
  run_in_child([] { PRINT(call_inline(SYS_lseek, create_sample("a"), 0, SEEK_CUR)); });
  run_in_child([] {
    PRINT(call_inline(SYS_close, create_sample("b")));
    print_descriptor(open("/dev/null", O_RDONLY));
  });
  // The thread gets the descriptor without a system call.
  run_in_child([] {
    std::atomic<int> fd = -1;
    const std::jthread thread([&] {
      while (fd < 0) continue;
      PRINT(call_inline(SYS_lseek, fd, 0, SEEK_CUR));
    });
    fd = create_sample("c");
  });
  run_in_child([] {
    const int fd = create_sample("d");
    sigset_t signals;
    sigfillset(&signals);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    PRINT(call_inline(SYS_lseek, fd, 0, SEEK_CUR));
  });
  run_in_child([] {
    static const int kFd = create_sample("e");
    struct sigaction action {};
    action.sa_handler = [](int) { PRINT(call_inline(SYS_lseek, kFd, 0, SEEK_CUR)); };
    sigfillset(&action.sa_mask);
    sigaction(SIGUSR1, &action, nullptr);
    sigaction(SIGUSR1, nullptr, &action);
    PRINT(sigismember(&action.sa_mask, SIGSYS));
    raise(SIGUSR1);
  });
}

// While the process is detached, a handler gets a mask with SIGSYS.
SCENARIO(handler_mask_set_inline) {
  close(create_sample());
  signal(SIGUSR1, [](int) { PRINT(call_inline(SYS_getpid) == getpid()); });
  closefrom(3);
  long action[4] = {};  // The handler, the flags, the restorer and the mask.
  call_inline(SYS_rt_sigaction, SIGUSR1, 0, reinterpret_cast<long>(action), sizeof(long));
  action[3] = -1;
  call_inline(SYS_rt_sigaction, SIGUSR1, reinterpret_cast<long>(action), 0, sizeof(long));
  PRINT(access(get_path("sample"), F_OK));
  raise(SIGUSR1);
}

SCENARIO(trap_signal) {
  const rlimit no_core_dump{};
  setrlimit(RLIMIT_CORE, &no_core_dump);
  run_in_child([] {
    create_sample("a");
    raise(SIGSYS);
  });
  const int fd = create_sample("b");
  PRINT(signal(SIGSYS, [](int) { PRINT(1); }) == SIG_DFL);
  PRINT(call_inline(SYS_lseek, fd, 0, SEEK_CUR));
  raise(SIGSYS);
}

SCENARIO(dynamic_loading) {
  create_sample("a");
  void* library = dlopen("libresolv.so.2", RTLD_NOW);
  const int fd = create_sample("b");
  PRINT(reinterpret_cast<decltype(&lseek)>(dlsym(library, "lseek"))(fd, 0, SEEK_CUR));
}

SCENARIO(private_descriptors) {
  const int fd = create_sample();
  int open_count = 0;
  for (int other_fd = fd + 1; other_fd < 1024; ++other_fd)
    open_count += close(other_fd) == 0 ? 1 : 0;
  PRINT(open_count);
  closefrom(create_sample("a"));
  print_descriptor(open("/dev/null", O_RDONLY));
  print_descriptor(create_sample("b"));
  print_descriptor(fd);
}

SCENARIO(descriptor_limit) {
  const rlimit limit{1024, 1024};
  setrlimit(RLIMIT_NOFILE, &limit);
  const int fd = create_sample();
  while (dup(STDOUT_FILENO) >= 0) continue;
  PRINT(creat(get_path("refused"), 0666));
  PRINT(access(get_path("refused"), F_OK));
  PRINT(fchmod(fd, 0640));
  print_descriptor(fd);
}

// Signals interrupt served calls, and the inheritance of descriptors.
SCENARIO(signal_handlers) {
  static const int kSharedFd = create_sample();
  static std::atomic<int> error_count = 0;
  static const char* const kPath = get_path("sample");
  static const char* const kMissingPath = get_path("missing");
  signal(SIGALRM, [](int) {
    const int fd = open(kPath, O_RDONLY);
    char byte = 0;
    if (read(fd, &byte, 1) != 1 || byte != '0' || close(fd) != 0) ++error_count;
    if (pread(kSharedFd, &byte, 1, 5) != 1 || byte != '5') ++error_count;
  });
  for (int round = 0; round < 800; ++round) {
    const itimerval timer{{}, {0, 1 + round % 50}};
    setitimer(ITIMER_REAL, &timer, nullptr);
    if (open(kMissingPath, O_RDONLY) >= 0) ++error_count;
    const int fd = open(kPath, O_RDONLY);
    if (round % 16 == 15 && fchown(fd, -1, -1) != 0) ++error_count;
    for (const int source_fd : {fd, kSharedFd}) {
      char byte = 0;
      if (pread(source_fd, &byte, 1, round % 10) != 1 || byte != '0' + round % 10) ++error_count;
    }
    if (close(fd) != 0) ++error_count;
    if (round % 200 == 199) run_in_child([] { PRINT(access(kPath, R_OK)); });
  }
  signal(SIGALRM, SIG_IGN);
  PRINT(error_count.load());
  print_descriptor(kSharedFd);
}

}  // namespace
}  // namespace poolfs::scenario

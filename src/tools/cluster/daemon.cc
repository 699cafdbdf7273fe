#include "tools/cluster/daemon.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <iterator>

namespace poolfs {
namespace {

using std::chrono::milliseconds;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kStartTimeout{120};
constexpr std::chrono::seconds kKillTimeout{30};
constexpr int kPidFileDescriptor = STDERR_FILENO + 1;

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags, 0644));
  if (!file.is_valid()) return make_system_error(path.string());
  return file;
}

struct flock make_whole_file_lock() {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  return lock;
}

// Returns 0 if `file` is not locked.
pid_t get_lock_owner(const FileDescriptor& file) {
  struct flock lock = make_whole_file_lock();
  return fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

// Runs in the child of fork(). The lock comes last, since closing any descriptor of the pid file
// would release it. It survives exec.
[[noreturn]] void execute_daemon(const std::array<int, 4>& descriptors, char* const* argv) {
  setsid();
  for (int target = 0; target <= kPidFileDescriptor; ++target) dup2(descriptors[target], target);
  closefrom(kPidFileDescriptor + 1);
  struct flock lock = make_whole_file_lock();
  if (fcntl(kPidFileDescriptor, F_SETLK, &lock) != 0 || ftruncate(kPidFileDescriptor, 0) != 0 ||
      dprintf(kPidFileDescriptor, "%d\n", getpid()) < 0 || chdir("/") != 0) {
    perror("cannot lock and write the pid file");
  } else {
    execv(argv[0], argv);
    perror(argv[0]);
  }
  _exit(EXIT_FAILURE);
}

// Returns false if a process is still running after `timeout`.
bool wait_for_all(const std::vector<ProcessHandle>& processes, milliseconds timeout) {
  const auto deadline = Clock::now() + timeout;
  return std::ranges::all_of(processes, [&](const ProcessHandle& process) {
    return process.wait_for_exit(std::chrono::ceil<milliseconds>(deadline - Clock::now()));
  });
}

}  // namespace

Daemon::Daemon(const std::filesystem::path& directory, const std::string& name)
    : name_(name), pid_path_(directory / (name + ".pid")), log_path_(directory / (name + ".log")) {}

Result<void> Daemon::start(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  const std::vector<char*> argv = make_argument_vector(arguments);
  const FileDescriptor input = TRY(open_file("/dev/null", O_RDONLY));
  const FileDescriptor log = TRY(open_file(log_path_, O_WRONLY | O_CREAT | O_APPEND));
  const FileDescriptor pid_file = TRY(open_file(pid_path_, O_WRONLY | O_CREAT));
  log_offset_ = lseek(log.get(), 0, SEEK_END);

  const pid_t pid = fork();
  if (pid < 0) return make_system_error("fork");
  if (pid == 0) execute_daemon({input.get(), log.get(), log.get(), pid_file.get()}, argv.data());
  started_process_ = TRY(ProcessHandle::open(pid));
  // From here on, find_process() must see the daemon.
  return wait_until_ready([&] { return get_lock_owner(pid_file) == pid; });
}

Result<void> Daemon::wait_until_ready(const std::function<bool()>& is_ready) const {
  const auto deadline = Clock::now() + kStartTimeout;
  while (!is_ready()) {
    if (started_process_.wait_for_exit(milliseconds(1))) {
      std::string output = read_output();
      if (output.ends_with('\n')) output.pop_back();
      return make_error(EIO, "{} exited while starting:\n{}", name_, output);
    }
    if (Clock::now() > deadline) {
      return make_error(ETIMEDOUT, "{} is not ready after {} s; see {}", name_,
                        kStartTimeout.count(), log_path_.string());
    }
  }
  return {};
}

std::string Daemon::read_output() const {
  std::ifstream log(log_path_);
  log.seekg(log_offset_);
  return {std::istreambuf_iterator<char>(log), {}};
}

std::optional<ProcessHandle> Daemon::find_process() const {
  const Result<FileDescriptor> pid_file = open_file(pid_path_, O_RDONLY);
  const pid_t pid = pid_file ? get_lock_owner(*pid_file) : 0;
  if (pid <= 0) return std::nullopt;
  Result<ProcessHandle> process = ProcessHandle::open(pid);
  // If the lock is still held, the pid was not reused before the handle was opened.
  if (!process || get_lock_owner(*pid_file) != pid) return std::nullopt;
  return std::move(*process);
}

bool Daemon::is_active() const {
  pid_t pid = 0;
  std::ifstream(pid_path_) >> pid;
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), status);
  return is_running() && status.find(") T ") == std::string::npos;
}

void Daemon::remove_pid_file() const { unlink(pid_path_.c_str()); }

Result<void> stop_daemons(std::span<const Daemon> daemons, milliseconds grace_period) {
  std::vector<ProcessHandle> processes;
  for (const Daemon& daemon : daemons) {
    std::optional<ProcessHandle> process = daemon.find_process();
    if (!process) continue;
    process->send_signal(SIGTERM);
    process->send_signal(SIGCONT);
    processes.push_back(std::move(*process));
  }
  if (!wait_for_all(processes, grace_period)) {
    for (const ProcessHandle& process : processes) process.send_signal(SIGKILL);
    if (!wait_for_all(processes, kKillTimeout)) {
      return make_error(ETIMEDOUT, "a daemon still runs {} s after SIGKILL", kKillTimeout.count());
    }
  }
  for (const Daemon& daemon : daemons) daemon.remove_pid_file();
  return {};
}

}  // namespace poolfs

#include "common/os/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>

namespace poolfs {
namespace {

std::string read_captured_output(int fd) {
  std::string text;
  std::array<char, 16384> buffer{};
  ssize_t count = 0;
  while ((count = pread(fd, buffer.data(), buffer.size(), static_cast<off_t>(text.size()))) > 0) {
    text.append(buffer.data(), count);
  }
  return text;
}

}  // namespace

Result<ProcessHandle> ProcessHandle::open(pid_t pid) {
  ProcessHandle handle;
  handle.pidfd_.reset(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!handle.pidfd_.is_valid()) return make_system_error("pidfd_open");
  return handle;
}

void ProcessHandle::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0);
}

Result<FileDescriptor> ProcessHandle::copy_descriptor(int descriptor) const {
  FileDescriptor copy(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd_.get(), descriptor, 0)));
  if (!copy.is_valid()) return make_system_error("pidfd_getfd");
  return copy;
}

bool ProcessHandle::wait_for_exit(std::chrono::milliseconds timeout) const {
  pollfd exit_event{.fd = pidfd_.get(), .events = POLLIN, .revents = 0};
  const auto timeout_ms = static_cast<int>(std::clamp<int64_t>(timeout.count(), 0, INT_MAX));
  return TEMP_FAILURE_RETRY(poll(&exit_event, 1, timeout_ms)) > 0;
}

std::vector<char*> make_argument_vector(const std::vector<std::string>& arguments) {
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return argv;
}

Result<std::unique_ptr<ChildProcess>> ChildProcess::spawn(const std::vector<std::string>& arguments,
                                                          int shared_descriptor) {
  std::unique_ptr<ChildProcess> child(new ChildProcess);
  child->name_ = arguments.at(0);
  for (FileDescriptor* file : {&child->output_file_, &child->error_file_}) {
    file->reset(memfd_create("output", MFD_CLOEXEC));
    // Without O_APPEND, concurrent writers of a memfd overwrite each other.
    if (!file->is_valid() || fcntl(file->get(), F_SETFL, O_APPEND) != 0)
      return make_system_error("memfd_create");
  }
  const std::vector<char*> argv = make_argument_vector(arguments);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, child->output_file_.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, child->error_file_.get(), STDERR_FILENO);
  const bool is_sharing = shared_descriptor >= 0;
  if (is_sharing) posix_spawn_file_actions_adddup2(&actions, shared_descriptor, kSharedDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kSharedDescriptor + (is_sharing ? 1 : 0));
  const int code = posix_spawnp(&child->pid_, argv[0], &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = code;
  if (code != 0) return make_system_error("cannot run " + child->name_);

  child->handle_ = TRY(ProcessHandle::open(child->pid_));
  return child;
}

ChildProcess::~ChildProcess() {
  if (pid_ != 0) {
    send_signal(SIGKILL);
    // Bounded: a child that waits for a paused FUSE daemon cannot be killed.
    static_cast<void>(wait_for_exit(std::chrono::seconds(5)));
  }
}

std::string ChildProcess::read_standard_output() const {
  return read_captured_output(output_file_.get());
}

std::string ChildProcess::read_standard_error() const {
  return read_captured_output(error_file_.get());
}

Result<ProcessResult> ChildProcess::wait_for_exit(std::chrono::milliseconds timeout) {
  if (pid_ == 0) return make_error(ECHILD, "{} was already reaped", name_);
  if (!handle_.wait_for_exit(timeout)) {
    return make_error(ETIMEDOUT, "{} did not exit within {} ms", name_, timeout.count());
  }
  int status = 0;
  if (waitpid(std::exchange(pid_, 0), &status, 0) < 0) return make_system_error("waitpid");
  return ProcessResult{WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status),
                       read_standard_output(), read_standard_error()};
}

Result<ProcessResult> run_process(const std::vector<std::string>& arguments,
                                  std::chrono::milliseconds timeout, int shared_descriptor) {
  return TRY(ChildProcess::spawn(arguments, shared_descriptor))->wait_for_exit(timeout);
}

}  // namespace poolfs

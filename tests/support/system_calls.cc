#include "support/system_calls.h"

#include <sys/file.h>
#include <sys/mman.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <system_error>

#include "frontend/mount_api/ioctl.h"
#include "support/commands.h"
#include "support/result_assertions.h"

namespace poolfs::test {

int64_t check_call(int64_t result, const std::string& context) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), context);
  return result;
}

bool is_kernel_at_least(int major, int minor) {
  utsname names{};
  check_call(uname(&names), "uname");
  return strverscmp(names.release, fmt::format("{}.{}", major, minor).c_str()) >= 0;
}

FileDescriptor open_file(const Path& path, int flags, mode_t mode) {
  return FileDescriptor(check_call(open(path.c_str(), flags | O_CLOEXEC, mode), path));
}

int try_open(const Path& path, int flags, mode_t mode) {
  const FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  return get_call_errno(file.get());
}

struct stat get_status(const Path& path) {
  struct stat status {};
  check_call(lstat(path.c_str(), &status), path);
  return status;
}

struct stat get_status(const FileDescriptor& file) {
  struct stat status {};
  check_call(fstat(file.get(), &status), "fstat");
  return status;
}

int try_stat(const Path& path) {
  struct stat status {};
  return get_call_errno(stat(path.c_str(), &status));
}

std::string read_range(const FileDescriptor& file, off_t offset, size_t size) {
  std::string content(size, '\0');
  content.resize(check_call(pread(file.get(), content.data(), size, offset), "pread"));
  return content;
}

void write_all(const FileDescriptor& file, std::string_view data) {
  while (!data.empty()) {
    data.remove_prefix(check_call(write(file.get(), data.data(), data.size()), "write"));
  }
}

void write_range(const FileDescriptor& file, off_t offset, std::string_view data) {
  while (!data.empty()) {
    const int64_t size = check_call(pwrite(file.get(), data.data(), data.size(), offset), "pwrite");
    data.remove_prefix(size);
    offset += size;
  }
}

void publish_file(const Path& path, std::string_view content) {
  const Path temporary = fmt::format("{}.{}", path.native(), gettid());
  write_all(open_file(temporary, O_WRONLY | O_CREAT | O_EXCL), content);
  rename(temporary, path);
}

void reclaim_orphans(const Path& mount) {
  REQUIRE(fuse::reclaim_space(open_file(mount, O_RDONLY | O_DIRECTORY).get()));
}

int set_record_lock(const FileDescriptor& file, int command, short type, off_t start,
                    off_t length) {
  struct flock lock {
    .l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length, .l_pid = 0
  };
  return get_call_errno(fcntl(file.get(), command, &lock));
}

int try_flock(const FileDescriptor& file, int operation) {
  return get_call_errno(flock(file.get(), operation | LOCK_NB));
}

const char* get_lock_name(LockKind kind) {
  return std::array{"flock", "F_SETLKW", "F_OFD_SETLKW"}.at(static_cast<size_t>(kind));
}

void set_lock(const FileDescriptor& file, LockKind kind, short type) {
  if (kind == LockKind::kFlock) {
    const int operation = type == F_UNLCK ? LOCK_UN : type == F_RDLCK ? LOCK_SH : LOCK_EX;
    check_call(flock(file.get(), operation), "flock");
  } else if (set_record_lock(file, kind == LockKind::kRecord ? F_SETLKW : F_OFD_SETLKW, type) !=
             0) {
    check_call(-1, get_lock_name(kind));
  }
}

void install_signal_handler() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  sigaction(SIGUSR1, &action, nullptr);
}

Mapping::Mapping(const FileDescriptor& file, size_t size, int protection, int flags)
    : data_(static_cast<char*>(mmap(nullptr, size, protection, flags, file.get(), 0))),
      size_(size) {
  check_call(data_ == MAP_FAILED ? -1 : 0, "mmap");
}

Mapping::~Mapping() { munmap(data_, size_); }

ForkedProcess::ForkedProcess(const std::function<int()>& body) : pid_(check_call(fork(), "fork")) {
  if (pid_ != 0) return;
  close_range(STDERR_FILENO + 1, ~0U, 0);
  try {
    _exit(std::min(body(), kExceptionStatus));
  } catch (const std::exception& error) {
    dprintf(STDERR_FILENO, "in a child process: %s\n", error.what());
    _exit(kExceptionStatus);
  }
}

ForkedProcess::~ForkedProcess() {
  if (pid_ == 0) return;
  send_signal(SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void ForkedProcess::send_signal(int signal_number) const {
  if (pid_ != 0) kill(pid_, signal_number);
}

bool is_in_system_call(pid_t thread_id, int number) {
  std::string first_field;
  std::ifstream(fmt::format("/proc/{}/syscall", thread_id)) >> first_field;
  return first_field == std::to_string(number);
}

char ForkedProcess::read_state() const {
  // Unlike `stat`, this file does not wait for an execve().
  const std::string text = read_file(fmt::format("/proc/{}/status", pid_));
  constexpr std::string_view kLabel = "\nState:\t";
  return text.at(text.find(kLabel) + kLabel.size());
}

int ForkedProcess::wait_for_exit() {
  int status = 0;
  check_call(waitpid(std::exchange(pid_, 0), &status, 0), "waitpid");
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

void bind_to_current_cpu() {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(sched_getcpu(), &cpus);
  check_call(sched_setaffinity(0, sizeof(cpus), &cpus), "sched_setaffinity");
}

}  // namespace poolfs::test

#pragma once

#include <sys/types.h>

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

struct ProcessResult {
  int exit_status = 0;  // 128 plus the signal number if a signal ended the process.
  std::string standard_output;
  std::string standard_error;
};

// A handle to a process that stays valid when its pid is reused.
class ProcessHandle {
 public:
  // Fails with ESRCH if no process has `pid`.
  static Result<ProcessHandle> open(pid_t pid);

  void send_signal(int signal_number) const;
  // Needs the permission to trace the process.
  Result<FileDescriptor> copy_descriptor(int descriptor) const;
  // Returns false if the process is still running after `timeout`.
  bool wait_for_exit(std::chrono::milliseconds timeout) const;

 private:
  FileDescriptor pidfd_;
};

// Returns a null-terminated array for exec, which points into `arguments`.
std::vector<char*> make_argument_vector(const std::vector<std::string>& arguments);

// A child whose output is captured in memory. Destruction kills it if it is still running.
class ChildProcess {
 public:
  static constexpr int kSharedDescriptor = 3;

  // Searches PATH for arguments[0]. Standard input is /dev/null. Of the other descriptors the child
  // inherits only `shared_descriptor`, as kSharedDescriptor.
  static Result<std::unique_ptr<ChildProcess>> spawn(const std::vector<std::string>& arguments,
                                                     int shared_descriptor = -1);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const { handle_.send_signal(signal_number); }
  // What the child has written so far.
  std::string read_standard_output() const;
  std::string read_standard_error() const;
  // Fails with ETIMEDOUT, and leaves the child running, after `timeout`.
  Result<ProcessResult> wait_for_exit(std::chrono::milliseconds timeout);

 private:
  ChildProcess() = default;

  std::string name_;
  pid_t pid_ = 0;  // 0 once the child is reaped.
  ProcessHandle handle_;
  FileDescriptor output_file_;
  FileDescriptor error_file_;
};

// Spawns a child and waits for it. A timeout kills it.
Result<ProcessResult> run_process(const std::vector<std::string>& arguments,
                                  std::chrono::milliseconds timeout, int shared_descriptor = -1);

}  // namespace poolfs

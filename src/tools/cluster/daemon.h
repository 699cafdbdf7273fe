// A background poolfs process, with the files NAME.pid and NAME.log.
//
// Invariant: a daemon holds a POSIX lock on its pid file for as long as it runs. The lock, not the
// file's content, identifies the process, so a reused pid is never signalled.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/os/child_process.h"

namespace poolfs {

inline constexpr std::chrono::seconds kStopGracePeriod{10};

class Daemon {
 public:
  Daemon(const std::filesystem::path& directory, const std::string& name);

  // Runs this program with `arguments` in a new session, and returns without waiting for it.
  Result<void> start(std::vector<std::string> arguments);
  // After start(): polls `is_ready`. If the daemon exits first, the error quotes its output.
  Result<void> wait_until_ready(const std::function<bool()>& is_ready) const;
  // What the daemon has written since start().
  std::string read_output() const;

  // Empty unless the daemon is running or paused.
  std::optional<ProcessHandle> find_process() const;
  bool is_running() const { return find_process().has_value(); }
  // Running, and not paused.
  bool is_active() const;
  void remove_pid_file() const;

 private:
  std::string name_;
  std::filesystem::path pid_path_;
  std::filesystem::path log_path_;
  off_t log_offset_ = 0;
  ProcessHandle started_process_;
};

// Resumes and terminates `daemons` in parallel, and kills those that outlast `grace_period`.
Result<void> stop_daemons(std::span<const Daemon> daemons, std::chrono::milliseconds grace_period);

}  // namespace poolfs

// A reply over io_uring wakes the program while the daemon's thread still runs on its CPU, so the
// kernel moves the program to an idle CPU, in every request. It stays if that thread has the policy
// SCHED_IDLE. The policy lowers a thread's weight only within its scheduling group, so it costs a
// daemon that is alone in its group no CPU time, and would starve any other.
// See journal/mount/fuse-scheduling.md.
#pragma once

#include <filesystem>

namespace poolfs::fuse {

// True if this process is alone in its CPU cgroup, or leads a session that is an autogroup. `root`
// contains proc and sys.
bool has_own_scheduling_group(const std::filesystem::path& root, bool is_session_leader);

struct SchedulingPriority {
  int policy;
  int nice;
  bool operator==(const SchedulingPriority&) const = default;
};

// Returns the next step towards SCHED_IDLE, which has at least a fifth of the weight of `priority`.
// The kernel divides a group's weight among CPUs by their recent load, so a lower thread weight
// reduces the share by the same factor until that load has decayed. A direct change from nice 0 has
// the factor 341, and stalls the daemon for seconds on an overloaded CPU.
SchedulingPriority get_lower_priority(SchedulingPriority priority);

class SchedulingPolicy {
 public:
  // Has no effect if the operator has chosen a policy, or if SCHED_IDLE could not be left again.
  SchedulingPolicy();

  // Lowers the priority of all threads by one step, or restores it. Called periodically, at an
  // interval well above 32 ms, the half-life of the kernel's load average.
  void update_policy();

 private:
  bool has_idle_cpus();

  const SchedulingPriority initial_priority_;
  SchedulingPriority priority_ = initial_priority_;
  double previous_uptime_seconds_ = 0;
  double previous_idle_seconds_ = 0;
  bool is_changeable_ = false;
};

}  // namespace poolfs::fuse

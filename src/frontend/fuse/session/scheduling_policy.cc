#include "frontend/fuse/session/scheduling_policy.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <sstream>
#include <thread>
#include <utility>

namespace poolfs::fuse {
namespace {

namespace fs = std::filesystem;

// In any other namespace, the path "/" need not be the root cgroup.
constexpr std::string_view kInitialCgroupNamespace = "cgroup:[4026531835]";

// Without idle CPUs no program is moved, and SCHED_IDLE costs up to half of the throughput.
constexpr double kIdleFractionToStart = 0.25;
constexpr double kIdleFractionToStop = 0.1;

// Each nice level divides a thread's weight by 1.25.
constexpr int kNiceStep = 7;
constexpr int kMaxNice = 19;

struct CpuCgroup {
  std::string path;
  bool is_version_1 = false;
};

std::optional<std::string> read_text(const fs::path& path) {
  const std::ifstream file(path);
  if (!file) return std::nullopt;
  return (std::ostringstream() << file.rdbuf()).str();
}

bool has_cpu_controller(std::string names) {
  std::ranges::replace_if(
      names, [](char character) { return character == ',' || character == '\n'; }, ' ');
  return (" " + names + " ").find(" cpu ") != std::string::npos;
}

CpuCgroup find_cpu_cgroup(const fs::path& root) {
  std::ifstream file(root / "proc/self/cgroup");
  CpuCgroup unified;
  for (std::string hierarchy, controllers, path;
       getline(file, hierarchy, ':') && getline(file, controllers, ':') && getline(file, path);) {
    if (has_cpu_controller(controllers)) return {path, true};
    if (controllers.empty()) unified.path = path;
  }
  return unified;
}

bool set_thread_policy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

// Returns true if it changed any thread.
bool set_process_priority(int policy, int nice) {
  bool has_changed = false;
  std::error_code error;
  for (fs::directory_iterator entry("/proc/self/task", error), end; !error && entry != end;
       entry.increment(error)) {
    const pid_t thread_id = std::stoi(entry->path().filename());
    has_changed |= sched_getscheduler(thread_id) != policy && set_thread_policy(thread_id, policy);
    has_changed |= getpriority(PRIO_PROCESS, thread_id) != nice &&
                   setpriority(PRIO_PROCESS, thread_id, nice) == 0;
  }
  return has_changed;
}

}  // namespace

bool has_own_scheduling_group(const fs::path& root, bool is_session_leader) {
  const CpuCgroup cgroup = find_cpu_cgroup(root);
  const fs::path hierarchy = root / "sys/fs/cgroup";
  bool is_in_root_group = cgroup.path == "/";
  if (!cgroup.is_version_1) {
    const fs::path directory = hierarchy.native() + cgroup.path;
    if (read_text(directory / "cpu.weight")) {
      return read_text(directory / "cgroup.procs") == fmt::format("{}\n", getpid());
    }
    is_in_root_group |=
        !has_cpu_controller(read_text(hierarchy / "cgroup.subtree_control").value_or("cpu"));
  }
  // An autogroup applies only to a process in the root group.
  std::error_code error;
  return is_session_leader && is_in_root_group &&
         read_symlink(root / "proc/self/ns/cgroup", error) == kInitialCgroupNamespace &&
         read_text(root / "proc/sys/kernel/sched_autogroup_enabled") == "1\n";
}

SchedulingPriority get_lower_priority(SchedulingPriority priority) {
  return {.policy = priority.nice == kMaxNice ? SCHED_IDLE : SCHED_OTHER,
          .nice = std::min(priority.nice + kNiceStep, kMaxNice)};
}

SchedulingPolicy::SchedulingPolicy()
    : initial_priority_{SCHED_OTHER, getpriority(PRIO_PROCESS, 0)} {
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  const std::jthread probe([this] {
    is_changeable_ = set_thread_policy(0, SCHED_IDLE) && set_thread_policy(0, SCHED_OTHER);
  });
}

// Covers the time since the previous call.
bool SchedulingPolicy::has_idle_cpus() {
  double uptime_seconds = 0;
  double idle_seconds = 0;
  std::ifstream("/proc/uptime") >> uptime_seconds >> idle_seconds;
  const double cpu_seconds =
      (uptime_seconds - std::exchange(previous_uptime_seconds_, uptime_seconds)) * get_nprocs();
  return idle_seconds - std::exchange(previous_idle_seconds_, idle_seconds) >
         cpu_seconds *
             (priority_ == initial_priority_ ? kIdleFractionToStart : kIdleFractionToStop);
}

void SchedulingPolicy::update_policy() {
  const bool should_lower =
      is_changeable_ && has_idle_cpus() && has_own_scheduling_group("/", getsid(0) == getpid());
  const SchedulingPriority next = should_lower ? get_lower_priority(priority_) : initial_priority_;
  // A thread that starts during one pass can inherit the previous priority.
  for (bool has_changed = std::exchange(priority_, next) != next; has_changed;) {
    has_changed = set_process_priority(next.policy, next.nice);
  }
}

}  // namespace poolfs::fuse

#include "tools/bench/run_workload.h"

#include <sys/random.h>
#include <sys/statvfs.h>
#include <sys/wait.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <limits>
#include <thread>

#include "tools/bench/directory_process.h"
#include "tools/bench/shared_array.h"
#include "tools/bench/target.h"

namespace poolfs::bench {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(10);
// Lets every client see the start time before it is reached.
constexpr auto kStartDelay = std::chrono::milliseconds(50);
constexpr auto kExitTimeout = std::chrono::seconds(1);

// Kills its processes on destruction. One that is blocked in a paused mount is left to exit later.
class ProcessGroup {
 public:
  ProcessGroup() = default;
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  ~ProcessGroup() {
    for (const pid_t pid : pids_) kill(pid, SIGKILL);
    const Clock::time_point deadline = Clock::now() + kExitTimeout;
    for (const pid_t pid : pids_) {
      while (waitpid(pid, nullptr, WNOHANG) == 0 && Clock::now() < deadline) {
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  }

  void add_process(pid_t pid) { pids_.push_back(pid); }

 private:
  std::vector<pid_t> pids_;
};

struct WorkingSet {
  uint64_t bytes = 0;
  uint64_t files = std::numeric_limits<uint64_t>::max();
};

// Returns what each client may hold.
Result<WorkingSet> get_client_working_set(const Workload& workload, size_t client_count) {
  if (workload.fill_percent == 0) return WorkingSet{workload.working_set_size / client_count};
  struct statvfs usage {};
  if (statvfs(workload.directories[0].c_str(), &usage) != 0) {
    return make_system_error(workload.directories[0]);
  }
  const size_t sharing_count =
      workload.are_directories_separate ? workload.clients_per_directory : client_count;
  const auto get_share = [&](uint64_t capacity, uint64_t free_count) {
    const auto slack =
        static_cast<uint64_t>(static_cast<double>(capacity) * (1 - workload.fill_percent / 100));
    return (free_count - std::min(free_count, slack)) / sharing_count;
  };
  WorkingSet share{get_share(usage.f_blocks * usage.f_frsize, usage.f_bfree * usage.f_frsize)};
  if (usage.f_files != 0) share.files = get_share(usage.f_files, usage.f_ffree);
  return share;
}

bool has_reached_phase(std::span<const ClientState> clients, Phase phase) {
  return std::ranges::all_of(
      clients, [phase](const ClientState& client) { return client.next_phase >= phase; });
}

// Returns when every client of a directory that is not stalled is ready for `phase`. Directories
// that are not ready become stalled when no client has made progress for the stall timeout.
void wait_for_clients(const Run& run, Phase phase, std::vector<DirectoryReport>& directories) {
  uint64_t last_progress_count = 0;
  Clock::time_point last_progress_time = Clock::now();
  for (bool is_waiting = true; is_waiting; std::this_thread::sleep_for(kPollInterval)) {
    uint64_t progress_count = 0;
    for (const ClientState& client : run.clients) progress_count += client.progress_count;
    if (std::exchange(last_progress_count, progress_count) != progress_count) {
      last_progress_time = Clock::now();
    }
    const bool is_timed_out = Clock::now() > last_progress_time + run.workload.stall_timeout;
    is_waiting = false;
    for (size_t index = 0; index < directories.size(); ++index) {
      if (has_reached_phase(run.get_directory_clients(index), phase)) continue;
      directories[index].is_stalled |= is_timed_out;
      is_waiting |= !directories[index].is_stalled;
    }
  }
}

Result<void> check_setup(const Run& run, const std::vector<DirectoryReport>& directories) {
  for (size_t index = 0; index < directories.size(); ++index) {
    const std::string& path = directories[index].path;
    if (directories[index].is_stalled) {
      return make_error(ETIMEDOUT, "{}: setup made no progress within --stall-timeout", path);
    }
    for (const ClientState& client : run.get_directory_clients(index)) {
      const FailureLog& errors = client.statistics.errors;
      if (errors.count > 0) return make_error(EIO, "{}: {}", path, errors.first_message.data());
    }
  }
  return {};
}

Result<Clock::time_point> get_start_time(const Workload& workload) {
  if (workload.start_unix_time == 0) return Clock::now() + kStartDelay;
  const std::chrono::duration<double> delay =
      std::chrono::duration<double>(workload.start_unix_time) -
      std::chrono::system_clock::now().time_since_epoch();
  if (delay.count() < 0) {
    return make_error(ETIMEDOUT, "--start-at {} passed {:.1f} s before the setup was complete",
                      workload.start_unix_time, -delay.count());
  }
  return Clock::now() + duration_cast<Clock::duration>(delay);
}

Result<uint64_t> generate_run_id(const Workload& workload) {
  uint64_t run_id = 0;
  if (getentropy(&run_id, sizeof(run_id)) != 0) return make_system_error("getentropy");
  if (workload.start_unix_time == 0) return run_id;
  return mix_bits(std::bit_cast<uint64_t>(workload.start_unix_time)) << 32 | run_id >> 32;
}

Result<void> run_phases(const Run& run, std::vector<DirectoryReport>& directories,
                        const std::function<void()>& on_start) {
  ProcessGroup processes;
  for (uint32_t index = 0; index < directories.size(); ++index) {
    processes.add_process(TRY(start_directory_process(run, index)));
  }
  wait_for_clients(run, Phase::kMeasurement, directories);
  TRY(check_setup(run, directories));
  if (run.workload.is_setup_only) return {};

  run.control.start_time = TRY(get_start_time(run.workload));
  run.control.phase = Phase::kMeasurement;
  std::this_thread::sleep_until(run.control.start_time);
  on_start();
  std::this_thread::sleep_until(run.control.start_time + run.workload.duration);
  wait_for_clients(run, Phase::kCleanup, directories);

  run.control.phase = Phase::kCleanup;
  wait_for_clients(run, Phase::kFinished, directories);
  return {};
}

}  // namespace

Result<Report> run_workload(const Workload& workload, const std::function<void()>& on_start) {
  const size_t directory_count = workload.directories.size();
  for (const uint32_t index : workload.faulty_directories) {
    if (index >= directory_count) {
      return make_error(EINVAL, "--faulty {}: the directories have indices 0 to {}", index,
                        directory_count - 1);
    }
  }
  const auto pattern = TRY(make_access_pattern(workload));
  for (const std::string& location : workload.directories) {
    TRY(make_target(location, workload, *pattern));
  }
  const uint64_t run_id = TRY(generate_run_id(workload));
  const size_t client_count = directory_count * workload.clients_per_directory;
  const WorkingSet working_set =
      TRY(get_client_working_set(workload, client_count * workload.machine_count));
  const auto control = TRY(SharedArray<RunControl>::allocate(1));
  const auto clients = TRY(SharedArray<ClientState>::allocate(client_count));
  const auto timeline = TRY(SharedArray<TimelineInterval>::allocate(
      workload.has_timeline ? get_interval_count(workload.duration) : 0));
  SizeDistribution sizes = TRY(SizeDistribution::parse(workload.sizes));
  const Run run{workload,
                *pattern,
                std::move(sizes),
                run_id,
                working_set.bytes,
                working_set.files,
                control[0],
                clients.get_elements(),
                timeline.get_elements()};

  Report report{workload, std::vector<DirectoryReport>(directory_count)};
  for (uint32_t index = 0; index < directory_count; ++index) {
    report.directories[index].path = workload.directories[index];
    report.directories[index].is_faulty = workload.faulty_directories.contains(index);
  }
  TRY(run_phases(run, report.directories, on_start));
  for (size_t index = 0; index < directory_count; ++index) {
    for (const ClientState& client : run.get_directory_clients(index)) {
      report.directories[index].statistics.merge_from(client.statistics);
    }
  }
  report.merge_timeline(run.timeline);
  return report;
}

}  // namespace poolfs::bench

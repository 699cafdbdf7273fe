#include "tools/bench/directory_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <random>
#include <thread>

#include "tools/bench/client.h"

namespace poolfs::bench {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr auto kPollInterval = std::chrono::milliseconds(5);

// The Poisson arrivals of one directory. Its clients share them, so an operation waits for a client
// only while all are busy.
class ArrivalSchedule {
 public:
  ArrivalSchedule(const Workload& workload, uint64_t seed)
      : rate_(workload.rate / static_cast<double>(workload.directories.size()) /
              workload.machine_count),
        burst_factor_(workload.burst.rate > 0 ? workload.burst.rate / workload.rate : 1),
        burst_start_(workload.burst.start_offset),
        burst_duration_(workload.burst.duration),
        random_(seed) {}

  // Returns the next arrival's offset from the start of the run.
  Seconds take_arrival() {
    const std::scoped_lock lock(mutex_);
    position_ += Seconds(std::exponential_distribution(rate_)(random_));
    const Seconds time_in_burst =
        std::clamp((position_ - burst_start_) / burst_factor_, Seconds(0), burst_duration_);
    return position_ - time_in_burst * (burst_factor_ - 1);
  }

  // Takes all arrivals before `end_offset` in constant time, and returns their number.
  uint64_t skip_arrivals(Seconds end_offset) {
    const Seconds time_in_burst =
        std::clamp(end_offset - burst_start_, Seconds(0), burst_duration_);
    const Seconds end_position = end_offset + time_in_burst * (burst_factor_ - 1);
    const std::scoped_lock lock(mutex_);
    if (position_ >= end_position) return 0;
    const Seconds interval = end_position - std::exchange(position_, end_position);
    return std::poisson_distribution<uint64_t>(rate_ * interval.count())(random_);
  }

 private:
  const double rate_;
  const double burst_factor_;
  const Seconds burst_start_;
  const Seconds burst_duration_;
  std::mutex mutex_;
  std::mt19937_64 random_;
  // On a time axis on which the burst is `burst_factor_` times as long, and the rate is constant.
  Seconds position_{0};
};

void run_closed_loop(const Run& run, Client& client) {
  std::this_thread::sleep_until(run.control.start_time);
  while (Clock::now() < run.control.start_time + run.workload.duration) client.run_operation({});
}

void run_open_loop(const Run& run, Client& client, ArrivalSchedule& schedule,
                   Statistics& statistics) {
  const Clock::time_point deadline =
      run.control.start_time + run.workload.duration + run.workload.backlog_timeout;
  for (auto offset = schedule.take_arrival(); offset < run.workload.duration;
       offset = schedule.take_arrival()) {
    if (Clock::now() < deadline) {
      client.run_operation(run.control.start_time + duration_cast<Clock::duration>(offset));
    } else {
      statistics.dropped_operations += 1 + schedule.skip_arrivals(run.workload.duration);
    }
  }
}

void run_client(const Run& run, uint32_t client_index, ArrivalSchedule& schedule) {
  ClientState& state = run.clients[client_index];
  const auto complete_phase = [&](const Result<void>& result, Phase next_phase) {
    if (!result) state.statistics.errors.record_failure(describe_error(result.error()));
    state.next_phase = next_phase;
    while (run.control.phase < next_phase) std::this_thread::sleep_for(kPollInterval);
  };
  Client client(run, client_index);
  complete_phase(client.prepare_cache(), Phase::kMeasurement);
  if (run.workload.rate > 0) {
    run_open_loop(run, client, schedule, state.statistics);
  } else {
    run_closed_loop(run, client);
  }
  complete_phase({}, Phase::kCleanup);
  complete_phase(client.remove_objects(), Phase::kFinished);
}

void run_clients(const Run& run, uint32_t directory_index) {
  const Workload& workload = run.workload;
  ArrivalSchedule schedule(workload, mix_bits(run.id + directory_index));
  std::vector<std::jthread> threads;
  for (uint32_t index = 0; index < workload.clients_per_directory; ++index) {
    threads.emplace_back(run_client, std::cref(run),
                         directory_index * workload.clients_per_directory + index,
                         std::ref(schedule));
  }
}

}  // namespace

Result<pid_t> start_directory_process(const Run& run, uint32_t directory_index) {
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_system_error("cannot start a benchmark process");
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // The default slack of 50 microseconds would be added to every open-loop latency.
  prctl(PR_SET_TIMERSLACK, 1);
  // A stalled process must not keep the reader of the caller's output waiting for end-of-file.
  closefrom(STDIN_FILENO);
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) open("/dev/null", O_RDWR);
  if (getppid() == parent_pid) run_clients(run, directory_index);
  _exit(0);
}

}  // namespace poolfs::bench

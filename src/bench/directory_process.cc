#include "bench/directory_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <random>
#include <thread>

#include "bench/client.h"

namespace poolfs::bench {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(5);
// How long after the end of the run the clients still start operations that were scheduled in it.
constexpr auto kBacklogTimeout = std::chrono::seconds(1);

// The Poisson arrivals of one directory. Its clients share them, so an operation waits for a client
// only while all are busy.
class ArrivalSchedule {
 public:
  ArrivalSchedule(double rate, uint64_t seed) : rate_(rate), random_(seed) {}

  // Returns the next arrival's offset from the start of the run.
  std::chrono::duration<double> take_arrival() {
    const std::scoped_lock lock(mutex_);
    offset_ += std::chrono::duration<double>(std::exponential_distribution(rate_)(random_));
    return offset_;
  }

  // Takes all arrivals before `end_offset` in constant time, and returns their number.
  uint64_t skip_arrivals(std::chrono::duration<double> end_offset) {
    const std::scoped_lock lock(mutex_);
    if (offset_ >= end_offset) return 0;
    const auto interval = end_offset - std::exchange(offset_, end_offset);
    return std::poisson_distribution<uint64_t>(rate_ * interval.count())(random_);
  }

 private:
  const double rate_;
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::chrono::duration<double> offset_{0};
};

void run_closed_loop(const Run& run, Client& client) {
  std::this_thread::sleep_until(run.control.start_time);
  while (Clock::now() < run.control.start_time + run.workload.duration) client.run_operation({});
}

void run_open_loop(const Run& run, Client& client, ArrivalSchedule& schedule,
                   Statistics& statistics) {
  const Clock::time_point deadline =
      run.control.start_time + run.workload.duration + kBacklogTimeout;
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
  ArrivalSchedule schedule(workload.rate / static_cast<double>(workload.directories.size()),
                           mix_bits(run.id + directory_index));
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

#include <fmt/format.h>

#include <fstream>
#include <future>
#include <mutex>
#include <thread>

#include "experiment/restart_launcher.h"
#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

using namespace std::chrono_literals;

// Each injector has its own hosts, so faults overlap.
constexpr int kInjectorCount = 2;
// The first hosts are paused but never killed, so that their memory shows a trend.
constexpr int kWatchedHostCount = 2;
constexpr int kMemorySampleCount = 6;
// A daemon takes minutes to touch the buffers of all its queues, so a shorter run shows no trend.
constexpr auto kMinTrendDuration = 20min;
constexpr uint64_t kMaxGrowthPercent = 10;  // Over the second half of the run.

uint64_t read_anonymous_memory_kib(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  uint64_t size = 0;
  for (std::string field; status >> field;) {
    if (field == "RssAnon:" && status >> size) return size;
  }
  throw std::runtime_error(fmt::format("daemon {} is gone", pid));
}

std::string watch_memory(const Experiment& experiment) {
  std::vector<uint64_t> samples;
  while (samples.size() < kMemorySampleCount) {
    std::this_thread::sleep_for(std::chrono::milliseconds(experiment.get_options().duration) /
                                kMemorySampleCount);
    uint64_t size = 0;
    for (int host = 0; host < kWatchedHostCount; ++host) {
      size = std::max(size, read_anonymous_memory_kib(experiment.get_cluster().get_host_pid(host)));
    }
    samples.push_back(size);
  }
  std::string text =
      fmt::format("daemon memory in KiB at each sixth of the run: {}", fmt::join(samples, " "));
  if (experiment.get_options().duration >= kMinTrendDuration &&
      samples.back() * 100 > samples[kMemorySampleCount / 2 - 1] * (100 + kMaxGrowthPercent)) {
    throw std::runtime_error("memory is not flat: " + text);
  }
  return text;
}

class Injector {
 public:
  Injector(Experiment& experiment, int index, RestartLauncher& launcher)
      : experiment_(experiment),
        cluster_(experiment.get_cluster()),
        index_(index),
        launcher_(launcher),
        recorder_(experiment.open_fault_recorder()),
        random_(draw_logged_seed(experiment.get_options().history_directory, "injector", index)) {}

  void inject_faults(const std::function<bool()>& should_continue) {
    while (should_continue()) {
      sleep_up_to(3s);
      const int host =
          draw_below(cluster_.get_host_count() / kInjectorCount) * kInjectorCount + index_;
      const int choice = draw_below(host < kWatchedHostCount ? 2 : 4);
      if (choice == 0) pause_host(host, 0s, 1s);
      if (choice == 1) pause_host(host, std::chrono::seconds(kRandomFaultLeaseSeconds), 4s);
      if (choice == 2) kill_host(host);
      if (choice == 3) restart_host(host);
      if (experiment_.is_remote() && index_ == 0 && draw_below(8) == 0) {
        restart_server(draw_below(experiment_.get_options().server_count));
      }
    }
  }

  // Kills and pauses every server, at least once.
  void inject_server_faults() {
    const int server_count = experiment_.get_options().server_count;
    const int replica_count = experiment_.get_options().replica_count;
    for (int count = 0; count < server_count * replica_count || experiment_.has_time_left();
         ++count) {
      const int member_index = count / replica_count % server_count;
      restart_server(member_index, count % replica_count);
      sleep_up_to(1s);
      pause_server(member_index, (count + member_index + 1) % replica_count);
      sleep_up_to(1s);
    }
  }

 private:
  int draw_below(int64_t bound) { return static_cast<int>(random_() % bound); }

  void sleep_up_to(std::chrono::milliseconds limit) {
    std::this_thread::sleep_for(std::chrono::milliseconds(draw_below(limit.count())));
  }

  void pause_host(int host, std::chrono::seconds min_duration, std::chrono::seconds spread) {
    experiment_.record_fault(recorder_, EventKind::kPause, host,
                             [&](const auto& wait_for_survivors) {
                               cluster_.pause_host(host);
                               wait_for_survivors();
                               std::this_thread::sleep_for(min_duration);
                               sleep_up_to(spread);
                               cluster_.resume_host(host);
                             });
  }

  // The host stays dead for less or more than its lease.
  void kill_host(int host) {
    experiment_.record_fault(recorder_, EventKind::kKill, host,
                             [&](const auto& wait_for_survivors) {
                               cluster_.kill_host(host);
                               wait_for_survivors();
                               sleep_up_to(std::chrono::seconds(kRandomFaultLeaseSeconds + 2));
                               start_host(host);
                             });
  }

  void restart_host(int host) {
    experiment_.record_fault(recorder_, EventKind::kKill, host,
                             [&](const auto&) { start_host(host); });
  }

  void start_host(int host) {
    const std::scoped_lock lock(launcher_.get_mutex());
    launcher_.run_command([&] { cluster_.restart_host(host); });
  }

  // Hosts wait for the server, and no call may fail. A replica loses its file.
  void restart_server(int member_index, int replica_index = 0) {
    inject_server_fault([&] {
      cluster_.kill_server(member_index, replica_index);
      if (is_replicated()) cluster_.remove_pool_file(member_index, replica_index);
      sleep_up_to(1s);
      launcher_.run_command([&] { cluster_.restart_server(member_index, replica_index); });
    });
  }

  // A replica stays paused beyond the failover timeout.
  void pause_server(int member_index, int replica_index) {
    inject_server_fault([&] {
      cluster_.pause_server(member_index, replica_index);
      if (is_replicated()) std::this_thread::sleep_for(kTestFailoverTimeout);
      sleep_up_to(1s);
      cluster_.resume_server(member_index, replica_index);
    });
  }

  void inject_server_fault(const std::function<void()>& inject) {
    const std::scoped_lock lock(launcher_.get_mutex());
    if (is_replicated()) wait_for_redundancy(cluster_.get_pool_location());
    experiment_.record_fault(recorder_, EventKind::kPause, kAllHosts,
                             [&](const auto&) { inject(); });
  }

  bool is_replicated() const { return experiment_.get_options().replica_count > 1; }

  Experiment& experiment_;
  const TestCluster& cluster_;
  int index_;
  RestartLauncher& launcher_;
  Recorder recorder_;
  std::mt19937_64 random_;
};

}  // namespace

void inject_random_faults(Experiment& experiment, const std::function<bool()>& should_continue) {
  RestartLauncher launcher;
  run_in_parallel(kInjectorCount, [&](int index) {
    Injector(experiment, index, launcher).inject_faults(should_continue);
  });
}

Scenario make_random_faults_scenario(const ExperimentOptions& /*options*/) {
  return {{.parameters = {.lease_seconds = kRandomFaultLeaseSeconds}}, [](Experiment& experiment) {
            auto memory = std::async(std::launch::async, watch_memory, std::cref(experiment));
            inject_random_faults(experiment, [&] { return experiment.has_time_left(); });
            return memory.get();
          }};
}

Scenario make_server_faults_scenario(const ExperimentOptions& /*options*/) {
  return {{.parameters = {.lease_seconds = kRandomFaultLeaseSeconds}}, [](Experiment& experiment) {
            require_coverage(experiment.is_remote(), "it needs --transport tcp");
            RestartLauncher launcher;
            run_in_parallel(kInjectorCount + 1, [&](int index) {
              Injector injector(experiment, index, launcher);
              if (index == kInjectorCount) return injector.inject_server_faults();
              injector.inject_faults([&] { return experiment.has_time_left(); });
            });
            return fmt::format(
                "killed and paused each of {} servers",
                experiment.get_options().server_count * experiment.get_options().replica_count);
          }};
}

}  // namespace poolfs::fault
